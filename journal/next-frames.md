# The frames of the new data path

**Decision.** A transaction's commit becomes one flat record of guards and effects, on references that the program has leased by the word.
Every reply carries the milestone and the credit, and there is one kind of read. **This is the design as it was on paper.** [two-passes.md](two-passes.md), [blank-pools.md](blank-pools.md) and [unchecked-reads.md](unchecked-reads.md) say where what was built differs.
It fixes the bytes, so that the node and the client can be written side by side. [wire/README.md](../wire/README.md) has the frames that are spoken today.

**The problem.** We do 0.6 times the replans of [Valkey](true-comparison.md). A saturated node spends 32 µs on one, where a bare program with the same sockets, syncs,
copies and collector spends 4 to 6. Each member interprets a request one operation at a time: it binds names, keeps undo records and builds a reply, so a new
object is copied about 36 times. Throwaway changes to that path gave twice the rate at most, so the frames have to change.

The notation is that of the wire protocol. An `image` and a `path` are what they are today.

## Headers

```
from a program:  type:u8 group:u16 program:i32 key:i64 loop:u8 past:i32 index:i64 backup:i32
to a program:    type:u8 group:u16 loop:u8 term:i64 past:i32 index:i64 backup:i32 credit:i32 limit:u8
```

| field | |
|---|---|
| `loop` | A program has several loops behind one id and one lease. A session, with its frame numbers (R5) and its lent objects (L2), belongs to a program, a loop and a shard. The fence takes them all. |
| `past`, `index` | The milestone (F7), both ways. The `COMMITTED` frame goes. |
| `term` | A new term voids every copy of a frame that is in flight, so the program sends those again at once. It also serves a read's term check. |
| `backup` | The highest backup that the sender has heard of. It is 0 until backups run online. Frames between nodes get it too, beside the cluster's id. |
| `credit`, `limit` | How much this session may have unanswered, and what is short, if anything is: the loop, the disk, a follower, the collector or a link. |

**Credit is a window and not a running total,** so a lost or repeated reply does no harm: the reply to the highest frame number wins. Its unit is a byte. A frame costs its length and
64 for each request, and a read costs the session's mean reply besides. A session may always have one frame in flight. Credit is spent before a frame is numbered.
A transaction is admitted at its first read, and its commit then goes ahead of new reads. Decisions, aborts, releases, renewals and marks cost nothing, and the shard knows them by their kind.
A node that drops a numbered frame says `DROPPED number:i64`. Nothing else is sent again, but for a new term, a new route or a slow timer.

## Leasing references

```
request:  LEASE_REFS  class:u8 most:i32
result:   count:u16 (word:i32 generation:i32 mask:i64)...
```

A **word** is 64 slots, and the mask says which of them are granted. They share a generation, as the free slots of a word do already (H6), so 16 bytes grant up to 64 references.
It is a request like any other, and rides in a frame of commits when a pool is half empty. Only a program's first use of a shard waits for one.

A **class** is a size of cell, up to 512 bytes. All of a word's slots have one class, so a cell can be found by arithmetic, and a sweep counts the bytes that it frees from the
bitmap alone. Class 0 has no cell, and goes through the table of slots. It is for large objects, for those that have grown, and for converted data, whose ids can't change.
A heap that keeps the table for everything can ignore the class, so both heaps can be built behind these frames, and timed.

A leased reference is a blank (X1):

- It is coloured when it is leased, and its cell counts against the shard's limit from then. To fill it is no allocation.
- Only collection ends it. A fence does not take it back, since a delivery may be on its way.
- It is lent (L2). Root updates and reports name a pool as `word:i32 generation:i32 held:i64 sent:i64`, and a bit of `held` holds that reference alone.
  A reference that goes to another shard, in an image or as a put, is in `sent` before it leaves `held`.
- It is sent in one plan only. A commit that is known to have been refused in one write could give its references back, which is a quarter of them at Zipf 0.99. Try that afterwards, under the simulator.
- A shard's unfilled leases are bounded by a sixteenth of its limit. Past that it grants only what one commit needs.

