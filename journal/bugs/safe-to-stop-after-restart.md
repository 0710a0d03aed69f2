# safe-to-stop-after-restart: safe-to-stop forgot a cut link when a follower restarted

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The link between two followers was down, and `safe-to-stop` refused for their leader. Just after one follower restarted it passed, and the stop left the shard with no leader.

**Cause.** A link was down only if both ends said so, and a new process took an untried link for good until four probes were unanswered.

**Fix.** For `safe-to-stop`, one end's doubt is enough. A node also reports each partner that has yet to answer its process, since both ends may have restarted. `status` still names a link only on the word of both. A node tries a silent partner as soon as it hears from it, so that an ordinary restart leaves no doubt behind.

**Tests.** `StatusUnderCutsTest.norIsItOnceThoseFollowersHaveRestarted` fails without the fix, in the case where both restart.

**Cost.** `safe-to-stop` may refuse for a moment longer after a node's pause or restart. A report's list of detours has one more special value, in protocol 10.
