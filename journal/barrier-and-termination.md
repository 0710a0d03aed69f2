# The barrier and the termination test

**Decision.** Trace the whole heap from a snapshot at the beginning (SATB), with Yuasa's deletion barrier applied from the
log on every member. End the mark with two waves of polls, which ignore marks that the barrier has made since a shard's
latest scan.

**The problem.** With 30% of links remote, a plan of five two-way links lies on one node only 0.7^5 = 17% of the time.
Five dead plans in six are cross-node cycles, so whatever collects those is the main collector, and runs all day, while
nodes crash and pause.

## What the literature offers

This is from abstracts, documentation and memory, and the objections are our own reasoning.

| approach | why not, or what we took |
|---|---|
| Reference listing and counting (Birrell's network objects, SSP chains, Ray's ownership, Pony's ORCA) | Cycles leak. Taken: the sender holds a reference until the receiver has it (T1); forwarders that are shortened (T4). |
| Timestamps (Hughes), a central service (Ladin and Liskov) | One absent node stops everything; or hundreds of millions of remote edges in one place. |
| Back tracing (Maheshwari and Liskov), trains (DMOS) | Many rounds before a cycle is even suspected, so no bound of three cycles; hubs are their worst case. |
| A shadow of the whole graph at each node (CRGC) | Two billion objects. |
| Tracing in groups (Lang, Queinnec and Piquer) | Taken, in spirit, for outages, with age in place of reference counts (see `outages.md`). |
| Mark tasks in a tree (Hudak and Keller), credit recovery, Safra's token | A crash cuts the tree, loses the credit or the token. |
| Counting messages in two waves (Mattern) | The two waves are taken. The counts are not: loss, repeats and restarts spoil them. |

## The barrier

| | |
|---|---|
| Shade what is stored (Dijkstra) | Programs' hands have no barrier, so they must be asked again and again until none has anything new. A busy program can keep that going for ever. It also shades every reference of every new plan. |
| **Shade what is removed (Yuasa)** | Programs are asked once. A replan removes one reference. The cost is that garbage floats for one more cycle. |

Yuasa's snapshot starts by stopping the world. We use the ragged handshake of Doligez, Leroy and Gonthier instead:
barriers on everywhere (ARM), then roots (ROOTS), then scanning (TRACE). A shade that lived only in a leader's memory
would die with it, so the barrier runs as the log is applied, on every member. That is nearly free: it sets a bit or
appends a word, and needs no record of its own.

## The termination test

The obvious test, "no shard has anything to do", never passes under load, since the barrier always has a mark to
send. Ours ignores marks owed after a shard's latest scan (G5). The rules were first checked in an abstract model with
ten million random schedules, and the simulator now checks the real code.

What building it added:

- **Those late marks never enter the marker's outbox.** So "quiet" is just an empty outbox, with no record of which marks
  are due.
- **A mark for a marked object is not logged** (G8), and the rest take 4 bytes. With two-way links, about half of all
  remote marks are edges back to where the trace came from.
- **Tracing starts when a mark arrives**; only the acknowledgement waits for the log. A chain then costs a network hop
  for each remote link, not a commit.
- **The model could not find a use for seeding objects born between ARM and TRACE.** The code has one: it lets a deposed
  leader acknowledge a mark without being confirmed, since any object that it has not heard of is a seed already.
- **The filter belongs to a leader, not to a node.** A shared filter may hold only acknowledged marks, or one shard
  goes quiet on the strength of another's pending mark. A private one can take a mark at once. The price is one mark
  for a hub from each shard rather than each node. It has two tables, because in a single one the millions of references
  that are seen once would evict a hub many times in a cycle.
- **L5 is stricter than it need be**: after TRACE only objects born since TRACE are freed locally. That makes "what is
  grey is a root" true by construction.
- **New shards needed a rule of their own.** "They open between cycles" left one without the fence until its first
  TRACE, and an expired program could have used it to pass a freed reference on in a ticket. Now the coordinator logs the
  fence there before the shard is opened.

## Keeping `owed` short (G9)

At first `owed` only grew during a cycle, and a shard gave up at 2 million. A cycle long enough, under a load steady
enough, would then have been given up every time. The options, by reasoning:

| | |
|---|---|
| Delay writes while it is full | One silent shard would stop the writes of all the others. |
| Don't record repeats | Every replan cuts a different reference, so it saves little; and the filter would have to be replicated. Repeats are dropped when sent instead. |
| Let the leader alone remember the overflow | Any failover in the rest of that cycle would lose the cycle. |
| **Send it early, and log that it was acknowledged** | One small record for each instalment. A second outbox keeps these marks out of G5. |

Measured over seeds 0 to 119, each with the bound forced to 10, counting the members that gave up at least once: 23 without G9
and 4 with it. With programs that rest an eighth as long, 73 and 4; and then with a bound of 32, 12 and 0.
A cycle is still given up when a whole bound's worth of marks goes unanswered.
