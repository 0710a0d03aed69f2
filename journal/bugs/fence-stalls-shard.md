# fence-stalls-shard: all the message leases of expired programs end in one step

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Four workers leased 16,000 messages each, and died. As they were fenced, another program's read of one long took 22 to 65 ms, against 3 ms otherwise.

**Cause.** `ChannelQueues.fenced` ends all of their leases in one record, at about 0.4 µs each. `LeaseTable.heldByAnyOf` also walks everybody's leases if an expired program has even one.

**Fix.** From protocol 10 a fence ends 256 leases, and each entry's header 256 more, from an index by holder. The leader proposes empty entries until none is left. Meanwhile a lease on such a channel is answered as busy, and the client tries again, so no message passes one that has yet to come back. The list of fenced holders is derived from the fence, so checkpoints are unchanged.

**Tests.** `LeasesTest.soDoThoseOfAProgramThatExpires` fails without the fix. `andNoMessageIsLeasedUntilAllOfThoseAreBack` has the planted bug `lease-passes-fenced`. The script gave no verdict, since the machine was too noisy. The leader's longest slice in its seven rounds took 0.8 to 3.0 ms of processor time.

**Cost.** A lease counts for 224 bytes of a shard's tables, and not 184. Receivers of a channel wait while its leases come back.
