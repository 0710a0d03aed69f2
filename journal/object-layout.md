# Object layout

**The table of slots has since given way to [runs of cells](runs.md).** The pages remain, for objects that do not lie in a run.

**Decision.** A table of slots over pages of equal cells. Objects can move and grow, a sweep only clears bits, and 64 bytes
of fields take under 81.

**The problem.** Two billion objects of about 64 bytes, three copies each, off the Java heap, with at most 24 bytes of
overhead a copy. Byte fields change length, types gain fields, a reserved object gets its shape later, and freed space
must be reusable when the mix of sizes changes. Every member must hand out the same references.

**Options.** These were weighed on paper; only the chosen one was built.

| | for | against |
|---|---|---|
| The slot is an address: pages of one size class | one cache miss for each object, 8 bytes less | an object can never move, so no growth and no compaction, and the allocator itself must be replicated and checkpointed |
| A table of slots over a bump allocator | fastest allocation | every sweep must be followed by copying: at a million allocations a second, the whole heap every second or two |
| **A table of slots over pages of equal cells** | objects move and resize; a sweep only clears bits | two misses for each object |

**Chosen: the last.** A slot is 8 bytes (place, generation, two flags) and a header 8 (type and the three counts), with
4 more for each byte field and about ten bits of bitmaps. Measured (`HeapTest`): under 81 resident bytes for 64 bytes
of fields ([sharing headers](memory.md) made it 74, and was taken out). The second miss is hidden where it matters by fetching 32 objects at a time (`Tracer`).

Smaller decisions:

- **One image for wire, log and heap.** Allocating is a check and a copy, and so is reading.
- **Only the choice of slot is replicated.** Where a body lies is each member's own business, so compaction needs no
  log entries, and a member restored from a checkpoint is laid out afresh. "Full" must be the same everywhere, so it
  is counted in rounded sizes, against a limit that the leader writes into each entry.
- **Which cells are free is kept beside the page**, not in a list through the cells, so a sweep touches no body.
- **Compaction is driven by demand.** Compacting whenever a quarter of the pages is empty would do so after every sweep,
  just before the holes are refilled. It runs when one size class needs a new page while others have room to spare,
  or when over half is waste. It finds the objects by walking the slots, which saves a back pointer in each.
- **Generations never wrap.** A slot is retired after a million uses (8 bytes lost for each million allocations). The
  top four bits are an epoch that a forced recovery raises, because a log that has lost its tail would otherwise give
  out again references that are still held elsewhere.
- **Checkpoints are logical, and copy on write for each object.** Writing only dirty pages was considered, but slots are
  reused all over the table, so under the replan nearly every page is dirty within a cycle, and the layout would
  have had to be the same on every member. A whole image, written in slices when the log has outgrown it, bounds the
  extra writing just as well.
- **Requests are made atomic by an undo log**, not by checking first. With names, growth and fills inside one request, a
  checking pass would have had to be a second interpreter.
- **`malloc`, not `Arena`.** A confined arena cannot be closed from another thread, and closing a shared one stops every
  thread for a handshake.

**A wrong guess: huge pages.** A first profile of marking was nearly all cache and TLB misses, and one run with huge
pages looked 1.5 times faster. So pages were cut from 2 MiB chunks (commit c3281ff). Run side by side with huge pages on and
off, two runs each, on a busy virtual machine, tracing 2.1 million objects took 264 and 270 ms with them and 239 and
282 ms without. The first result was noise. The code was removed; on bare metal it may deserve another try.
