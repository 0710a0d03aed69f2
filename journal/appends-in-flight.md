# One append in flight, or several

**Decision.** Keep several appends in flight where the network is quick, and space them by the round trip where it is slow.
On loopback, eight gave a p50 of 3.2 ms against 4.3 for one. On a slow network, one of everything took half the packets.

**The problem.** With one append in flight, as MicroRaft has it, batches grow by themselves and packets are few, but a
write may wait for a whole round trip and a sync before it is even sent.

The variant that was measured set four windows to 1 together: entries in flight, probes in flight, and a program's READ
and WRITE frames (against 4, 4, 8 and 16). So the figures are not for appends alone. It changed only those constants in
`623493c`, and was not kept in the history.

| | several | one |
|---|---|---|
| loopback, 60,000/s, three alternating runs: p50 | 5.0-10.7 ms | 10.3-12.5 ms |
| the same: server cores busy | 4.5-4.8 | 3.7-4.0 |
| 8 virtual machines, a round trip of 1 ms, 16,667/s, one run each: p50 / p99 | 21 / 253 ms | 19 / 50 ms |
| the same: packets a replan | 6.8 | 3.5 |

On the virtual machines the variant also waited 8 ms rather than 2 before asking the lazy follower. The p99 on loopback
was too noisy at that commit to compare.

Entries alone were measured later, at 150,000/s on loopback, switching within one run. One in flight is `1ad8eaf`.

| entries in flight | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| p50 / p90 in ms | 4.3 / 6.5 | 3.4 / 5.1 | 3.2 / 4.9 | 3.2 / 4.9 |

**Chosen: both.** Several are in flight where the network is quick. Where its least round trip is slow, sends are spaced
by the round trip, which comes close to one at a time ([scale.md](scale.md)).
