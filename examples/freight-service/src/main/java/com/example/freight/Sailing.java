package com.example.freight;

import io.driftwood.client.typed.Field;
import java.math.BigDecimal;
import java.time.Duration;

/** One crossing. The same record is stored in the heap and sent as JSON, as all of them are. */
record Sailing(Departure departure, String to, Duration takes, BigDecimal pricePerSlot, long freeSlots) {
    static final Field<Sailing, String> TO = Field.of(Sailing::to);
    static final Field<Sailing, BigDecimal> PRICE_PER_SLOT = Field.of(Sailing::pricePerSlot);
    static final Field<Sailing, Long> FREE_SLOTS = Field.of(Sailing::freeSlots);

    Sailing {
        if (departure == null || to == null || pricePerSlot == null || freeSlots < 0)
            throw new IllegalArgumentException("a sailing needs a departure, a destination, a price and its slots");
    }
}
