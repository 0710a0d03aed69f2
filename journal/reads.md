# A read in one round trip

**Decision.** The leader answers a read at once, and the program confirms the leader's term with a follower itself. That is
two turns in place of four, and trusts no clock.

**The problem.** A replan makes one to four reads in sequence, and each went from the program to the leader, to a follower and
back: four turns of some loop. The leader's trip is R2's proof that it still leads.

| option | | |
|---|---|---|
| A lease | No trip at all. | Refused: it trusts a clock, and a paused node would give a stale answer. |
| Previews (`c8166f4`) | The next read starts on an unconfirmed reply. | Measured earlier, with too little gain. The last read still waited, and it cost packets. |
| **The program asks a follower itself** (`1a59fa2`) | Two turns. | Chosen. |

The proof needs only that a majority had joined no later term at some time after the read began. It doesn't matter who
collects it. So the leader replies at once, with its term and its voters, and the program believes that when one of those
voters has vouched. If none does, the frame goes again as a plain read, so safety rests on one small method, `ClientReadQuorum.confirm`.

We first meant the leader to confirm itself as well, and race the vouch. That needs no fallback, but a lone read would cost
nine packets instead of four. On a slow network a vouch is asked for only if a packet is going to that node anyway, since
the leader's probes share theirs. (It is [now asked for there too](tail.md#tried).)

**Measured** together with one other change: two nodes now use one connection in both directions, because a connection used
one way needs packets for TCP's acknowledgements, and those were 7% of the loop. At 100,000/s, in one run each on a busy
machine, p50 went from 5.5-6.1 ms to 4.9. That was less than we had reckoned, because by then the disk was most of the wait.
Asking both followers, when both packets are free, was 4% quicker than asking one. Since `1bec3ed` the other is also asked [when the first is slow](entry-barriers.md).

**The simulator did not catch the bugs that we planted in this** until it had a scene in which a program goes on reading from
a leader that has just been deposed. Ignoring the voucher's incarnation is still caught only by a unit test.
