# unreadable-message-is-dropped: `scope.receive` acknowledged a message that it could not return

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A newer program added an enum constant. An older one's `scope.receive` threw on such a message, and acknowledged it all the same, so a loop that logged its errors lost it.

**Cause.** The fix for [client-1](client-1.md) put the only copy in the exception, because a message that went straight back would stop the channel for every older consumer.

**Fix.** The message stays leased, and `taken()` is what acknowledges it. If nobody takes it, it goes back after the scope's deadline, and at least five seconds, or when the client closes. So a program that forwards `taken()` advances with no duplicate, and one that only logs gets the later messages meanwhile, and loses nothing. The lease and the message's handles outlast the scope, since Java closes that before it runs the `catch` of a try-with-resources. A typed receive still decodes on its caller's thread, and takes the message afterwards (`Receipt`).

Three other designs were rejected without being built. To release at once, or at the next receive, duplicates the message of a program that forwards it, as soon as that has a second thread. To keep it until the scope closes hides it from newer programs for as long as a long-lived scope lasts.

**Tests.** `LostMessagesTest.norDoesOneThatOnlyLogsTheException`, and the first two of `UnseenMessagesTest`. Those replace `ReceivesTest.aMessageThatItsReaderRejectsIsInTheExceptionAndIsAcknowledged`, which asserted the bug.

**Cost.** Later messages pass one that is set aside, which comes back as a repeat. A `taken()` that comes after it has gone back throws `LeaseEndedException`. A message that no program can read keeps coming back until one takes it.
