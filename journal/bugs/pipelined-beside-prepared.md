# pipelined-beside-prepared: sends that are in flight together can be refused beside transactions that send on several shards

**Status.** Open.

**Found by** an independent check on real processes, with no fault.

**How it showed.** One program kept 32 sends in flight to a roomy channel, while another's transactions each sent to that and to a channel on another shard. 49 of 3,166 sends were refused at once, as "locked by a transaction".
None was lost or out of order.

**Cause.** A prepared send [locks the channel's tail](../message-leases.md), so a plain send is turned down until the decision. If a later one that is already on its way gets in just after that, the earlier can't go again without being overtaken, and is refused.
That has always been so at a full channel. Sends that wait for each other are not affected.

**Fix.** None yet. To let the plain send in ahead of the prepared one, or behind it, is not serializable. The right fix is for each send to name the run of pipelined sends that it belongs to, and for the shard to turn down the rest of a run
once it has turned down one. That would end overtaking at a full channel too. It needs a field in the request and in the program's session, and was not tried.

**Tests.** `MessagesTest.pipelinedSendsAreNotRefusedBesidePreparedOnes` is expected to fail.

**Cost.** None.
