# Reads with no term check

**Decision.** A transaction that is expected to write reads with no term check, provided that a follower has confirmed that leader once since the program's latest report of its roots began (X11).
Its references are then as safe as any others, so nothing has to keep them inside the attempt.

**The problem.** Each frame of reads asks a follower for its term ([reads.md](reads.md)). That is two packets, and the read waits for the slower of two nodes. A commit validates by value all that its transaction has read, so for the
values the check adds nothing. It does for the references: a deposed leader can show one whose object has been freed.

## Keeping stale references harmless

| option | |
|---|---|
| Keep them inside the attempt until the commit has validated them, as [the paper design](next-frames.md#a-read) had it | A handle leaves by `keep`, a plain call, a batch, another transaction, a watch, a ticket or a collection's cache, from any thread. `keep` returns at once, and may run on the loop, so it can't wait for a check. It could only fail the attempt, and `transactOnce` would then report a conflict with no rival. A first round would also store such references before the home had judged them. It was not built. |
| Trust a leader for a time after each check | No clock is trusted (R2). |
| **Check once for each report** | It takes a comparison in `ClientReadQuorum`, and one check for each shard in a cycle. |

**Why once is enough.** Suppose that a follower, asked after the report began, still had the leader's term. Then the leader was deposed, if at all, after that cycle's barriers were on, and what it shows was the shard's true state at some instant since.
So what it shows was reachable at that instant, and the cycle keeps it (G1). The next cycle needs another report, which finds the reference in the program's hands or waits for the frame (G2).
A later leader's local collector counts everything older as exported (L4). To the collector, then, the stale reply is a true one that was slow to arrive, and it has always had to allow for those.

## What is left to guard

- A transaction that only reads after all, or throws, sends an empty read afterwards. If the same term answers that, the leader had not been deposed. Otherwise the readings are validated by value.
  Validating by value at once would be simpler, but would give conflicts to readers of a hot object, who have none today.
- A refusal, such as "freed" or "no such field", is asked for again with a check, since no commit would validate it.
- A read that the body did not wait for is confirmed before its future completes.
- A frame that has any other read in it is checked as before.

## Guessing which transactions write

A wrong guess costs a transaction that only reads a second round trip. The class of the body would be the best guide, but the typed layer wraps every body in the same lambda.
So a loop skips the check only after four attempts in a row have sent a commit. A program that mixes the two kinds evenly gains little, and in the worst mix one transaction in five pays the extra round trip. A retry and a watch always check.

## Checking it

`StaleAttemptScenario` deposes a leader under a program whose transactions have all written. It catches `stale-reading-believed` at seed 5. The other two planted bugs, `stale-since-report` and `stale-refusal-believed`, are
caught by `UncheckedReadsTest`. I did not try them on seeds: the first needs a whole cycle to pass while a deposed leader still answers. So the argument above has been reasoned, and not seen to fail when broken.
