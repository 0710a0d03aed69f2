# running-program-snapshot: a program that was left running while every node went back to a snapshot was answered from the past

**Status.** Fixed.

**Found by** review.

**How it showed.** On real processes, one program read 0 where it had written 1, and another read a stranger's object through its own handle. A third had the same id as a
new program, which was expired for it.

**Cause.** The nodes [can't tell that they have gone back](whole-cluster-snapshot.md). The program could have, but its frames said nothing of what it had seen.

**Fix.** F7: ahead of each answer a group says how far it has committed, and every frame of the program's repeats the latest (`Milestone`). A leader whose log lacks that drops the frame.
Once a majority has confirmed it, it tells the program that it has expired, and logs `GONE BACK IN TIME` (`ProgramWitnesses`). That changes nothing in the cluster, since
a program may lie, and its id may be another's by now.

F8: a shard may have all that the program saw there, while its id, or a reference that it read elsewhere, is of the undone time. So a shard that has been through a full restart serves a program only
once that has taken the restart in, and before it does, the program asks every group that it has seen (`RollCall`).

The client then joins again, perhaps under the same id or a lower one. So collections count rejoins, and no longer go by the id. A schema declares itself again, since its numbers may now be other types'.
Forced recoveries needed more: [tester-witness-1](tester-witness-1.md) and [-2](tester-witness-2.md). [What is left](whole-cluster-snapshot.md).

**Tests.** `ProgramAsWitnessTest` and `GoneBackTest`. [The runs on real processes](../../results/running-program-snapshot.md).

**Cost.** Protocol: 13 bytes in each of a program's frames and in `JOINED`, and a frame of 16 ahead of an answer when the group has moved on. Availability: after a full restart of a shard,
an older program's calls to it wait once for the roll call. That takes a few round trips, or 2 s if a group that it has seen is out of reach. That is an exception to "calls to other shards go on"
([promise 6](../../docs/guarantees.md#6-an-unreachable-object-gives-a-refusal)): the default deadline of 5 s outlasts it, but a call with a shorter one may be refused or unknown. To wait less would
let a slow group's word come too late, and a reference name another object. Its first frame to any shard that has ever had
such a restart takes one more round trip. Speed was not measured.
