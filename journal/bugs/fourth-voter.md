# fourth-voter: status took a shard that needed an operator for one that was electing

**Status.** Fixed.

**Found by** torture, seed 481001.

**How it showed.** A node was gone for good. Its replacement had just become a fourth voter when the leader restarted, so the shard had two votes of
four, and needed `recover --gone`. For two minutes status said only "Shard 7 has no leader", and promise 8 broke.

**Cause.** Status counted a majority among the three nodes that the map names, and not among the voters.

**Fix.** It counts among the voters that the members report, if those are more.

**Tests.** `GoneForGoodTest.theStatusNamesTheGoneNodeIfTheLeaderRestartsWhileItsReplacementIsAFourthVoter` fails without the fix. The seed does not
repeat that timing.

**Cost.** None.
