# tester-exit-2: a Spring application whose default handler called `System.exit` never stopped

**Status.** Fixed.

**Found by** a tester. It came with the fix of [cut-off-exit](cut-off-exit.md).

**How it showed.** The application had a message that could not go back, and a handler of uncaught exceptions that logs and exits. After SIGTERM it hung, with the cluster well.

**Cause.** `closeUnattended` waited without limit for the handler, in Spring's shutdown hook. And `System.exit` waits for the hooks.

**Fix.** The handler runs on a thread of its own, holds no lock of the client's, and is waited for only for 30 s.

**Tests.** `UnattendedCloseTest.norForAHandlerThatNeverReturns` fails without the fix.

**Cost.** Such an application takes those 30 s to stop. A handler that needs longer to save the messages may be cut short by the exit.
