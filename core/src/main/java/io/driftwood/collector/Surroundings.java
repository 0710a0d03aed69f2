package io.driftwood.collector;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Routes;

/** What a node lends to the collectors of its shards. */
public record Surroundings(Loop loop, Routes routes, CollectorSettings settings) {}
