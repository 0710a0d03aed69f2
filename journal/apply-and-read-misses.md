# What is left of applying and reading

**Decision.** Prefetch the blanks that an entry will fill, and the objects that their images point to. The rest of the profile is flat.

**How I knew.** A profile of `ReplanCost 40` ([shard-cost.md](shard-cost.md)), which now commits as the client does. The machine was crowded, so trust only the shares.

| applying an entry | | reading | |
|---|--:|---|--:|
| prefetching, which is nearly all waiting for memory | 30% | prefetching | 40% |
| the first pass | 15% | lending what is shown (L2): a bitmap, and two branches that can't be predicted | 15% |
| the second pass, with the outbox | 17% | copying images | 10% |
| leasing blanks, which writes to each cell | 12% | looking in the outbox | 8% |
| logged marks and the sweep | 12% | parsing and walking | the rest |
| deliveries | 7% | | |

A generation lies in its object's cell. So each check that a stored reference names an object is a cache miss, on every member, and a new object's cell is fetched twice: when it is leased, and when it is filled.

**What was tried.** Four builds ran side by side on a crowded machine, each with one more change than the last. Each figure is one round's time over that of the harness's own work.
**These only steered me, and none has been timed on a quiet machine.**

| | reading | applying, on the leader | |
|---|---|---|---|
| before | 2.13, 2.22, 2.13 | 1.80, 2.07, 2.12 | |
| prefetch blanks and what their images point to (`064e36ec`) | 2.08, 2.14, 2.15 | 1.71, 1.87, 1.99 | about 7% of applying |
| a table of one-byte fingerprints before the outbox's index (`e248fe9d`) | 2.12, 2.13, 2.11 | | no gain, so it was removed. I had guessed that the 32 KB index was what missed the cache |
| find each object of a path fewer times (`d010a42d`) | 2.04, 2.04, 2.09 | | about 3% of reading, which is near the noise |

**Not tried.** To leave out the check of stored references would save about a tenth of applying. But a program that had let go of an object too soon would then store a dangling reference, where now it gets an error.
