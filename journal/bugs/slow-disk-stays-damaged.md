# slow-disk-stays-damaged: damage is not mended in time on a disk that is far behind its load

**Status.** Open.

**Found by** the simulator, in seed 9000512: "damage under a running node is not mended". It has not been seen on real processes.

**Cause.** Not confirmed. Members have up to 42,000 entries still to apply, so the disk may just be too slow for the load.

**Fix.** None was tried in the product. The scene was once eased so that the seed passed. A second reader judged that looser, and it is [restored](../reviewing-the-checks.md).

**Test.** `FailingSeedsTest.damageIsMendedOnADiskThatIsFarBehind` is expected to fail.
