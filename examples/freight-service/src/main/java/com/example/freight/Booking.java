package com.example.freight;

import java.util.List;
import java.util.Optional;

/** What a customer asks for: a slot for each container, on each of these sailings. */
record Booking(String customer, int containers, List<Departure> departures, Optional<String> note) {
    Booking {
        if (containers < 1 || departures == null || departures.isEmpty())
            throw new IllegalArgumentException("a booking needs a container and a departure");
    }
}
