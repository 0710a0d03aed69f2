# operations-7: a disk that was still being refilled counted as a whole one

**Status.** Fixed.

**Found by** review, and shown on real processes.

**How it showed.** The leader was lost while it refilled an emptied disk. `recover --gone` said that nothing confirmed could be lost, and writes were.
If the leader came back empty instead, the shard went on from the short log by itself.

**Cause.** Any log that was not empty was taken for all that its node had acknowledged.

**Fix.** A member that joins with an empty copy marks it on the disk, until it has the entry that names its new identity. Meanwhile it counts as a
lost disk, for a full-restart recovery (`LostCopies`) and for `recover --gone`. The new test then showed the same loss by another way: an order to force a group on
stayed in the map, and was used again after the disks that had its epoch were lost. It is now good only once, unless every copy is whole.

**Tests.** `RefilledDiskTest`, `ForgetfulWitnessTest`, the planted bugs `refill-not-marked` and `forced-twice`, and the simulator's `second-empty-disk`.
The script exited with 1 on the old code. Its refill now begins only on an operator's word. With that step added, the command warned of the loss and did nothing,
three times, for which the script exits with 2 and not 0.

**Cost.** Eight bytes in a group's state record, and a field in two reports.
