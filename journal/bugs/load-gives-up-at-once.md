# load-gives-up-at-once: a map's `load` failed of an overload that it had made itself

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With three clusters on four cores, two programs that did nothing but `load` a map got a `PartlyDoneException`, since their own loops were overloaded. Nothing was lost.
A program with a third of a core, beside nodes that had cores of their own, did not show it in two tries. Nor did 0.1.0's.

**Cause.** From reading the code: a chunk that is refused is tried again in halves. An overload refuses at once, so ten halvings took no time, and the last refusal ended the load.

**Fix.** After an `OverloadedException` a lane rests for 200 ms before its halves, in which its queue drains.

**Tests.** `LoadInAnOutageTest.aLoadOutlastsABriefOverload` fails without the fix.

**Cost.** In an overload that lasts, a load gives up after about two seconds.
