# client-1: a typed receive destroyed a message that it could not decode

**Status.** Fixed.

**Found by** review.

**How it showed.** An older consumer met a new kind of message, and got a `WrongTypeException` that claimed no effect. The message was gone.

**Cause.** `TypedScope.receive` took, then read the lists and decoded, and caught only a refusal.

**Fix.** Whatever fails in decoding is an `UnreadableMessageException`, a kind of `WrongTypeException` that may have taken effect and has the message. To put it back instead would stop the channel for every older consumer, and reorder it for newer ones. The lists are read as part of the receive (`ReceiveCall`), so if the scope closes first, or the late outcome is cancelled, the message is kept like any other that nobody got.

**Tests.** `LostMessagesTest.anOlderProgram...`, `ChannelsTest.aMessageWhoseScopeCloses...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** The API gains that exception, `Message.asDraft` and a form of `Scope.receive`.
