# convert-makes-object-a-message: an ordinary object became a message that nobody had sent

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** A connected program's last write was a batch that swapped a table's only entry and read the old value. After the conversion that object could not be read, and a channel delivered it.

**Cause.** A take was known by the shape of its reply, which this batch's has too. A reply with no noted take was supposed to be from before the checkpoint, and went to the shard's only channel.

**Fix.** The reader remembers every frame that it replays, and believes it. For a frame from before the checkpoint it guesses no channel. The object is kept under a `taken-message-` root, which does not change it.

**Tests.** `ConversionStepsTest.aReplyThatOnlyLooksLikeATakesMakesNoMessage`.

**Cost.** A message whose take is behind the checkpoint is kept under a root even if its shard has only one channel.