**The client still binds names, and the shard never does.** I first had `tx.declare` take the reference, so that each image would be final when it was written. That can't be: the size of an object
with a string in it, and the shard of one with no place, are not known until the body ends. So the client writes images with names in them, notes where, and stores the references at the commit.

## A commit

A `WRITE` frame keeps its numbers, and goes into the log as it came. Each request in it begins with its length and kind.

```
request:  length:i32 kind:u8 flags:u8  body           the one flag is IGNORE_CLAIMS

COMMIT    changes
PREPARE   transaction:i64 home:u16 patienceMs:u16 changes
DECIDE    transaction:i64 participant:u16[] changes
ABORT     transaction:i64
BATCH     op...                                       today's operations, with results, for plain calls and batches
LEASE_REFS

changes:  objects:i32 object...  roots:i32 root...  put...       the puts run to the end
object:   target:i64 guards:i32 edits:i32 guard... edit...       in ascending order of target
root:     name:string expects:bool expected:i64 sets:bool ref    in ascending order of name
put:      ref image                                              in ascending order of reference
```

| guard | holds if | edit | |
|---|---|---|---|
| `REF`, `LONG`, `BYTES` `field value` | the field has that value | `SET_REF`, `SET_LONG`, `SET_BYTES` `field value` | |
| `IMAGE image` | the whole object does | `SET_IMAGE image` | it must be the only edit |
| `TYPE type:u16` | | `ADD field delta:i64 least:i64 most:i64` | it reads nothing |
| `ENTRY key ref` | a table has that value, or none | `SET_ENTRY key capacity:u8 ref` | |
| `ENTRY_FITS key header:i64` | as `EXPECT_ENTRY_FITS` | `SEND message:i64` | the message is a put of this request, on this shard |
| | | `ACKNOWLEDGE cell:i64 attempt:i32` | |

A collection that was opened by name checks its attachment with a `LONG` guard, so that needs nothing new.

Every member runs a commit in two passes, once it is committed. The first reads only, and the second can't fail, so nothing is ever undone.

1. **Check** the program's guards, and those that the shard derives: each target is here, unlocked and of the right shape; each put on this shard is still a blank, and fits its cell;
   each local reference that is stored names an object or a blank; and there is room in the heap, the outbox, each table and each channel, for all the effects together.
2. **Apply** the puts, and then the edits and roots, through the barrier.

**The ascending orders are what make the first pass enough.** Two puts of one blank would each pass a check that is made before either, and so would two sends to a channel with room for one.
In order, a repeat shows in one comparison, and all that touches an object is in one place. Within an object, edits are in ascending order of field or key for the same reason, sends aside.
No edit may name a put of its own request, since the client can fold it into the image.

**A put for another shard is a post.** A reference begins with its shard, so the order also groups puts by destination, and the home copies each run to its outbox as it is.

```
DELIVER:      from:u16 first:i64 decisions:(transaction:i64 commits:bool)[]  put...
DELIVER_ACK:  to:u16 through:i64
```

The outbox is a queue of bytes for each destination, and an acknowledgement is a place in it. Its references are pins, as now (X3). A put that is not a blank any more, or does not fit its cell, is passed over:
the first is a repeat, and the second harms only the program that lied. A put of class 0 can't be posted, since it has no room reserved, and is written in a first round. Puts wait briefly for an entry to ride in, and decisions go at once.

**A prepare** makes the first pass, and applies its puts, which nobody can reach. It stores its edits, reserves their room, and pins the references in them until the decision. Its locks follow from its changes: shared for an
object that has only guards, an escrow for one that has only adds, and otherwise exclusive. So there are no before-images, which would undo other transactions' adds. Every add, in any kind of request, counts the pending ones and keeps their bounds.

```
REPLY:  number:i64 outcomes:u8[]  (request:i32 length:i32 results)...
```

