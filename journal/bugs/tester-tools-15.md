# tester-tools-15: two directories used up every program id between them

**Status.** Fixed.

**Found by** a tester, on real processes. The fix of [recovery-5](recovery-5.md) caused it.

**How it showed.** The directory was forced on while its majority was only cut off. Programs used shards on both sides, and each round of their
expiries took two million ids. When none is left, no program can ever join.

**Cause.** Each directory jumps a million past any id that a shard knows and it does not. That was meant for a lost past, which ends, but a rival that
is running jumps in its turn.

**Fix.** The directory of the earlier epoch waits before each jump after its first: a second, and four times as long each time. The later one never
waits, so it serves at once when the cut heals. A day's cut takes about 20 million ids under one coordinator. A new coordinator begins again at a
second.

**Tests.** `ForcedApartTest.aDirectoryThatKeepsBeingOvertakenDoesNotUseUpTheIds` fails without the fix.

**Cost.** While it waits, the overtaken directory's programs can't use shards that its rival's have used.
