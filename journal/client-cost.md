# What a replan costs its client

**Decision.** Records are encoded straight into their images, what few attempts need is made on demand, and the planners' JVMs inline less.
**The aim, 5 µs of the library's time for a replan, was not met,** and no timing has shown the library's share to be lower than the 10 µs that it was.

**The problem.** At 400,000 replans a second on eight cores, a planner has 20 µs for each, with its own work, the kernel's and the JVM's.

## Where the time goes

From async-profiler on a quiet machine, at 825d7310. Two planners had a core each, and were offered 50,000 replans a second each. They had been under load for about 25 s, and were overloaded.

| share of a planner's core | % |
|---|--:|
| **the JIT compiler** | **36** |
| the JVM's collector | 4 |
| beginning a replan: its scope, attempt and first read, with the benchmark's own draws | 7 |
| taking replies, and following paths | 8 |
| the body: decoding seven records, checking them and making six | 8 |
| planning and encoding the commit | 7 |
| passing on refusals | 6 |
| sending | 5 |
| the rest: settling futures, releasing roots and the mailbox | 19 |

No method of the library has 3%. Those that have most are the first to touch an object after a round trip, or the first to write a new buffer. So the cost looks like misses of the cache, spread over many small objects.

## Each change

| change | its own gain |
|---|---|
| **`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`,** as [on nodes](warming-up.md) | The optimizing compiler took 4.4 and 6.6 s of the planner's core in place of 13.1, and was quiet about 15 s sooner. One run each, on a crowded machine, at 30,000 a second. The second also had the prefetching below. |
| Records straight into images, with no boxed `int`, and no map, bit set or lock unless one is needed (8c725b2d) | Drafts, their arrays and their writers were 8% of the bytes allocated, and what replaces them is 2%. Its time was not measured alone. |
| [A loser's blanks are used again](blank-pools.md) (03a7bec8) | 3, 3 and 4 cycles in 10 s, against 5, 5 and 6. It is the only one of these that changes the garbage in the heap. |
| [No term check](unchecked-reads.md) (318209c7) | Not shown here: with large frames there are few checks to save. It is meant for clusters where each read has a packet of its own. |
| Prefetching further ahead of allocation (`AllocatePrefetchDistance=512`, eight lines) | None: the one run was worse. |

The three commits were timed together, f2865389 against 825d7310, in turn on the quiet machine:

```
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-9 --planners 2 --linger-us 500 --orders-per-node 100000 --rate 100000 --warm-up 22 --seconds 10
```

| | before | after |
|---|---|---|
| µs of the nodes for a replan | 41.4, 44.2, 42.9 | 39.4, 41.3, 39.9 |
| µs of the planners | 23.5, 27.6, 21.1 | 23.6, 24.1, 19.9 |
| thousands missed, of a million | 166, 286, 109 | 174, 202, 94 |

**That experiment was badly chosen.** I took two planners so that each would have its share of 400,000, and did not foresee that the compiler would still have a third of each core. Both sides were overloaded, and the planners' figures mostly show that.

## A pacer that is slower to give up

A planner that is 100 ms behind offers its client all that is due. I had it do so only if it had gained nothing in another 100 ms. That is the commit "Let a planner that has stalled catch up at its usual pace", and the next takes it back.
One planner on one core of a crowded machine was offered 40,000 replans a second, and was stopped for 200 ms three times.

| p99, ms | as it is | more patient |
|---|---|---|
| before shards granted credit | 175; and 5% missed | **half missed, in both runs** |
| with credit | 239, 256 | 90, 113, 176 |

It looks better with credit. But the two collapses were not explained, and the tests of overload use this pacer, so it was left as it is.

In the run with 90 ms, which had no linger and a warm JIT, the socket's writes took 32% of the planner's time, and its reads and polls 11%. So below saturation a planner's largest cost is its number of packets.

## Not built

- **One object for a transaction.** An attempt still has about twenty. Their constructors and the futures between them are about a tenth of the bytes allocated. Handles, views and records, which the API hands out, are nearly a fifth.
- **Reading roots from the open transactions' replies,** in place of a root set. `RootSet.add` has 1.5% of a planner's time, and 3% of its bytes.
- **Writing puts straight into the frame.** Puts must ascend by blank, which is known only at the commit, so each image is copied into the request, and that into the frame. Requests' buffers are 7% of the bytes.

## A second pass

The cost of a replan swings by half with what else the host is doing. So a scratch program ran three builds at once against one cluster, each at 36,000 replans a second in turns of about 44, and moved them to each other's cores
three times a second. The figures are the loop's µs for a replan, the kernel's included, over 15 s. They are single runs on a crowded machine: compare only within a row, and take 2% for noise.

| change | without | with | |
|---|--:|--:|---|
| A read and a commit are each their own future, in place of a chain of six objects; lists get their arrays when first used (18718a79) | 8.99 | 8.83 | kept |
| An image's references are held in one step, and blanks are exported past the filter of repeats, which missed the cache (b8e4cbd1) | 8.83 | 8.51 | kept |
| A reply first touches the objects of all its requests, so that the misses overlap (d39a28ff) | 9.50; 11.87 | 9.12; 11.59 | kept |
| The same by `Unsafe`, reading all 2.4 KB from where a replan's objects begin | 11.09 | 9.80 | only a bound. It reads past the ends of objects |
| **The serial collector** in place of Shenandoah | 10.51 | 9.50 | |
| The parallel one in place of the serial | 9.98 | 10.30 | kept, since it can use a planner's two cores. It pauses for 1.3 ms, where the serial one with the default tenuring took 11 |
| A young generation of 6 MB, to stay in the cache | 9.62 | 11.00 | lost |
| `AllocatePrefetchInstr=3` | 12.26 | 11.72 | kept |
| The JIT's default inlining | 11.09 | 10.77 | not taken: it compiles for a third longer |
| No AVX-512, and no compact headers | 9.62 | 9.98 | lost |
| Fewer passes over the new objects, a sort with no branches, a smaller filter and a shorter way to a type's number | 10.21 | 9.98 | not worth its lines |
| 8 KB more garbage for each replan, on purpose | 12.26 | 13.33 | |

**Wrong guess:** that garbage and its misses are most of the cost. A replan makes 8.9 KB. To double that costs 9%, and to fetch all of it ahead saves 12%. So the three things under "Not built" above, which together would remove about a quarter of the bytes, were
left again, and so was reporting blanks by word and mask: scanning all the roots takes 1%. What remains is instructions, spread evenly: of a loop's time, sockets have 18%, the example's own code 17%, and the library 60%.
The floor's client has no handles, records, futures or locks, and I saw no way to its 2.7 µs that keeps those.

**A planner that has stalled now catches up at its usual pace** (2226409b), as was tried above. It offers all that is due only if it has gained nothing in 100 ms. It begins 16 replans in a turn for each node, not 12. Neither was timed alone.

**Overload is still dear.** A refused replan costs a third of one that is done, since it has been begun. Two planners that could do about 250,000 a second were offered 450,000 for 6 s, and fell to 23,000. Their collector paused for up to 240 ms meanwhile.
They were back to normal 4 s after it. With Shenandoah they fell to 45,000, and had not recovered in 6 s.

**The machinery stays in the public package,** where it is package-private. Nearly every such class makes a `Ref`, a `View` or one of the public exceptions, and is made by a public class. To move it would make a cycle of packages, and make public the
constructors by which a handle could be forged.

## Records, without reflection

A planner's profile at 45,000 replans a second, on a shared machine, had 17 µs for a replan. Decoding took 0.8, roots about 0.8, and sessions and dispatch about 1.5, of which 0.5 is waiting for objects that have left the cache.
Each record's coders were already one tree of method handles, which the JVM specialises by itself. Two look-ups were left, and have gone. The figures are from a loop over one plan, with everything in the cache: the median and the range of five runs,
in turn with `ecfe1019`, on a machine of 32 cores.

| | before, ns | after |
|---|---|---|
| Decoding seven records: the first handle is read by a method handle that its class keeps, and not by reflection through a `ClassValue` | 396 (391 to 499) | 328 (312 to 456) |
| Beginning six images: the layout is in a table of the schema's, by the class's hash | 189 (187 to 212) | 161 (153 to 211) |

Three earlier runs, on a busier host, had medians of 419 and 428, and of 201 and 199. Together the two are under 1% of a replan, which the benchmark cannot show.

Nothing else in roots or sessions came to 0.2 µs. The largest were the filter of exports (0.15), taking six blanks (0.3 in three parts), and a root set's growth and a request's holder, which are 500 of a replan's 10,000 bytes. They were left.
