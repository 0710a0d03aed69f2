# founded-twice: a shard that was founded after the snapshots, in both pasts, served a program of the undone one

**Status.** Fixed.

**Found by** review, as a gap of [whole-cluster-snapshot](whole-cluster-snapshot.md).

**How it showed.** In the simulator, three nodes joined, were undone, and joined again. A program read a stranger's object on their shard through its own handle.

**Cause.** Two pasts are told apart by their recoveries, and neither shard had had one.

**Fix.** A directory that has gone back has been through a full restart. Once a node has heard of any such restart, a new group that it is the first to lead begins its lineage with a
random mark, before it serves (`Leader.markFounding`). F7 and F8 then treat it like every other shard. The node hears in the answer to any heartbeat. One that has had no answer yet
marks the shard too. It did not at first, as a tester pointed out.

**Tests.** `ProgramAsWitnessTest.norDoesAShardThatWasFoundedInBothPasts`, for a program that had used the shard and one that had not,
and `norIfItsFoundersHaveHadNoAnswerFromTheDirectory`.

**Cost.** In a cluster whose directory has had a full restart, and now and then in a new one: two more entries in a new shard, and one more round trip for each program's first frame to it. A program that is
older than the leader's process holds a roll call first, which takes 2 s if a group is out of reach.
