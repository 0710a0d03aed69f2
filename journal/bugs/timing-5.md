# timing-5: the sum of collection in a turn had no bound, and arriving marks were not counted

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** With 120 programs that each held 20,000 handles, reads waited behind 9 ms of the loop's work, while `status` showed slices of under 1 ms.

**Cause.** Marks were taken as they came, in no slice. The log's records had 5 ms of a turn, and each shard that a node led then added a slice.

**Fix.** A node has one `TurnBudget` of 1 ms, or up to 3 in an overload's long turns. Marks, shortcuts and root updates that do not fit wait unread in a `CollectorInbox`, which to their senders is a slow network. A leader stops applying before the collector's next record. Shards take turns at the slices. Each of these always gets one piece done, so none starves. `status` reports the sum for the turn, in the fields that had the longest slice.

**Tests.** `CollectionInATurnTest` and `GcCountersTest`. Time stands still within a simulated turn, so 400 seeds were also run on a build whose budget ran out at random. None failed. In the tester's script, on four shared cores, the reads that waited behind over 5 ms of the loop's work fell from 58 to 2 and 10, so one run passed and one **still failed**. With a core for the probe and one for the leader's loop there were none, in one run. No turn had over 3.0 ms of collection.

**Cost.** A node that leads many shards gives them less collection in a turn, and takes more turns. That was not measured alone. At 100,000 replans a second, cycles take 2.2 to 2.3 s, as before ([the runs](../../results/fixed-rate.csv)). Figures for the longest slice are no longer comparable with earlier ones.
