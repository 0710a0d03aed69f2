# slow-failover: a failover took more round trips than it needs

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** With answers of up to 20 ms, 1 pause in 100 had a call that waited over 580 ms. `PauseTest` allows 3 in 200, so about one
change of schedule in seven failed it. No call waited for the second that promise 7 allows.

**Cause.** Five small ones. A new leader had a follower confirm it before it answered a program's search, though a majority had just let it
begin. It turned down what came between its election and its first commit. When the first voter in line had the shorter log, the other
waited out its turn, and then sent an append that was sure to be rejected. Programs asked the stopped node to confirm other shards' reads.
And they waited for reads that other nodes had passed on to it. Deliveries were not a cause: they followed the new leader within a round
trip in the traces that were read.

**Fix.** For its first 100 ms a leader answers an empty READ unconfirmed. `EarlyFrames` keeps up to 256 KiB for up to 100 ms while an
elected member commits its first entry. A voter that refuses a pre-vote for its short log goes first, and begins its appends where that log
ends. For a second after a leader has stopped, a program relies neither on its node nor on passed-on reads of its shard. To begin every
term's appends at the commit index was tried, and is worse: MicroRaft ignores an append that begins before its own commit index.

**Tests.** `FailoverTripsTest`, for all but the passed-on reads and the order of campaigns. `PauseTest`, unchanged. Of its first 3,000 seeds
with plans, 12 are now over 580 ms and none over 710, and no 200 in a row from a multiple of 200 have more than the 3 that it allows. They
are calls of ten or more trips, nine of them migrations, some queued behind other migrations of the same object. Without plans the longest
of 1,500 is 532 ms.

**What is left.** At 7ed6d87, 31 of 6,000 seeds with plans were over 580 ms, and one block of 200 in thirty would have failed the test. In
the traces a new leader serves about 400 ms after the pause, and the rest is trips: most are migrations, often behind another of the same
object. One such call, behind three, took 1,051 ms. Three more savings were tried, and none was kept.

| tried | over 540 ms | over 580 ms |
|---|---|---|
| an elected member answers a search before its first commit, and a program asks who leads when it returns to a far shard that was idle; 10,000 seeds, before F7 | 285 to 210 | 62 to 38 |
| on top of that, a call on a frozen object pauses from one try to the next; 6,000 seeds | 128 to 132 | 22 to 24 |
| the first, with an answer that is none to a roll call (F8), and asking only with writes; 6,000 seeds | 176 to 137 | 31 to 32 |

The first can't stand as it was: its answer would pass for a leader's word that it has what the program saw. To begin the pre-vote a round
trip early was not tried, since it would shorten the timeout just where the network is overloaded.

**Two more.** A voter now sends others to the candidate that it has just voted for, so that their frames are there when it begins to serve. And a program has
up to three looks at a move under way, where it noticed the end up to a round trip late. `FailoverTripsTest` has a case for each, which fails without it. (At first the spare looks went on holding the object,
which `SimulationTest` caught at seed 756.) Of 6,000 seeds with plans, 21 are now over 580 ms,
111 over 540 and none over 690. No block of 200 has more than the 3 that the test allows. By arithmetic one in 170 would, where it was one in 50. Those that are over are the open bug [many-trips](many-trips.md).

**Cost.** On a slow network a move is looked at up to three times as often. If a vote is split, frames go to a loser first. A leader that loses its majority within 100 ms of beginning may be sent writes, whose outcome is then unknown rather than refused.
No change of format.
