# behind-splits-mixed-members: members of two releases applied a request differently

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Under version 9, a program that wrote its own frames sent an add inside a `BEHIND`. A leader of the new release confirmed it, and it was gone after a failover to the old one.

**Cause.** A shard ran [the new request](pipelined-beside-prepared.md) whatever its version. A request is in the log, and the last release refuses that one as malformed.

**Fix.** Until its own log has switched, a shard refuses it in just those words. The client's map can tell of the switch sooner, so the client takes those words as it does `BUSY`, and sends the message again, in order.

**Tests.** `BehindTest`, `SendsAtASwitchTest`, and the golden conversation of each version. `ShardFuzzTest` runs version 9. It had been made to put each fourth request behind the third, which narrowed its workload, and has its earlier workload back.

**Cost.** A pipelined send can take one more trip at the moment when an upgrade is finished.
