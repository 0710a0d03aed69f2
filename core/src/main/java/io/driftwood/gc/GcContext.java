package io.driftwood.gc;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Routes;

/** What a node lends to the collectors of its shards. */
public record GcContext(Loop loop, Routes routes, CollectorSettings settings, TurnBudget turn) {}
