# What an hour of torture could not see

**Decision.** Torture also fails reads and opens, speaks the protocol as an enemy, kills a program on a tight heap, and reads
what the status advises. Its check of promise 5 has three verdicts, and only one of them is a pass. Twelve of the thirteen new
faults convict the code of 1c855ed, each within one round; an hour of the old ones, just before, had found no violation.

Figures are from a 32-core machine that other work kept at a load of 15 to 55.

## Why it missed them

Torture was written from the promises, and its deck from their list of allowed faults. Each defect lay just outside that list,
so more hours would not have helped.

| defect | what torture did | why that could not show it |
|---|---|---|
| A failed read wiped a member | It damaged, emptied, filled and froze disks | Every read that went wrong had a real cause, so wiping was always the right answer. And it harmed one disk at a time, as the promises assume, so a needless wipe would have been repaired unseen |
| One request, or a flood, ended nodes | It used only the public client | "Programs run Driftwood's code" was an assumption. Four honest programs with values under 32 KB never came near a node's Java heap. TLS was on in one scenario alone |
| A dead program filled the heap | It killed programs all the time | They asked for a lease of 14 s, so that the run could watch them expire. The default was never used, the heap was nearly empty, and the outage's garbage died young |
| The status advised `recover` for a serving shard | `partial-cut` could cut that very link | It used the status to aim and to wait, and no check read its words |

A refusal is always allowed during a fault, so a full heap was no violation either. The new scenario forbids that one refusal.

## The new faults, on the old code

Torture's module was copied onto 1c855ed, and each fault was run alone, with
`--minutes 0.1 --seed 1 --nodes 3 --programs 1 --intensity 0.2 --no-mounts --busy-machine --only FAULT`.

| fault | at 1c855ed |
|---|---|
| `open-errors-at-start`, `read-errors-at-start` | No coordinator two minutes later. With errors in opening from the moment that it listens, every node exited instead |
| `open-errors-in-repair`, `read-errors-in-repair` | Shards had no leader two minutes later |
| `poison-request` | The third request ended the cluster: 106 exits, as each restart replayed it |
| `malformed-requests` | After 401 frames the leader exited, and again on restarting |
| `large-writes`, `partial-frames`, `strangers` | The victim exited: after 395 writes, 200 connections and 4,515 |
| `large-reads` | No node exited, but the shard served no large reply for 15 s after the attack |
| `garbage-frames` | **Nothing,** in 9,781 frames. No defect of this kind was known |
| `dead-program` | An allocation was refused 66 s after the kill |
| `coordinator-link-cut` | "Shard 2 has no leader... see what 'driftwood recover 2' says", 1.1 s into the cut, while shard 2 served |

The errors show as a cluster that never recovers, and not as a counter that went back, since torture forces a recovery only
where it has destroyed a node.

## On the mended code

They found one thing more. With replies counted against a shard's limit, 83 of them, left by programs whose sockets had closed, filled the shard, and an honest
program's large call was refused as "full" 14 times of 14. Replies may now grow by only a part of the free room in a period (`ReplyQuota`), and the same attack
left 36. It lasts 12 s; a longer one, or one whose programs never expire, was not tried.

Otherwise no fault has shown a violation, in single rounds of each and in the longer runs in [results/torture.csv](../results/torture.csv). The dead program
expired after 54 s, with its shard 94% full. No run of an hour has had these faults yet.

## Getting the faults right

- **Read errors** come from strace's injection. A preloaded library would need a C compiler, and a device-mapper error table
  makes ext4 itself give up; neither was tried. The first version failed every `pread`, and all three nodes died of SIGSEGV. **That was no
  defect:** the JVM reads its own classes that way. Only the files that the data directory has when the fault begins are failed now, so a checkpoint that is
  made during it is spared. The account says how many reads failed: in one repair it was none.
- **The first errors at start came too early.** They began when the port accepted, which is before a node reads its identity. Every node
  exited, and the wipe was never reached. Half the time the fault now waits until the node answers.
- **`large-writes` missed its defect twice.** First the early writers slowed the others' joining, and 572 writes went through harmlessly. Then
  all 600 began together, unseated the leader, and gave up at the redirect after 12 writes. They now wait for each other, and follow the leader.
