# sound-links-called-down: relay groups fell apart in a large cluster, and `status` called sound links down

**Status.** Fixed.

**Found by** the run at full size, and an independent check.

**How it showed.** On [400 nodes that shared machines](../full-size.md), reads took 127 to 154 ms at any load, a light load was refused, and `status` called links down though none was cut. It also did so among 25 nodes on a slow network.

**Cause.** The simulator shows two.

- A route through a relay claimed a detour as soon as a direct ping was 200 ms late, however slow the relay was too. Among 25 nodes whose round trips became 240 ms, three links were called down.
- `GroupingRule` gave groups up when fewer than two frames shared each packet, and for about a minute. But a process with more frames than its budget of packets then has hundreds of direct links in line. With the routers of 400 nodes, each stalled for a third of the time, a program that sent 7,000 frames a second left its groups after 4 s. Its mean round trip went from 13 ms to between 27 and 38, and stayed there. By arithmetic it tends to 100 ms for each such line on the way.

**Fix.** A detour is claimed only once a ping has come back through the relay while the direct link has been silent for 0.5 s and two such round trips. Groups are not given up as futile while the line of direct links would take longer than a relay. That program now keeps them, at 13 to 16 ms.

**The whole collapse was not reproduced, so it is not proved that these were all its causes.** Whole simulated clusters ran out of memory: 400 nodes in 6 GB, and 170 in 5. The first guess was that silent relays, whose routes go direct, silence others in turn. That did not show with routers alone: 40 programs at 10,000 frames a second kept three quarters of them relayed for 10 s, and so did 120 at 15,000 for the 3 s that were run. There the nodes sent nothing of their own. One program at 20,000 did lose most of its relays for a second, at 63 ms a round trip, and then took them back. One at 15,000 took 2.5 s to take up groups at all, with and without this fix, so the test, which at first allowed 2, waits for that. Neither was traced. The run on 400 real nodes was not repeated.

**Test.** `GroupedCutStatusTest.butNoneThatHasOnlyBecomeSlow` and `RelayGroupsTest`.

**Cost.** `status` names a detour about 0.4 s later. A process that is just over its budget keeps its groups, so relays carry more. No format changes.
