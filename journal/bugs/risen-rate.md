# risen-rate: a program whose rate rises as the network slows is held to its old rate

**Status.** Fixed.

**Found by** the simulator, while [tester-overload-2](tester-overload-2.md) was mended. It was there before.

**How it showed.** Frames came to take up to 30 ms, and then up to 120, and at that moment a program went from 3,375 calls a second to 6,750. In six seeds of six, over 40% of its calls were refused for as long as that lasted.
The cluster does them all, if the rate was that high from the start.

Two more come of the same rule. Where 24 programs asked four nodes for nine tenths of the most that they can do, and then for twice as much, some calls were still refused 5 s after that had ended, in two seeds of three.
And a flood of writes alone, on disks that have become slow, gets [much less done for one to three seconds](write-only-overload.md).

**Cause.** Once refusals have begun, the window has room for the least round trip there has been, or for a quarter over the rate from before the queue. If that is too little for what is asked, refusals go on, and each renews the overload.

**Fix.** [Shards grant credit](../credit.md). A shard sets the window of all its programs together, so it can try a larger one and see whether more gets done.

**While it was open,** this said of a fix: None. A program would have to try a larger window, and keep it if its round trip did not grow. But to one of many programs that overload a shard, their queue looks just like a slow network: its own window makes little difference to either.
All would then widen together. That [was tried](../overload.md#what-was-tried) with the least round trip, and little was refused.
A node would have to say in its replies how long requests wait there, which changes the wire's format.

**Tests.** `SlowClusterTest.andIfTheRateDoublesJustThen` failed, and now passes.

**Cost.** See [credit](../credit.md#what-it-costs).
