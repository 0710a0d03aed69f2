# The shared log and checkpoints

**Decision.** All of a node's groups share one log. It is written with `O_DIRECT | O_DSYNC` into files that are
overwritten and reused, one write in flight. Checkpoints go through another thread, also direct and into reused files.
Under steady load nothing is created, renamed or deleted.

## The problem

A write is acknowledged only when two nodes have synced it, so the log's latency tail is the replan's. The target is a
p99 of 10 ms and a p99.9 of 20 ms, while each node logs up to 200 MB/s, writes checkpoints of 200 MB, throws old data
away, and may share its disk with three others.

## What was measured

`tools/DiskTrial.java` plays four nodes on one disk. Each logs at a fixed rate with group commit,
and writes a 200 MiB checkpoint every 5 s in pages of 256 KiB. Latency runs from a record's arrival to the end of its
sync. The disk was a virtio device with ext4 (no journal, mounted with `discard`), on a 32-core VM that was also
compiling code. Each figure is one run of 10 s; where there are two, they are two runs.

```
mkdir -p trial
./driftwood run tools/DiskTrial.java trial 100 10 APPEND RECYCLE_DIRECT_DSYNC
```

At 100 MB/s for each node. Times are in ms, and CPU is a share of one core for each node.

| way | p50 | p99 | p99.9 | log CPU | checkpoint CPU | a checkpoint takes |
|---|---|---|---|---|---|---|
| `APPEND`: new files, page cache, `fdatasync`, delete the old | 1.9, 1.7 | 91, 119 | 107, 143 | 28% | 6-8% | 172, 157 |
| `APPEND_PACED`: and sync each checkpoint page | 2.3, 2.3 | 32, 44 | 48, 59 | 27% | 11-12% | 1240, 1368 |
| `APPEND_DIRECT`: new files, `O_DIRECT` | 1.4, 2.2 | 47, 46 | 62, 61 | 16-18% | 2% | 314, 448 |
| `APPEND_DIRECT_STEPPED`: and delete 4 MiB every 10 ms | 1.9 | 9.1 | 17 | 19% | 3% | 488 |
| `APPEND_DIRECT_KEPT`: and never delete | 1.0 | 2.8 | 4.0 | 23% | 2% | 320 |
| `RECYCLE_PACED`: reused files, page cache, each page synced | 0.77, 0.92 | 1.9, 3.2 | 3.9, 5.2 | 23-24% | 3% | 550, 622 |
| `RECYCLE_DIRECT`: reused files, `O_DIRECT`, `fdatasync` | 0.67, 0.69 | 2.2, 2.3 | 5.4, 4.1 | 18% | 1% | 280, 268 |
| **`RECYCLE_DIRECT_DSYNC`** | 0.68, 0.76 | 1.9, 2.4 | 3.6, 3.9 | 19% | 1% | 234, 283 |

At 25 MB/s the picture is the same: the p99 was 70 and 199 ms for `APPEND`, and 1.4 to 2.0 ms for the chosen way.

- **Deleting is what hurts.** The first guess was that growing a file caused the tail, and the plan was to fill segments
  with zeros ahead of time. The run that grows files and never deletes them has a p99 of 2.8 ms, so there is no
  preallocation: a new node grows its files once, and an idle one has only a few blocks. Why deleting stalls other
  files' syncs was not traced; `discard` is the suspect.
- Reuse avoids deletes. A spare that has gone unused for two minutes is removed in paced steps. Each group keeps its own
  spare checkpoint file: with one common pool, a small group would cut down a large group's file every time (reasoning).
- `O_DSYNC` is within noise of a separate `fdatasync`. It is used because it is one system call, not two.
- A file system without `O_DIRECT` gets `RECYCLE_PACED`, which has the same tail for more CPU.
- **A sync costs about 70 to 90 µs of CPU** here, almost whatever its size. The log thread's 19% is 2,000 to 2,800 syncs
  a second. If that matters, the cure is fewer syncs, not a faster way to make them.

## The format, and why (reasoning)

- **Each write starts on a fresh block** (S1). Rewriting a half-full block would save 2 KiB a sync on average, but a torn
  write could then destroy what was acknowledged. It also settles failed syncs. After one, Linux may mark the pages
  clean, so syncing again proves nothing; the batch is still in memory and owns its blocks, so it is written again.
- **One write in flight** lets recovery tell a torn tail from corruption: a bad batch with a good one after it had been
  durable. Damage to the very last batch can't be told from a tear. That, like an old copy of the disk, is left to R4.
- **Salted checksums** (S2) make reuse safe without zeroing, and stop a program's bytes from passing for records.
- **A summary of every group opens every segment** (S3). An idle group then holds no segment, and recovery knows which
  entries must exist, so it notices a missing segment and ignores damage in one that nobody needs.
- **A log record makes a checkpoint current** (S4), not a rename. It is atomic with the truncation that goes with it.
- **A damaged group is dropped whole** and refilled from the other members. Keeping its sound prefix would save a copy in
  a rare case, at the price of a third state between intact and empty.
- Recovery blocks, and reads every needed byte once, checkpoints included. So a member never reports a log that it
  then turns out not to have.

## Costs and limits

- Disk use is the untrimmed log, up to 4 GiB of spare segments after a burst, and two checkpoints for each group.
- At first nothing limited that, and on a full disk the log could not record the checkpoint that would let it be trimmed.
  [disk-limit.md](disk-limit.md) tells what was done.

## How it is tested

`StorageCrashTest` uses the storage at random on the simulated disk. It crashes after every step, and repeatedly on a
disk that fills and fails, and requires a state that existed at or after the last durable one. It passed 10,000 seeds
(`-Dstorage.seeds=10000`). It caught each of five planted bugs: reusing a checkpoint's file or a segment before the
record was durable, not syncing a checkpoint, unsalted checksums, and overwriting a record's only sound copy.
`StorageTest` flips every byte of a small disk in turn, and `StorageFuzzTest` mangles whole files.
