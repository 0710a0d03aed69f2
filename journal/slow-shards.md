# A slow shard delays only the replans that need it

**Decision.** `simulate --scale 40 --crowded` shows the tail of [the run at full size](time-at-full-size.md), so that its causes can be mended one at a time.
