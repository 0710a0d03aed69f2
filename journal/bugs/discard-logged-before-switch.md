# discard-logged-before-switch: a node would log a command that members of the earlier release cannot read

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Only in a test. `driftwood discard` looks at the version first, so it took a tool of one's own.

**Cause.** The leader of the roots' shard put `DISCARD_UNTIL` in its log under any version.

**Fix.** It refuses the command until the shard has switched. Every kind of `RootCommand` must now name its first version.

**Tests.** `RootProtectionTest.aDiscardThatTheEarlierReleaseCannotReadIsRefusedUntilTheSwitch`, which failed without the fix.

**Cost.** A `discard` in the moment between the directory's switch and the shard's is told to try again.