A commit that wins or meets a conflict is answered by its one byte. Only requests with more to say are in the list. `OUT_OF_BOUNDS` is a new outcome, for an add that fails whichever pending adds commit.

## A read

```
READ:    number:i64 resolved:i64 confirm:bool paths:path[]  (kind:u8 body)...
  FOLLOW   target:i64 flags:u8 path:u16                      an index into the frame's paths
  ENTRY    target:i64 key:bytes flags:u8 path:u16
  BATCH    length:i32 op...
found:   presence:u8 [ref] [image found...]
```

- `READ`, `PROVISIONAL_READ` and `IMMUTABLE_READ` become one frame. With `confirm` the leader confirms its term first. Otherwise it answers at once, and adds its quorum peers for a term check.
  An image's header says whether it is immutable, so the program knows what needs confirming. An outcome other than `OK` from an unconfirmed read is only a hint.
- A transaction that goes on to write makes no term check, since its commit validates what it read. Until then its references may name freed objects. One leaves the attempt, or is stored, only if a guard covers
  the field that it came from, or the term has been confirmed. `FREED` dooms the attempt, and the retry checks the term.
- Paths are in each frame, and not registered, so that a frame still means the same on any connection and to any leader.
- A reference is left out if the parent's image was shown, since it is in there.

## Several loops and one report

Each loop takes its own instant for G2, and that alone is unsound. Loop A reports. A thread then reads, through A, a field of an object that only a scope of loop B holds, and closes that scope. B reports.
Neither has marked the object or what was read from it, and no edge was cut.

So from its own instant, a loop marks every reference that it is handed from another loop. It stops at a message that is put in its mailbox once all loops have had their instants, and so comes after every call that was
made before them. `REPORTED` waits for those marks too. For local collection, a reference that crosses loops counts as sent.

## What a replan comes to

Counted for objects of 72 bytes, on four nodes, where 3.0 of a plan's six objects are away from the order's shard.

| | bytes |
|---|--:|
| the commit: 14 of lengths, 102 for the order with its image as the guard, and six puts of 80 | 596 |
| its deliveries | 242 |
| in each of three logs, before zeros are packed | 838 |
| its reply | 1 |

At twice Valkey's rate, about 380,000 a second, that is 0.96 GB/s for the four nodes' one disk, before packing and checkpoints. The disk has taken 1.2 to 1.6. **So the log must be written once,** and stay packed.
Writing remote objects first would save the 242 bytes, and cost a round. These frames allow both, since a first round is a `COMMIT` with only puts.

## Options that were set aside

| | why |
|---|---|
| The leader checks guards before it logs, and drops the losers | It saves a quarter of the log at Zipf 0.99, but the leader then holds state that it may have to take back, and a refusal is no longer a recorded reply (R5). |
| One list of guards and one of effects, as the two passes would suggest | Each target is then looked up twice, and the derived guards need a scratch table to add up effects on one object. |
| Offsets in place of fields | A program may lie, and members lay out their pages differently. |
| Credit as a running total, as in QUIC | Frames vanish on live connections and between terms, so the two sides' totals would drift apart. |
| A session for each program, shared by its loops | The loops would contend for its numbers, and one that was held up would stall the others' writes. |

## An order to build it in

1. The codecs in `wire`, with their golden bytes. Both sides start from these.
2. Side by side: the two passes, leases and the outbox in the shard; the commit's encoder and the pools in the client; the new header and credit; and the log. Today's `RESERVE`, `FILL`, `POST`, `PREPARE` and `COMMIT` operations then go.
3. The heap's runs and the sweep by bitmap, which must abandon a local trace that is under way (L6). Then several loops, in the node and in the client.

The simulator needs a planted bug for each of these: a fence that takes a lease back; a fill that counts as an allocation; a pool's `sent` that is left out; two puts of one blank; room checked effect by effect;
a prepare that pins nothing; an add that ignores an escrow's bounds; an unconfirmed reference that escapes; a report without the barrier between loops; and credit spent after a frame is numbered.
