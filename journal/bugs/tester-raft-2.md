# tester-raft-2: a power cut stopped a shard until an operator spoke, though no disk was lost

**Status.** Fixed.

**Found by** a tester. The fix of [consensus-1](consensus-1.md) caused it.

**How it showed.** A new node, whose disk hung, was named the learner of a shard with two voters. After a power cut the shard waited for ever, since that node had "no whole copy".

**Cause.** The mark that tells a new member from a lost disk was written when the member joined, which is after it is named. It also held only the latest identity,
and counted only once the entry that names it was known to be committed.

**Fix.** A copy that is not whole is marked on the disk before its identity can be named: before it answers a leader, grants a vote in a recovery, or wins one. It keeps its latest
16 marks, since an entry that names a later identity may never be committed. An entry that adds a node need not be known to be committed: if it was not, the node was never a member.

**Tests.** Three cases of `NewMemberTest`, which fail without the fix. The tester's script exited with 1 before, and with 0 in one run after. `DrainedTooSoonTest` had relied on
its cuts winning a race with a copy. It now cuts before it drains, with no relay, and its checks are as they were.

**Cost.** An empty node is named one sync later, and not at all while it can't write. A group's state record and a recovery's report hold a list in place of one number.
