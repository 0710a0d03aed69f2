# seen-message-refuses-commit: a transaction that hands `receiveAsync` to another future, and uses only `isPresent()` or `attempt()`, fails, and the message goes back

**Status.** Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** `Message` counts as seen only once its content is read. The last release commits it.

**What is left to try.** Count `attempt()` as seeing it. That leaves `isPresent()`. No fix has been tried.
