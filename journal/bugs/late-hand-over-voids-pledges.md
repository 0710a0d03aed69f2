# late-hand-over-voids-pledges: a failed election leaves two stopped nodes waiting for a dead zone

**Status.** Open, and narrowed. A late hand-over no longer causes it, but an election that is cut short does.

**Found by** an independent check.

**How it showed.** A zone was dead. One node stopped while its partner was paused for 2 s. Then the partner stopped too, and both started. The shards that the first had led waited for the zone. Nothing was lost.

**Cause.** The partner acted on the hand-over after the leader's identity had ended, so it raised its term and got no vote. Any term later than the best log's voids all pledges, though no recovery raised this one.

**Fix.** A voter that has not heard its leader for an election timeout, by a clock that includes its own pauses, ignores hand-overs until it has heard it again for half of one. What arrives then may be a backlog. A leader that still means it repeats its request for a whole timeout.

This is safe in a group of three or five, with any old or empty disk. To ignore a message is the same as to lose it, which every argument already allows, and no more pledges count than did.
On three real nodes, the partner was paused until the stopping node had ended its identities. In one run of each, three groups of four hung before the fix, and none after it.

**What is left.** A term is still raised in vain if a candidate's request for votes is lost, and its partner then stops. Only a rule that counts more pledges could mend that.

| idea | verdict |
|---|---|
| a pre-vote before each hand-over | It costs a round trip, and its answer can be as late. Not built. |
| allow any term up to that of a pledge | Unsafe in a group of five. The best log is of term 5, and X pledged in term 6. A, B and D recover in term 6, and A, D and E confirm a write. A goes back to a snapshot, and X has a report that B made before its vote. Today X would have to ask for term 6, which B refuses. With this rule it asks for 7, and B grants that. |
| the same, but a request for a vote names the term that the voter reported, and is refused if that has changed | Left to try. In a group of three or five, a node that is still in the term of its own pledge has then voted in no later recovery, unless its disk is old. That is step 2 of [the argument](../pledges.md), and an empty disk has no pledge. It needs a new message, and an independent check: the last two rules that widened a recovery each lost a write. |

**Tests.** `FarewellTest.pledgesOutlastAHandOverThatArrivesTooLate` fails without the fix. `andAnElectionThatIsCutShort` is expected to fail.

**Cost.** A hand-over to a voter that has just come out of a pause takes up to 150 ms longer, and writes wait meanwhile.
