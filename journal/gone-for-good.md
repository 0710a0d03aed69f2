# A node that is gone for good

*The command stays, but its proof has moved into the members, and it no longer accepts a loss: see [salvage](salvage.md).*

**Decision.** The operator names the node, not the groups: `recover --gone NODE`. The cluster works out what each group needs, afresh for
each request, and says that nothing can be lost only when at most one of the disks that could hold a committed entry is missing.

## The problem

One node gone for good, and another restarting before it was replaced, took three forced recoveries. A clean stop with one node that never
returned took four, the directory's first, and then a `forget`. Each warned that acknowledged writes would be undone, though with one disk
lost none can be. So the warning taught an operator to ignore it. That a person must speak is right: see [restart-safety.md](restart-safety.md).

## Options

| option | verdict |
|---|---|
| a loop over `recover SHARD` in the command | It can't show the shards while there is no coordinator, and has nothing to prove safety with. Not built. |
| record "gone" in the directory, and let the coordinator finish | The directory may be what is stuck. And a standing order could force a group later, in a state that nobody was shown. Not built. |
| **a plan that any node can make from the reports, asked for until it is empty** | Nothing is remembered, so an interruption, a repeat and a new coordinator are all the same case. |

Without a coordinator, the node that is asked surveys the others, as it does for `status`. Their reports cover the shards too, so the whole plan is shown before the first step.

## What counts as proof

A forced recovery goes on from the best log of all the survivors. Take the first committed entry that this log lacks. It was synced on two
nodes (R1), of a configuration that the log has, or one change from it; and a new voter was a learner before. So two of the log's *possible
members* had it. If all of those but one take part with their logs, one of them has a better log than the best, which is absurd. This is the
argument for a full-restart recovery, with the gone node as its one lost disk.

Only the members know these nodes, so each reports them while it has no leader (`MemberStatus.witnesses`). The coordinator can't order logs, so it takes the union.

| case | why it is no proof |
|---|---|
| a witness is up, but empty | It may have lost its disk, deleted its copy or set it aside. It may also be a new learner that never had anything, and that can't be told apart. |
| a tombstone is ahead of every log | Entries are known to be lost. |
| a survivor's log is of an older epoch | The later one may have committed elsewhere. |
| two of the directory's five are gone | Its majority was probably three, but may have been two of three a change or two later. No object is at stake, so this was left cautious. |

An old disk can't be detected, so the claim states that assumption. Consent to a loss names each group (`--accept-loss 1,2`). With a plain flag, a
disk that failed between the preview and the command would have been forced past unseen.

## Is it really gone?

Silence is not knowledge ([status.md](status.md)), so any sign of life refuses the command: a report, a follower that names it as leader, a leader
that says it keeps up, or an open port. The last catches a paused process. If one node is named wrongly all the same, no harm is done: alone it can commit nothing (R1).

## How it is tested

`RecoverCommandTest` runs both scenes with real processes, under a program that counts on every shard. `GoneForGoodTest` has the refusals and
repeats, and a random test that compares each claim with the logs. Its first form picked victims blindly, and only one group in 40 seeds lost an entry,
so it proved little. It now cuts off a shard's leader, and strikes that shard's other members.

In the simulator, half of the operators who meet a lost majority now use this command, and accept no loss. So the cluster has to prove each case safe, or the seed
fails. 1,500 seeds of `./driftwood simulate --faults lost-majority` passed, in which over 4,000 groups were forced on by one command or the other.
The random test passed 400 seeds. With the rule planted as "two may be missing", it failed on the first.
