# A review of the bounds on memory and time

**Decision.** Bound a turn by the time that it has taken, at each stage where a client's frames cost anything (M4), and bound what a
shard keeps for each program by a count of its own.

## The problem

The fixes for [read errors](read-errors.md), [the heap's boundary](heap-boundary.md), [the memory budget](memory-budget.md) and [leases](leases.md) were
checked independently, for an hour, by reading them and by attacking three real nodes. The machine was crowded, so the times are rough, and each is from one run.

Nothing lost a confirmed write or gave a wrong answer. What was found is in [bugs.md](bugs.md), from "Programs that came and went" on. Most of it had one of
two causes. A bound counted what is live, and not what is remembered of the dead. Or it counted a frame's bytes, and not the work that the frame asks for.
The simulator can't see the second: its clock stands still within a turn. Torture's hostile client sent large frames, but no crowd of small and costly ones.

| attack | before | after |
|---|---|---|
| programs join, write and leave, while one never reports | 1.5 GB resident and turns of 5 s; then a node ran out of Java heap | 340 MB after 5 million programs |
| 6,400 small writes that each rewrite 2 MB three times | every node's longest turn was 10 to 18 s | 71 ms. Only that shard's calls wait |
| 6,400 reads of 2 MB | a turn of 2.9 s | 0.43 s, which still cost an election |
| 8,000 requests for a list of 4,900 programs, every 5 s | the coordinator answered nothing more | 40 ms |
| 128 migrations of 2 MB | 12.8 s, with elections in every group | 2.1 s, with none |

## Options for costly writes

Only the last was built.

| option | |
|---|---|
| Put fewer frames in an entry | The cap would have to be about ten, and ordinary traffic would pay for it. |
| Admit frames by the measured cost of recent ones | A burst of costly frames after cheap ones gets in whole. |
| Give an entry a budget of work, and answer BUSY past it | It would clear a backlog quickly, but refuses honest requests for their neighbours' sake, and changes what a log means. |
| **Stop between two records when the slice is over, and go on in the next turn** | It changes nothing that is replicated. A checkpoint must wait for the entry's end. |

## What found nothing

- The earlier reproductions: `open` failing at start-up and during a repair, the request that corrupted memory, unclaimed replies with restarts, 4,500 strangers,
  100 unfinished frames, 600 programs that write or read 2 MB, and 200, 120 and 8 that add to an object of 2 MB and read it.
- 37 rounds of errors injected into `open`, `pread`, `pwrite`, `fsync`, `ftruncate`, `unlink`, `statx` and `readdir` on all nodes at once, with short reads and
  writes, `kill -9`, and rot on one disk at a time. 33 copies were set aside and replaced, and all 82,461 confirmed writes were there.
- 575,000 well-formed frames with extreme values, 77,000 operators' commands with odd arguments, and 1.4 million TLS key updates whose answers were never read.

Torture's new check of promise 5 is at least as strict as the old on every point. `--busy-machine` excuses a slow probe only in a spell whose control was unsteady, where
the old `TortureTest` excused every spell if any was. No other fault test had been weakened.

## Mended later

- **A program that renewed its lease and never reported stopped every cycle.** Owing a report now counts as silence, from 30 s on, so the lease's usual rules end it. Taking it for absent
  instead was not built: each of its contacts with a shard would break the outage boundary (Q4). The first draft would have expired honest programs, whose reports wait for a shard
  with a stuck log that still answers polls. So the time counts only while every shard logs a command within 2 s (`OverdueReports`).
- **64 idle connections made `/health` fail.** The JDK's server turns away the newest connection, and has no way to close the oldest. `PageServer` does that.

## What is left

- A shard runs frames in order, so costly ones delay its other programs, and a restart replays them at the same cost. There is no fair queue.
- Programs that take large replies slowly, and then die, can fill a shard. Large results are then refused until they expire: 30 s by default, and never with "never".
  This stays: a reply can't be dropped while its program may live (R5, R6), and the same program could fill the shard with objects for as long.
- A new coordinator counts a token's programs only as it hears from them. So across a failover one token can take all 10,000 places. (Mended since: [security-8](bugs/security-8.md).)
- The simulator never interrupts an entry or a round of reads. Scripted tests and real processes do.
