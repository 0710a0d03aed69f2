# operations-11: a drain put two voters of a shard on one host

**Status.** Fixed.

**Found by** review.

**How it showed.** Six nodes were on three hosts, and one was drained. For a while a shard had two voters on one host, so a write could be
confirmed on that host alone.

**Cause.** The planner passed over a node that was only busy with two copies before it looked at hosts.

**Fix.** A repair waits for a node on a better host that has room. A drain also waits for one that has only just fallen silent.

**Tests.** `HostsTest.aDrainPutsNoShardsMajorityOnOneHost`, which is the only case.

**Cost.** With few hosts, a drain or a repair can take longer, since all its copies go to one node, two at a time. Not measured.
