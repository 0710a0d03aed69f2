# Callbacks that block the client's loop

**Decision.** Callbacks stay on the loop, but run only at one point of the turn, where no other work is half done. A watchdog gives the loop to a new thread if they
get stuck there. The steps are in `CallbackQueue`.

## The problem

Futures were completed in the middle of reading a frame, and deadlines are the loop's timers. One `join()` in a callback left every thread's calls waiting (still so after 20 s, with a
deadline of 1 s), and let the lease run out. A listener that only counted did the same, if it was made in a static initialiser that then used the client.

## Options

| option | |
|---|---|
| Time each call out from outside: a timed park, and a timer thread for futures | Calls end, but all fail, the lease still runs out, and only the loop knows whether one was refused or is unknown |
| Complete futures on a second thread | Two more wake-ups in each round trip, and staying on one thread is why futures cost two thirds of what [blocking calls](blocking-calls.md) do. That thread can be blocked just the same |
| Let another thread into the protocol while the loop is stuck inside it | It would find a frame half read |
| **Queue the completions, and hand the loop over** | Chosen. A callback costs a slot in a list and one compare-and-set. The future is its own entry, so nothing is allocated |

Only the last was built. Netty's `ManualIoEventLoop` cannot change its thread, and its methods are final, so `MovableIoLoop` takes its place, for nodes too.

## What the details are for

- **The price is that callbacks may overlap.** Programs could rely on there being one thread. A thread that only lacks a core looks like one that computes, so those get 0.4 s and not 0.1,
  the watchdog counts its own looks so that a pause of the process is not held against anybody, and the first hand-over leaves the other callbacks in order.
- **One hand-over for each callback is too slow** when 300 block at once: 30 s. Hence the spare threads, after the second.
- **The patience is for a turn's callbacks together.** 2,000 that sleep for 20 ms would each pass a test of their own.
- **A listener has a queue**, or one that blocks would take a thread for each call. It is never run on a caller's thread, where nothing could end the call.
- **A future is settled before it is completed.** A caller that sees the loop stopped fails its own call, and would otherwise have said "not done" of one whose success was still in the queue.
  The first version lost a cancel that raced with "unknown"; `EndingCallsTest` caught it on its second run.

## A closed client

Every client stayed on the heap, at 384 KiB each. The automatic scope's owner was registered with a static `Cleaner`, whose action led through the engine and its listener for expiry back to that owner.
Cutting that one edge would have left the Cleaner's thread, and a client for each handle that the application kept. The loop now polls a reference queue of its own.
`completeOnTimeout` and `delayedExecutor` went too: their thread is the application's to block, it never ends, and the executor ran the rejoin on the common pool.

That freed the memory, but not the class loader. A heap dump showed two more roots, both Netty's: a thread-local on the thread that had called `connect`, and a
listener that its allocator adds to the flight recorder. `NettyTraces` deals with both. A third is the JDK's: it caches the last record class whose `equals` was linked,
softly in Java 25 and firmly in 17, until another takes its place. An application's own records do the same.

## For a client with several loops

Give each its own queue. The rule to keep is that protocol code reaches the application only through `LoopThread.callBack`, and that what is chained to a future posts to the loop like any caller.
`BlockedLoopTest` and `SomebodyElsesJvmTest` use only the public API. Tests that used a callback to stop the loop at a chosen moment now use `HeldLoop`, which needs a way into each loop. The simulator's clients have no thread to hand over, so their futures complete at once.

## Checked independently

One client ran transfers in asynchronous transactions, counters, cancelled receives, automatic handles and migrations against three node processes, with cycles, and was stopped for 0.7 s about every 4 s.
Its callbacks and bodies blocked at random. Hand-overs are rare by design, so a second run of 40 s used a watchdog that was changed to strike at once, every 20 µs.
That made 2,904 hand-overs among 316,511 operations. None hung or failed, every balance and count was exact, and each message came once. The harness was not kept.

## Left

- The few lines that `client.internal` logs go straight to the logger, so an appender that blocks can hold the loop there.
- A transaction whose own body blocks ends only when that returns.
