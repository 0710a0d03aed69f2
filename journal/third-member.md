# The third member: eager or lazy

**Decision.** Send to both followers at once where the round trip is 0.4 ms or under, and to one elsewhere. That gave a p99
of 8.1 to 9.7 ms against 11.6 to 15.7, for 3 to 11% more CPU.

**The problem.** A commit, and a read's confirmation, need the leader and one of its two followers. What should the other get?

- **Lazy** (`d65b4e7` is the last code with only this). One follower gets each entry and probe at once. The other gets entries
  every 10 ms, or when the first is 2 to 10 ms late. That saves packets and syncs.
- **Eager.** Both get everything at once, and the first answer counts. Setting `lazyNs` to 0 is not a fair test of it: that also
  shortens the hedge, has followers apply in tiny batches, and still probes only one. So those were left as they were.

**Measured** on loopback with fsync, the variants taking turns, while other work loaded the machine's other cores and its
disk. Every run is here. Each pair of rows is one commit, with and without the change: `67b3d29`, `7090b93` twice, and `5ba76ad`.

```
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --planners 4 --rate 40000 --warm-up 12 --seconds 8
```

| replans/s | p50 ms | p99 ms | median second's p99 | replans a server CPU-second | packets a replan |
|---|---|---|---|---|---|
| 40,000, lazy | 5.6 / 6.4 | 19.6 / 20.5 | 19.7 / 18.7 | 8,727 / 8,907 | 5.1 / 4.6 |
| eager | 5.0 / 4.2 | 14.7 / 11.8 | 15.2 / 12.6 | 8,168 / 8,005 | 6.1 / 6.7 |
| 40,000, lazy | 4.1 / 4.3 / 4.7 | 11.4 / 13.4 / 16.9 | 11.6 / 12.1 / 14.7 | 8,140 / 8,290 / 8,344 | 6.7 / 6.6 / 6.4 |
| eager | 3.7 / 3.8 / 3.9 | 11.5 / 10.7 / 10.3 | 11.9 / 10.4 / 10.7 | 7,695 / 7,777 / 7,828 | 7.6 / 7.9 / 7.8 |
| 70,000, lazy | 5.2 / 5.3 / 5.7 | 15.6 / 17.9 / 33.2 | 14.5 / 18.2 / 20.6 | 13,519 / 13,639 / 13,683 | 4.0 / 4.0 / 3.9 |
| eager | 4.5 / 4.7 / 5.6 | 19.3 / 19.0 / 21.3 | 13.9 / 14.1 / 15.8 | 12,851 / 12,947 / 13,299 | 4.4 / 4.5 / 4.6 |
| 40,000, lazy | 4.7 / 4.0 | 15.0 / 13.2 | 15.1 / 12.6 | 8,136 / 8,237 | 6.1 / 6.5 |
| eager | 4.0 / 3.8 | 13.2 / 13.7 | 8.3 / 8.4 | 7,693 / 7,653 | 7.4 / 7.3 |

Eager had the lower p50 in all ten pairs, and the lower p99 of the median second in nine. It cost 3 to 11% more server CPU.
A whole run's p99 was lower in only six, which is within the noise: two later lazy runs of `67b3d29` gave 15.4 and 14.6 ms.

On a quiet machine, at 60,000 replans/s and taking turns, p99 did separate:

| | p50 ms | p99 ms | replans a server CPU-second |
|---|---|---|---|
| lazy | 5.1 to 6.4 | 11.6 / 13.4 / 15.7 | 11,900 to 12,200 |
| eager | 4.1 to 5.4 | 8.1 / 8.7 / 9.7 | 11,500 to 11,800 |

**Chosen: eager where the least recent round trip is 0.4 ms or under, and lazy elsewhere** (`b0b9bd4`). The rate is limited by
p99 before it is by CPU. Our explanation is that a replan waits for a follower several times, and with one follower it takes
every slow sync or long turn that is too short for the hedge. Lazy stays for slow networks, where packets are dear
([scale.md](scale.md)); eager was not measured there.

**Are there enough probes to judge by?** Since programs confirm their own reads, we feared that a few slow samples might leave a leader lazy. Counted in
one run at 90,000/s, on cores too few for it: each leader still made 45 to 90 probes a second, most of them presumably for the collector's polls. From a tenth to two thirds were
under 0.4 ms, and one in a thousand is enough. Leaders were lazy only in their first 3 to 8 s, while the JVMs were cold. Nothing was changed.

**The wrong guess** was to choose lazy from the CPU that it saved in [replication-engine.md](replication-engine.md).
