# slow-disk-stays-damaged: damage is not mended in time on a disk that is far behind its load

**Status.** Not known to be fixed, and no test shows it now. `KnownIssuesTest` does not count this entry.

**Found by** the simulator, in seed 9000512: "damage under a running node is not mended". It has not been seen on real processes.

**Cause.** Not confirmed. Members have up to 42,000 entries still to apply, so the disk may just be too slow for the load.

**Fix.** None was tried in the product. The scene was once eased so that the seed passed. A second reader judged that looser, and it is [restored](../reviewing-the-checks.md).

**Test.** The seed fails at `d0293a16`, and was a test that was expected to fail. It has passed since the schedule changed for 0.2.0, and no fix was aimed at it. So did 48 other seeds with its disk, page, cache and latency, at `f6697ed4`.
