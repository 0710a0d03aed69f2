# The heap's boundary, undoing, and a model to fuzz against

**Decision.** The heap checks every access against the object's own header, and no address leaves its package (H3). A failed
request is undone from what each change found, not from what its caller assumed (H4). A message in a channel has a type of the
runtime's until it is taken. Whole sequences of hostile requests are fuzzed against a plain model of a shard.

## The problem

At 1c855ed one request ended every node that ran it, and again at each restart, since it was in the log:

1. `ALLOCATE` an object that names the request's second one. That is made at once, blank.
2. `FILL` the blank by its real reference, which is easy to guess, and `SET_LONG` its fields. The undo log takes offsets and old values.
3. `ALLOCATE` the second object. `FILL` checked that its target was blank. `ALLOCATE` did not, since how could it not be?
4. Fail. Undoing the second fill made the object a blank, which it had not been. The offsets were then written into the one
   72-byte block that all blanks share: the sender's bytes, up to 2 MB past its end.

The missing check was one line. The class was wider. `Memory` said "nothing here checks bounds", and trusted every caller, and
its callers' undo log trusted in turn that a filled object had been blank.

Separately, a channel's references could be read like any object's, and a queued message was an ordinary object. A program that
migrated one left a forwarder in the queue, and the take that met it lost the message.

## Checking

| option | |
|---|---|
| check a byte offset against the cell's size | Not tried. A large object's size is not in the table that gives its address, and it would still let a long be written over a header or a reference |
| a `MemorySegment` for each page | Not tried. It stops a crash, but not a write to the next object |
| **check a field's number against the header** | The header is in the cache already. It is sound if every image is checked as it comes in and nothing else can change a shape, so those are checked too |

A trace was the one reader that kept addresses, for a batch of objects that it had fetched together. One shard of a million
objects with three references each, in nanoseconds of CPU; each figure is the median over 6 to 10 processes of each one's best
round. The machine was crowded, so each row has its own control, and differences of a tenth are within the noise.

| marking, for each object | with checks | without |
|---|---|---|
| look each object up again, and copy its references out | 39 | 26 |
| `ScanBatch` keeps the addresses, with a counter that changes when any object moves | 33 | 26 |
| **the same, with one unsigned compare, and reading the header as part of the fetch** | 27 | 25 |

| a request that reads two objects, allocates three and writes two fields | with checks | without |
|---|---|---|
| the undo log copies every image that it replaces | 990 | 700 |
| **it looks, and does not copy a blank's** | 770 | 815 |

We had guessed that a second look-up of something in the cache would be free. It was half again the cost of marking.

## When a check fails

Stopping the node is right for a broken invariant that one member meets, but a request in the log is met by all, at every
replay. So the interpreter catches the heap's refusal, rolls back, logs it, and answers `BAD_ARGUMENT` with "internal error". That
is safe because the refusal comes before any change, and depends only on replicated state.

We decided against catching every exception there. Some code runs only on the leader, such as the client roots and the traces.
An exception from that would fail the request on the leader and let it run on the followers, and a wrong answer is worse than a
stopped node. So a bug of another kind in the interpreter can still stop a shard. The fuzzer is the defence against that.

## Channels

Hiding a channel's references is not enough, because references can be guessed. The options were to copy a message into its cell,
which the largest message would not fit; a "queued" bit in the slot, which every operation would have had to learn of; or to
change the message's type while it waits. Operations already refused to write or move the runtime's types, so we chose that. The
cell keeps the real type, which costs 8 bytes. `SEND` now takes only an object of its own request, as the client always sent, so
that nobody can shut away an object that others hold.

## Why nothing had found them

- **The simulator and torture** use the real client, which never guesses a reference, and their loads never read a channel as an object. They
  varied the faults, and never the programs' manners.
- **The frame fuzzer** did forge references, but only from those that it had seen in replies, or with one bit flipped. Its
  requests had at most four operations, and the crash takes four, in order, on a reference that does not exist yet, and then a failure.
- **The test of random bytes** had three operations at most, and a fixed list of references.
- **Neither knew the right answer.** They checked that nodes lived and members agreed. All members fill an object twice in the
  same way, and lose the same message. A short write past a native block seldom crashes anything.

## The fuzzer

`ShardModel` runs each request on a copy of its whole state, so it has no undoing to get wrong. It gives out references as the
shard does, and the generator uses it to guess them. Most operands are right, since a request stops at its first mistake, and
each seed has its own favourite operations.

80,000 seeds passed, with 33 million requests, a third of which succeeded, among 710,000 restored checkpoints and 400,000
failovers. It found nothing more in the shard. Its one failure was its own: as coordinator, it gave a new leader the verdict
about the last one's marks, and a live object was freed. A leader now checks that it has mark bits of its own before it sweeps.

Eleven bugs were planted, one at a time, under the 400 seeds of the ordinary test:

| bug | first seed to fail |
|---|---|
| an object can be filled twice | 3 |
| a message is not sealed; a channel's parts can be read; its references can be read | 3; 3; 8 |
| the interpreter allows one field too many | 0, as an "internal error", with nothing read or written |
| a change of type, a fill, or a redeemed ticket is not undone | 3; 2; 4 |
| a checkpoint misses writes to fields | 0 |
| garbage can be swept while it migrates | 2 |
| no barrier on fields | **not caught**. Its heaps are small enough to mark in a slice or two. That is the simulator's job |

It has one shard and one program, and heaps of at most 64 KB, so it does not reach the limits on sizes, or a forced recovery.
