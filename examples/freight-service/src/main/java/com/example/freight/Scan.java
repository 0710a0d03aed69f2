package com.example.freight;

import java.time.Instant;

/** A terminal has seen a shipment. */
record Scan(String terminal, Instant at, Shipment.Status status) {}
