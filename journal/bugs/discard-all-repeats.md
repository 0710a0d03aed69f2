# discard-all-repeats: a resent `discard --all` discarded a target that was kept after it

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program was waiting for room among a protected root's former targets. The operator discarded all 256 over a slow link. The program's change then went through, and the command's resend discarded its target too.

**Cause.** Commands are resent every 300 ms, and this one meant "whatever is kept when I arrive".

**Fix.** The command carries the time of the latest target that it has listed, and discards nothing later. Until protocol 10 is in force, it names the listed targets one by one.

**Test.** `RootProtectionTest.aRepeatedDiscardLeavesWhatHasBeenKeptSince`.

**Cost.** Protocol 10: one kind of command.