- **`large-reads` passed once for the wrong reason.** When nodes began to drop connections that flood them, 287 of its 300 programs were cut off with only 42 replies
  kept. They now leave their replies first, eight at a time, and flood afterwards. That keeps 83, and the violation came back.
- **The poison request must foretell a slot** while honest programs allocate. It reserves 4,096 blanks to use up the free ones, and tries 30 times.
- **The hostile client shares no code with the real one,** so it could drift into harmlessness, as [an earlier test did](bugs.md). It learns the version from
  a refused hello, counts the blows that got through, and reports an attack with none as skipped.
- **The dead program's ballast hangs from another shard.** By reasoning, local collection would otherwise free it whoever was absent.
- **A restart could find its own port taken.** The proxy closed its listener and bound again at once, while the old thread was still in `accept`. It ended one
  run, and was reported as a violation. Closing now waits for that thread.

## A check that could not fail

The old check of promise 5 counted a slow probe on a crowded machine as inconclusive, up to 100 ms, and then exited with 0. So it passed
a pause of 95 ms every second. It passed a record with no probes. It took the disk's worst sync of a whole tenth of a second from the wait of a
read, which waits for no disk. It probed no writes, and the test suite subtracted its violations.

| choice | instead of | why |
|---|---|---|
| Inconclusive has its own exit status | calling every slow probe a violation | Much the same was tried [before](torture.md#time-on-a-machine-that-is-not-ours-alone), and convicted 7 spells of 7 on saturated cores |
| Crowding can be to blame for ten times the control's own wait, from 30 to 100 ms | a flat 100 ms | Saturated cores had cost 7 to 28 ms. The 95 ms pause is now broken, unless the control itself was about 10 ms late |
| A control on each node's disk writes down every sync, and only the part beyond its median excuses a write that it overlaps | the worst sync nearby | The median write is forgiven already, and would be forgiven twice |
| A gap in the probes, a slow median or a spell with no cycle is inconclusive | looking only at waits | A pause of the probe's own client shows only as calls that were never made |
| `--busy-machine`, with a test that is reported as skipped | a test that subtracts violations | The suite shares its machine. The option turns broken into inconclusive unless the control was steady, as the old test did, and never into kept |

`PauseCheckTest` has made-up records for each. The first real spell under the new rule was kept: 7,500 probes, with a median of 0.5 ms for reads
and 1.6 for writes, and 2.8 ms unexplained at most. The next 23 runs, on busier cores, were all inconclusive, and a later one on quieter cores was kept.
The planted spin of 8 ms needs idle cores, and has not been run against the new rule.

## The processor time of a slice

Slices of 11 to 18 ms had been seen that used 1 ms of processor time or less. Asking the kernel for a thread's time took 500 to 540 ns, against 25 for
the monotonic clock, and every leader begins a slice in every turn. So `CpuClock` asks only when its last answer is 250 µs old, and
otherwise assumes that the thread ran. That is at most 0.2% of a core, by arithmetic, and an error of a quarter of a millisecond. Nodes report the most
processor time of any slice, which bounds the collector's own work whichever slice was longest.

## Two planted bugs that it had stopped catching

| bug | why it was missed | what changed | since |
|---|---|---|---|
| `ack-from-one-copy` | The patch broke only R1. R13 came later, and still held the answer back until two hosts had the entry, so no write was confirmed and lost. The nodes found two pasts, which was taken for the reason | The patch breaks both | It breaks promise 1 at the first cut, in one run of one |
| `sweep-unseen-by-local-trace` | A local trace that begins in a cycle frees nothing old. One that begins before it has a head start, and has the loop to itself now that the mark is lent to a second thread. In a traced run, each that met a sweep had begun in a cycle | `large-heap` keeps dropping its 13 million references, which the local trace must follow and the mark need not | It breaks promise 3 in the one run of three minutes. With drops half as often, it did in one run of three |

Dropping and refilling 160,000 small objects was tried first. Their allocation kept cycles running with no rest, so hardly any local trace began between two.
