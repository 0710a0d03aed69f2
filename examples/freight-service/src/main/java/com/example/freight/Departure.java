package com.example.freight;

import java.time.Instant;

/** It names a sailing. As a key it sorts by terminal and then by time, so a terminal's timetable is one range. */
record Departure(String terminal, Instant at) {}
