# tester-exit-1: a consumer of an empty channel never exited if the cluster had stopped first

**Status.** Fixed.

**Found by** a tester. It came with the fix of [cut-off-exit](cut-off-exit.md).

**How it showed.** Consumers polled a channel to which nothing was ever sent. The nodes were stopped in turn, and then the consumers got SIGTERM. Those that polled every 100 ms all had to be killed.

**Cause.** A take with no answer counted as a message, and so the close waited for it without limit. Every timed receive makes a take.

**Fix.** After 30 s a close goes on only while it has a message in hand: one whose contents it has, and which can still go back. The count and the stop are one step on the client's loop, so no answer comes between them.
The log gives the count, and the outside check excuses a late exit only if that is positive.

**Tests.** `UnattendedCloseTest.notForATakeThatHasNoAnswer` fails without the fix. `UnansweredTakesTest.onlyWhatIsKnown...` and `soDoesOne...` say what counts.

**Cost.** If such a take did find a message, and its shard is away for all of the 30 s, that is lost with the program, as it was before cut-off-exit was fixed. The channel is named in `unansweredTakes`.
