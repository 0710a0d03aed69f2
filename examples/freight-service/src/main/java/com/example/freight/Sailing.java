package com.example.freight;

import io.driftwood.client.typed.Field;
import java.math.BigDecimal;
import java.time.Duration;

/** One crossing. The same record is stored in the heap and sent as JSON, as all of them are. */
record Sailing(Departure departure, String to, Duration takes, BigDecimal pricePerSlot, int freeSlots) {
    static final Field<Sailing, Integer> FREE_SLOTS = Field.of(Sailing::freeSlots);

    Sailing {
        if (departure == null || to == null || pricePerSlot == null || freeSlots < 0)
            throw new IllegalArgumentException("a sailing needs a departure, a destination, a price and its slots");
    }
}
