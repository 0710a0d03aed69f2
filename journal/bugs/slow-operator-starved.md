# slow-operator-starved: listing the roots makes a farther operator's commands fail

**Status.** Open.

**Found by** an independent check of the fix of [late-command-undoes-a-later-one](late-command-undoes-a-later-one.md). No release has it.

**How it shows.** One operator had a round trip of 300 ms, while another listed the roots five times a second. `protect` failed after 35 s, with no effect.

**Cause.** A listing is stamped too, and `CommandFence` has one count for all subjects. So any command within a round trip voids the stamp.

**What is left to try.** Leave listings out, and count for each subject. That has a cost: a listing now voids a command that has timed out, so a root that it shows as protected stays so. The fence was kept meanwhile, since a late `unprotect` can lose data. From reading, a command whose answer is delayed can also be sent again with a fresh stamp.

**Test.** `LateCommandTest.aFarOperatorIsHeardWhileANearOneListsTheRoots` is expected to fail.
