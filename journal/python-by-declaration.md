# Python's values and calls

**Decision.** Python converts a value by the type that the heap declares for its place, in both directions, with one plan for each record and dataclass. An instance that was read
remembers the components that its class lacks. A receive is the Java client's own, which waits while Python decodes. No call holds a lock, or reads for another.

## The problem

[The first design](classless-values.md) read by declaration, and wrote by what a value was. It decoded a message after the gateway had counted it as received, and had each waiting caller read
the others' answers. Checks of 0.2.0 found some twenty bugs in those three choices, six of which lost data.

## Values

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows the type | Python, from the declarations that it already had. Plain JSON goes as it is, and the gateway checks it | Tagging each value for the gateway. That needs no extra trip for `set` or `find`, but is a second dialect, and would not have named a key's parts or chosen a class's fields |
| A dict with no `@type`, where several records may be | Converted if all of them agree on the result, and otherwise refused | The first record's types: a `Decimal` would be text in another's `String` |
| Where an instance's other components are | In a table, by its identity, as in Java. A class with slots may allow no weak reference, so those are swept by their counts of references | In its `__dict__`. Copies would keep them, but `vars` and `pickle` would meet them, and slots leave no room. A subclass, which no dataclass equals |
| What those do to the value that is replaced | Put back under their key, nothing. Elsewhere they never replace other data. [The rule](records-that-were-read.md#python) has the details | Writing them as if they were given, which was the first attempt, and [undid other programs' writes](bugs/python-put-undoes-newer-write.md) |

## Messages

The gateway passes the client's `receive` a decoding function that sends the message to Python, and waits for a verdict. So leases, setting aside, the order of a message that goes back, and
acknowledgements that are sent until they are answered are all Java's, and Python's own imitation of them is gone. The verdict is a notification, and the gateway reads nothing more until the receive has
ended, so a commit or a close can't overtake it.

Acknowledging with the next call was rejected, since a consumer may make none for an hour. Catching an interrupt after the verdict, and keeping the message for the next receive, loses it if the program exits.
So the verdict is written [where Python runs no handler](bugs/python-interrupt-loses-message.md). That rests on where CPython looks for signals, and the test raises at those points.

## Calls

A signal's handler, or a finalizer, can run between any two steps of a call, and make a call of its own.

- **Reading.** To let the inner call read on needs every step of the outer one to be atomic, from the read to the splitting of lines. A thread of the package's own is simple, and costs a wake-up.
- **Writing.** A re-entrant lock lets a handler's request into the middle of a half-written one. It also stops other threads for as long as the handler runs, which may be waiting for them. A second thread would cost a second wake-up.
  So a request goes in parts that a pipe takes atomically, and the gateway joins them. That deleted both locks, and the queue of closings.

## Cost

These are rough figures, from three cores of a busy machine that also ran the three nodes. The two packages ran in turn, three times, and each cell is the range of the three medians, in µs. A large record has 50 nested ones.

| | 0.2.0 | Now |
|---|---|---|
| Small `get` | 540 to 1,071 | 575 to 804 |
| Large `get` | 492 to 1,034 | 698 to 783 |
| Small `put` | 3,569 to 6,859 | 5,351 to 5,889 |
| Large `put` | 5,812 to 6,590 | 4,546 to 4,936 |
| Small `get`, with a class that lacks components | 611 to 814 | 552 to 1,035 |
| Small `put` of that | 4,717 to 5,803 | 4,731 to 5,424 |
| `scope.receive`, as a mean | 4,565 to 6,164 | 2,963 to 4,310 |

The noise hides the reader's wake-up, which should show on a quiet machine. A receive is quicker, since it no longer waits for its acknowledgement.

Three more alternating runs, on 32 cores of their own, settled nothing either, since their host kept those cores waiting for up to 97 s in a run. A small `get` took 439, 1,677 and 10,298 µs in 0.2.0,
and 2,549, 1,046 and 3,460 now. `python/bench/run` is still to be run on a quiet machine.
