# slow-operator-starved: listing the roots made a farther operator's commands fail

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the fix of [late-command-undoes-a-later-one](late-command-undoes-a-later-one.md).

**How it showed.** One operator had a round trip of 300 ms, while another listed the roots five times a second. `protect` failed after 35 s, with no effect.

**Cause.** `CommandFence` has one count, so any command or listing within a round trip made the stamp void, and the next one too.

**Fix.** A sender that comes back with a void stamp is given a turn. For up to 2 s no other command is stamped, so it is the next to be admitted. Listings go on meanwhile, and leave that one stamp alone.
A listing used to settle a command that had timed out, so that a root which it showed as protected stayed so. It still does, since a sender that has had a turn does not report a time-out until the turn is over.

To leave listings out and count for each subject, as was first proposed, would have lost that. It would also have left two operators of one subject starving each other.

**Tests.** In `LateCommandTest`: `aFarOperatorIsHeardWhileANearOneListsTheRoots`, `andWhileANearOneGivesCommands`, and `aRootThatIsListedAsProtectedAfterAnUnprotectHasFailedStaysSo`.

**Cost.** A late copy of a command takes a turn that nobody uses, so other commands wait for 2 s. A command that has had a turn can fail 2 s after its deadline. If it is killed, or is of 0.2.0, it can take effect for that long after a listing.
