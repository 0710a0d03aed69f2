# Delegated roots

**Decision.** The roots' shard promises programs that a collection's root will not change until every shard has logged a numbered recall, and every reply carries its shard's count of recalls.
The check of a name after each call (B9) is then a comparison of two numbers in the client. `RootDelegations` has the steps.

## The problem

Since [collections-21](bugs/collections-21.md), each read of a named collection asked the roots' shard once, and each write twice. That halved YCSB, stopped a simulated cluster of 400 nodes at about 30,000 calls a second,
and stopped every named collection while that one shard was away ([tester-record-9](bugs/tester-record-9.md)).

## The options

Only the last was built. The others were rejected on paper.

| | why not |
|---|---|
| A lease on the name, by the clock | A paused program would confirm a write after its lease had ended |
| Calling back the programs, as AFS does | One paused program would hold up a removal until it expired |
| **Detaching:** flag the header, and raise a number in every leaf and page before the root changes | A removal writes every leaf, which for a billion keys is 20 million writes. One that stops half way leaves a collection that works for some keys. Each kind of collection needs code of its own for it, a list's pages have no field for the number, and the plain `removeRoot` would have to know every layout. Its merit is that it needs only the collection's own shards |
| A guard in every request | Reads of immutable objects take no guards, and every path that builds a read would have to carry one |
| **A count in every reply,** and a guard in writes | A removal needs every shard, and writes once to each |

A collection of any size is on nearly every shard, so detaching would seldom have needed fewer. No stored object changes, so what releases have stored opens as it is.

## What it gains

| requests, by name | before | after |
|---|--:|--:|
| `get` | 2 | 1 |
| `put` | 3 | 1 |
| added to a transaction that writes | 2 | 0 |
| to the roots' shard, by an idle watch, each second | 1 | 0 |

Each reply is 8 bytes longer, and a guarded write 17. A watch needed no new code: its shard is pinged four times a second anyway, and the answers bring the count.

## What the first sketches got wrong

- **A count of each shard's own** would make a program ask the roots' shard at its first contact with every shard. So the roots' shard gives out the numbers.
- **A shard that opens after a recall** never logs it. So a promise names the shards that it covers, and is void once any other has answered.
- **One count for all roots** let the removal of one collection send the users of all others to the roots' shard, which might be down by then. So every shard keeps the keys of the latest 64 recalls.
- **The count in replies is enough for safety, but not for the documents.** An idle program's first write after a removal would be made, and then reported as doubtful. They allow that only in a race. So writes have the guard.
- **A recall is not a deletion.** It only takes the promises away, and calls go back to asking. So a remover that dies half way needs no repair, and a root that is put back just works. A clock says only when promises may be given again.
- **A salvage can take the roots' shard back,** and it would give out numbers that others have logged. So a founding sets every count to zero.

## Checked by

The simulator's collections delete maps under faults. It catches `delegated-root-changed`, `recall-skips-shards` and `own-recall-ignored`. `DelegatedRootsTest` has the overtaken recall, and the shard's fuzzer has a model of the four requests.
