# timing-9: the status did not name a cut link that relay groups already avoided

**Status.** Fixed.

**Found by** torture, with relay groups forced.

**How it showed.** For 20 s the status said only that a member did not hear from its leader.

**Cause.** Nobody pinged the direct link of a relayed route, so it was never found silent. And a route through the relay that its group wants claimed no detour.

**Fix.** A node pings those links too, each at most every 2 s and 16 in a second, and claims a detour for one that is silent.

**Tests.** `GroupedCutStatusTest`, whose fourth case failed before. Torture's `--seed 185003 --grouping always --only coordinator-cut` then passed, with three cuts.

**Cost.** Up to 16 more pings a second from each node, while relay groups are on.
