package com.example.freight;

import java.time.Instant;

/** A terminal has seen a shipment. */
record Scan(String terminal, Instant at, Shipment.Status status) {
    Scan {
        if (terminal == null || at == null || status == null)
            throw new IllegalArgumentException("a scan needs a terminal, a time and a status");
    }
}
