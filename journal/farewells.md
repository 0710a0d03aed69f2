# A graceful stop beside an absent member

**Decision.** A stop changes no configuration. The stopping member says farewell, and the members that keep running vouch for its disk when it is back (R10).

## The problem

A shard is on A, B and C. C is silent, and B is stopping. If C comes back first, A and C should go on, as they would after a crash of B. If B comes back first, A and B should, since a node may restart while a zone is down.
R9 chose the second by dropping C before the stop, and so lost the first: [pause-beside-a-stop](bugs/pause-beside-a-stop.md) and [skewed-stop-needs-salvage](bugs/skewed-stop-needs-salvage.md). Nobody can know at the stop which it will be, so the choice has to wait.

## Options

| option | verdict |
|---|---|
| drop C only if its process is known to have ended | A zone that is cut off or has no power looks paused, and a node that has ended may be back in a second. Not built. |
| have B wait out most of its 20 s | A pause of 25 s does the same harm, and so do stops in turn. Not built. |
| drop C, and let A take it back without B | A and B may also recover without C, so one old disk on A makes two pasts. Not built. |
| let B resume its identity from a sealed disk | A snapshot of a stopped node, which is the usual kind, would resume it twice. Not built. |
| **a farewell, kept in the others' memory** | Until B returns, the stop is exactly a crash. |

## Why it is safe

A recovery that does without some nodes is safe if the disks that take part are not old, and the other nodes are a majority of no possible configuration. That is the proof for an operator's excuse ([restart-safety.md](restart-safety.md)).
Here the members prove the first half themselves. Take the first committed entry that the best log lacks. A majority synced it, so some proven node did.

1. Suppose that it was synced under a configuration that the best log has, or one step from it. Those name, on a proven node, an identity of its present process or one that said farewell. The first still has its log. The second acknowledged nothing after its farewell, and its successor's log and term were compared with that. So the entry is in a log that reported, which is absurd.
2. Otherwise it follows a recovery R of which the best log knows nothing, and was synced by an earlier successor of B, whose disk has since gone back. R's voters and ours are both majorities. If they share only nodes that said farewell, both needed the same sponsor. So some member that has kept running voted in R.
3. Every such member must vouch, and does so only for a successor that it met before it voted. So our successor was running before R was won, and the earlier one acknowledged nothing in R.

Step 2 needs R to have rested on the same farewell, and not to have counted that node as having stayed. Two guards see to that: [stayed-and-vouched](bugs/stayed-and-vouched.md).

Without the sponsor, A and C could be cut off from each other, and each go on with a successor of B, the second on a snapshot.

**A sponsor that stops hands nothing on.** It once did ([sponsor-restarts](bugs/sponsor-restarts.md)), and beside [pledges](pledges.md) that gave one identity [two sponsors](bugs/two-sponsors.md). Pledges now cover that case.
Step 2 also holds if R rested on the pledge, since that names the same sponsor.

One case is outside the argument, as it was under R9. An operator declares the sponsor gone while it is running, the group goes on by that excuse, B is then put back to a snapshot of that very stop, and the two meet with no third.
To keep that narrow, a farewell lapses once the group has had a leader for ten election timeouts after it.

## What failed on the way

- A member of five that was back within 600 ms left its group stuck. The leader, which had lost its majority but not yet stepped down, logged a change to four voters, of which two were in the dead zone. A leader now replaces a restarted voter only while a majority of the rest is answering.
- The proof also let a member that had kept running go on beside an emptied disk, with no operator. `RefilledDiskTest` objected. That is not needed here, so the proof now excuses only silence.
- Early suspension had hidden, for a node's own groups, that each coordinator began the grace period afresh: [crash-after-zone-and-coordinator](bugs/crash-after-zone-and-coordinator.md).
- The simulator's new scene at first ended with a member still suspended, after a grace period of 3 s. In seed 615 the next scene then cut the link between the other two. The scene now ends by requiring that the member is taken back.
- Farewells at first went only to voters. In seed 527 a learner took part in the recovery, could not vouch, and so held it up.

## The price

- By itself, this needs the shard's last member to keep running until the stopped one is back. [Pledges](pledges.md) mend that.
- A stop takes 12 s if too few partners answer, unless they have said farewell themselves.
- Three new messages, in protocol 10. Until an upgrade is finished, R9's early suspension stays, with its faults.
