# pipelined-beside-prepared: sends that are in flight together can be refused beside transactions that send on several shards

**Status.** Fixed.

**Found by** an independent check on real processes, with no fault.

**How it showed.** One program kept 32 sends in flight to a roomy channel, while another's transactions each sent to that and to a channel on another shard. 49 of 3,166 sends were refused at once, as "locked by a transaction".
None was lost or out of order.

**Cause.** A prepared send [locks the channel's tail](../message-leases.md), so a plain send is turned down until the decision. If a later one that is already on its way gets in just after that, the earlier can't go again without being overtaken, and is refused.
That has always been so at a full channel. Sends that wait for each other are not affected.

**Fix.** To let the plain send in ahead of the prepared one, or behind it, is not serializable. So each send names the one before it that is still unanswered, by its frame and its place there, and the shard turns it down unless that one has run (`BEHIND`). A commit that sends does the same. If it has unanswered sends ahead of it on several channels, it waits for them instead.

The first plan was to number each run of sends, and keep the broken ones in the session, which would have changed the checkpoint. But the session already keeps every reply that the program may not have, and those say which requests have run.

**Tests.** `MessagesTest.pipelinedSendsAreNotRefusedBesidePreparedOnes`, which was expected to fail. `BehindTest` and the golden conversation have the new request.

**Cost.** Protocol: one kind of request, in version 10, which adds 11 bytes to a pipelined send. Until an upgrade has been finished, and for older clients, an overtaken send is still refused.
