# Transactions

**Decision.** A transaction is validated by value, and commits at one shard, its home. Other shards' new objects go through the home's outbox, so
a replan is one write. Anything else takes two rounds, in which participants write in place behind wait-die locks.
[docs/internals/transactions.md](../docs/internals/transactions.md) has the rules.

## The problem

Between 8 real machines with a round trip of 2.5 ms, a nearly idle replan took 21 ms, or eight round trips. Two of its rounds were writes, one after the other:
the other shards' objects, and then the order. A program that sent only a replan's packets showed what each change was worth, in round trips:
6.7 as it was, 5.8 with immutable objects read unconfirmed, and 4.0 with one write as well.
And nothing was atomic across shards, though links are two-way.

## Where the first design was changed

These were settled by argument, before anything was measured.

**The outbox is a queue of bytes, not a pinned object.** The design made an object at the home for each transaction, and unpinned it through the barrier. That is
one more allocation in six, all of it garbage at once, and an acknowledgement to track for each transaction. A queue for each destination is acknowledged by a position.
Its references are roots at TRACE, as a migration's are. So only those that leave between BARRIER_ON and TRACE need the barrier, and for the rest of a mark deliveries cost the collector nothing.

**A prepare writes in place and keeps before-images.** The design saved what it *would* store. Then the commit would have to run operations that must not
fail, and room would have to be claimed apart. Writing in place uses the ordinary operations, so every check has been made by the time of the vote. Nobody can read behind an
exclusive lock anyway. The price is a copy of each object that is written, however small the change, and that a shard which is quite full can't take part even to unlink.

**An abort is remembered as one number for each program.** The design kept each aborted transaction until its program reported it over, which takes a new
report and a bound. A high-water mark needs neither. It also aborts the program's older attempts at that home, which is unfair only if those were given more patience. So patience
belongs to the program and not to the attempt. It doubles only when it has proved too short, not on every conflict: a program that was killed in its fourth attempt would otherwise have held
its locks for two seconds.

**A commit is remembered by its place in the outbox.** It stays there until the participant has applied it. An inquiry that comes later is answered with an abort, which finds nothing prepared.

**A moved object means a new plan, not a new attempt.** The rule is only that no request is re-aimed. The client can plan again from what the body has already read and written, so a caller
that asks for one attempt sees no conflict because of a stale hint.

**Only remote objects take blanks.** The home resolves names in the images that it is to deliver, so its own new objects need none. Before, every object with a link across shards took one.

**Deliveries are stop-and-wait, and decisions are not.** Waiting for the last acknowledgement batches new objects with no timer, and nobody is waiting for them, because a reader takes
immutable ones from the outbox. A decision frees locks, so it leaves at once.

## Wrong guesses

- **Locks were no-wait at first:** meeting one was a conflict at once. But two transfers in opposite directions each lock what the other's home must write, and then both lose. Torture saw one pair do that ten times running, until the deadline.
  With 40 ms each way, opposed pairs took 13.3 attempts each. A backoff as long as an attempt made that 3.6, and torture still saw a refusal. Wait-die lets one win. By itself it gave 3.9, because
  half of a patience of 250 ms had gone before there was anything to wait for. With patience that follows the first round's length it gave 2.5, in one run. Choosing the home by the order of shards would have done for two shards, but not for three, nor with a channel.
- The bit that makes an object immutable was first taken from the count of byte fields, since nobody would want 4,095 of them. The registry of types does: it has one for each. It now comes
  from the count of longs.
- `EXPECT_IMAGE` compared a channel's whole image, hidden references included, which let a program test a guess at them. The fuzzer's model disagreed at its 21st seed.
