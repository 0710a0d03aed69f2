# commit-hangs-behind-late-sends: transactions behind late sends never ended

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program was paused while its sends waited at a full channel, with transactions behind them. Up to half of those had not ended 10 s after their deadline, though the client had been closed.

**Cause.** The sender took all its late sends from the backlog, and then failed them in turn. After the first it looked idle, and left the table, so it never heard of the others, and never started the commit. The program's end looked for waiting commits only in the table's senders.

**Fix.** A sender is idle only when none of its sends is unfinished. The table also keeps every waiting commit itself, and fails them all when the program ends. One that sends on several shards had relied on a timer for that, which a loop that has stopped never runs.

**Tests.** `HeldUpCommitsTest`.

**Cost.** None.
