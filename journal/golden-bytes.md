# Pinning the formats

**Decision.** Every code is explicit, and every format is written down apart from the code that makes it, in
[golden/](../golden/README.md): scripts of literal bytes that speak to real nodes, the bytes of every record, and a data
directory of each disk version. Nothing there depends on timing.

**The problem.** An enum went into a frame or a file as its position. At `1c855ed`, swapping `SET_LONG` and `ADD` in `Op`
would have replayed every old set as an add, and all 747 tests of the client, core and simulator passed.

**Why the tests missed it.** Each of them runs one build against itself. The simulator and torture restart nodes all the
time, but on files that the same build has just written, so a writer and a reader that change together are right by every
check that we had. Even the tests that make frames by hand wrote `code(Op.ADD)`, not `24`. The only guard was a comment that
enums grow at the end. Raising a version was left to memory too.

| option | |
|---|---|
| Capture a seeded run's frames and files, and compare them whole | Not built. Any change of a timer or of a random draw changes them, so people would learn to regenerate them unread. |
| A hand-written test for each encoder | Kept for the hello, tickets and typed declarations. For the rest, a new message would be unpinned until someone remembered it, and the tests would call the very classes that were being rearranged. |
| A schema compiler, such as SBE or Protocol Buffers | Not tried. It would have changed every byte, and does not pin what an operation means. |
| **Find every record and coded enum, and write each with made-up values** | Chosen. A new one is pinned without anyone's help. It can't see what has no record, or meaning. |
| **Scripts with literal codes, and variables for what may differ** | Chosen, for meaning. Each frame is resent until its answer comes, so a script never says when. The frames between nodes fitted their layouts under all 12 seeds that we tried. |
| **A data directory of each version** | Chosen. The script never resolves a reply, so sending its writes again returns what the *replay* computed. Every operation is used once before the last checkpoint, and once after. |

`tools/golden` takes in a rename by itself, and refuses changed bytes unless it is told that they were meant. It never
rewrites a data directory. Version 2's was written by the code at `1c855ed`, and version 1's by the parent of `51caa91`; each opened
and answered there, and both are now refused by name.

**Does it catch anything?** We made 28 changes, one at a time, each to the writer and the reader together.

| change | made | caught |
|---|---|---|
| Two codes of an enum swapped, in each of the 17 enums. `SET_LONG` and `ADD` fail four tests | 22 | 22 |
| Two fields of a message swapped | 2 | 2 |
| Two fields of a log record swapped; two sections of a checkpoint swapped | 2 | 2 |
| `ADD` subtracts | 1 | 1 |
| A checkpoint's count of entries swapped with its clock | 1 | **0** |

The last is the limit of the method: a number in a checkpoint that is not in a record, and that no answer shows. The
samples also hold no cycle or migration in mid-flight, and no outage. Ten of the 22 swaps were caught by `codes.txt` alone.

Its first real catch came within minutes. Sealing queued messages changed no frame's layout, but a `SEND` that the script
had always made was now refused, and the sample's channel read differently. Both were meant, and the disk's version had been raised.

## One class for each message

A call site used to read raw fields in the order that another had written them. Now a record does both. The messages that
every request meets are reusable flyweights instead, since a record would be an allocation for each frame unless the compiler
happened to remove it. Marks between shards are built in place for the same reason. A root update and a program's marks
are records, and so copy their lists once more than before; they are sent on a timer and once a cycle.

That no byte changed was shown by the simulator, whose hash of a run covers every frame: 100 seeds gave the same hashes before
and after. At first they did not. The simulator drew each type's delay by its position in the enum, which we had just
regrouped. It now goes by the code.
