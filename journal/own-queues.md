# Queueing inside the program

**Decision.** A transaction that loses a conflict queues in its own loop, for the fields that it used at the shard which turned it down. Only the head of that queue goes on to [claim](contention.md) at the shards.
The shard that it lost at becomes the home of the loop's commits that write there (X9).

**The problem.** Each caller of a hot counter wasted four attempts, and then asked the shard for its turn again and again, each time by a logged write. So the work for one commit grew with the callers.
And the home was the first object written, so a counter that came second in the body was locked for two rounds and a delivery.

## Options

These are calls done / refused in the simulator, which charges nothing for work, with one seed each. `06623cf9` has them all behind a property.
The counter's callers first write an object on another shard, and run for 3 s. The others have up to 5 ms each way.

| | before | hot home alone | own queues alone | **both** | both, queueing for all its objects | both, claiming whenever a claim is met |
|---|---|---|---|---|---|---|
| a counter, 1 caller | 266 | 266 | 266 | 266 | 266 | 266 |
| 16 callers | 252 | 265 | 288 | **367** | 367 | 367 |
| 256 callers | 340 / 3,999 | 355 / 5,651 | 450 / 153 | **547 / 84** | 547 / 84 | 547 / 84 |
| their attempts | 17,659 | 24,366 | 1,054 | 1,203 | 1,203 | 1,203 |
| 16 programs of one caller | 247 | 260 | 244 | 260 | 260 | 259 |
| 64 callers, each on 3 of 200 objects | 3,412 | 3,476 | 3,942 | **4,097** | 2,891 | 4,107 |
| the same in 4 programs | 3,507 | 3,432 | 3,744 | 3,718 | 3,599 | 3,101 |
| 32 a second on 2 of 4 | 762 / 165 | 739 / 188 | 927 | **927** | 927 | 927 |

The last two columns lose to convoys. A conflict doesn't say which guard failed, but the shard that refused is a good enough guess, and costs no byte.

Two more rules were kept, each tried by itself:

- **Claim at the first conflict, if the loop has lately stood three turns back for that object.** With 16 programs on a counter, attempts fell from 1,280 to 601, and the other scenes lost nothing.
- **Claim once three attempts' time has gone.** The waits in the two queues added up. In the scene of four programs the longest call fell from 1,061 ms to 678, for 4% fewer calls.

On four real nodes, on four crowded cores, 256 callers did 0.87 and 1.00 of the best number of callers' rate, in two runs.

**Not built then.** A shard could wake the next claimant, as it does a watch. But in this scene many programs already got over nine tenths of one caller's rate. [It was tried later](handing-over.md).

## Wrong guesses

- **That this would end [standing-queue](bugs/standing-queue.md).** It about halves the median wait there. But three programs that each want four accounts seldom have a queue of their own.
- **That the quicker of the last two commits is a safe guess at the next.** One that has only queued needs such a guess, to stop before its deadline. But two commits can meet the same pause, and then every later contender was refused,
  so that none ever corrected it. It was found by reading. `HotObjectTest` shows it, and the guess is now at most an eighth of the time left.
- That no first conflict needs a pause. One that no shard has named, such as an ended lease, still takes it.
