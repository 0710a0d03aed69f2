package com.example.freight;

import java.time.Instant;

/** A terminal has seen a shipment. */
record Scan(String terminal, Instant at, Shipment.Status status) {
    private static final int MAX_TERMINAL_CHARS = 200;

    Scan {
        if (terminal == null || at == null || status == null)
            throw new IllegalArgumentException("a scan needs a terminal, a time and a status");
    }

    /** For one that is handed in. The constructor also reads those that are stored, which must stay readable. */
    void checkSize() {
        if (terminal.length() > MAX_TERMINAL_CHARS)
            throw new RejectedException("a terminal's name has at most " + MAX_TERMINAL_CHARS + " characters");
    }
}
