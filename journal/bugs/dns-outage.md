# dns-outage: with DNS out, links that had closed stayed closed

**Status.** Fixed.

**Found by** trying faults that users have reported against other systems.

**How it showed.** Nodes advertised names. DNS stopped answering, no address changed, and two nodes stalled for 3 s in turn. No write was done after that, and no log said why.

**Cause.** Every dial needed a fresh look-up, whose failure was swallowed.

**Fix.** Addresses are remembered, and looked up beside the dial: see [Names](../dns.md).

**Tests.** `NamesTest` and `NamedNodesTest`.

**Cost.** One more thread in a process that dials names, and two more of Netty's jars.
