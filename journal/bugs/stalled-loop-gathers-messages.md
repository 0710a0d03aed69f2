# stalled-loop-gathers-messages: what waited for a stalled loop had no bound

**Status.** Fixed.

**Found by** an independent check, which noted that the queues between a node's loops were outside its budget, and then by reading.

**How it showed.** Only in a test. A loop that did not run was left a message for every map, redirect, heartbeat, lost connection and command of the collector. The main loop was left one for every tick, and an exception for every malformed frame.

**Cause.** Only frames were bounded, at 44 MiB for each loop. The Java heap was sized for those, but not for the loops that a node runs only because its disk has their logs.

**Fix.** Once a loop has 256 unread messages, its sender keeps only the latest news on each subject (`LoopMail`). To drop them was weighed, but a member must have the witnesses' news before the order that lets it go on (F6). The launcher sizes the heap for every log. Frames stay outside the shares of the budget, since one stalled loop would fill a small node's whole share and starve the others.

**Tests.** Three in `FrameExchangeTest`, and `CrowdedRestartTest.aLoopThatRunsOnlyForItsLogHasRoomForItsQueues`.

**Cost.** One small object for each message.
