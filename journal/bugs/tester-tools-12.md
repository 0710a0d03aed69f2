# tester-tools-12: `recover --gone` gave up a left-out copy, and said that nothing could be lost

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** The only node with writes that an earlier forced recovery had left out was stopped, and called gone. The command did not mention
that shard, and forgot the node. Cycles then freed what only those writes led to.

**Cause.** The plan had steps only for groups that counted on the node.

**Fix.** It has one for each such copy too, which says what is given up and needs `--accept-loss`.

**Tests.** `LeftOutCopiesTest.thePlanToRemoveItsNodeSaysWhatThatGivesUp` fails without the fix.

**Cost.** Protocol: one more kind of step in a plan.
