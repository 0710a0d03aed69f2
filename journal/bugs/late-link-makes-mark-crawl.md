# late-link-makes-mark-crawl: a chain that is linked after its 64th field got no shortcuts

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** A list of 100,000 chunks ran through three shards, each chunk with 64 fields for items and then its link. Cycles took 27 and 38 s, and a heap that was 30% live refused allocations. With the link first they took 0.6 to 8 s.

**Cause.** To bound a step, `ShortcutFinder` looked at only an object's first 64 references, both to choose [waypoints](../deep-graphs.md) and to probe. The mark then took a network hop for each chunk.

**Fix.** Both go through every field, 64 at a step. Sampling keeps its place in the object. A probe that is part of the way through one waits in a second queue, which is served when the first is empty, so that a wide object's children do not crowd other probes out. A probe may learn only at a later step that its object is a waypoint, and ends there. No frame changed, and objects of up to 64 references are treated as before.

Two cheaper ways were rejected by argument. To look at both ends misses a link in the middle. To let any wide object be a waypoint puts many in each local stretch, and their probes use up the eight visits that an object allows.

**Tests.** `DeepGraphTest` has the shape `CHAIN_OF_CHUNKS`. Without the fix its cycle takes 3.5 s, where 2.5 are allowed. On real processes the same list then gave cycles of 1.0 to 3.4 s and no refusal, in one run. Its fields for items were empty; chunks that are full of items were not tried.

**Cost.** In a deep mark, a round may read each field of an unmarked wide object eight times, as it does a narrow one's. The second queue takes up to 1 MiB. A usual mark never begins a round.
