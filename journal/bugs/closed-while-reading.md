# closed-while-reading: a message whose receive was still reading it at an exit was lost, though its shard was in reach

**Status.** Fixed.

**Found by** reading the code, in the fix of [cut-off-exit](cut-off-exit.md).

**How it showed.** A receive was waiting for the rest of its message, as for lists on a shard that is away, when the JVM exited. After 30 s the message was only printed.

**Cause.** A close waited for the receive for all of its time, and then had none left to put the message back.

**Fix.** Three seconds into a close such a receive fails, with no effect, and its message goes back.

**Tests.** `PatientCloseTest.aMessageThatIsStillBeingRead...` fails without it. On real processes the old code lost the message, and the new one put it back and exited in 3 s.

**Cost.** A receive that would have finished reading later in the close no longer does, and [a rival may get its message](put-back-order.md).
