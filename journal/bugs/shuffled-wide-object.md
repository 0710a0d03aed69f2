# shuffled-wide-object: shuffling the references of a very wide object often enough makes cycles give up

**Status.** Fixed.

**Found by** a trial of the fix for [shifted-wide-object](shifted-wide-object.md). It is what is left of that.

**How it showed.** On three processes with 3 million objects, two objects of 200,000 references to another shard were shuffled 14 times a second in all. 21 of 25 cycles were completed, and with
a small heap 45 of 45. A longer mark could lose every one. Nothing is lost.

Seed 2827408 of the simulator, at `8334d3ba`, fails in the same way with no wide object: it draws a queue of ten references, and not two million, which overflows in nine cycles of one
outage. Each begins a new outage boundary, and the check allows four. It was left as it is, and the fix does not reach it: one request can overflow such a queue.

**Cause.** `KeptRefs` finds runs, so each shuffle counts as cutting every edge, and the remote SATB queue fills faster than it drains (G7). Nothing slowed the writer.

**Fix.** First in part, by rule G9 in [docs/internals/collector.md](../../docs/internals/collector.md). A frame that cuts 4,096 references to other shards is a flood. While the queue is over a quarter full, the leader drops that program's next
writes, which the client sends again, for 1.5 s times the queue's fullness. It is safe because any frame may be lost, and nothing replicated has changed.

The wait is for each program, and has a bound, so that a shard which is down holds up no write for long. So a dozen programs that each replaced 200,000 references at the same moment still overflowed the queue.
Nor is anybody held back for what a migration or a local collection cuts. A wait with no bound would end calls as unknown. An exact set of the queue's references would mend only shuffles, and would lengthen
[a pause that was too long already](wide-barrier.md). Neither was built.

The rest came later. Whatever is cut was written first, so to go on cutting takes large writes. While the queue is over a quarter full, the leader now takes no write of 128 KiB or more from anybody, for as long as marks are being
acknowledged. When none has been for a second, it takes them again, since it would be waiting for a shard that is down. One burst of small writes that empty eight of the widest objects can still lose one cycle.

**Tests.** `FloodedSatbQueueTest`. Two of its tests fail without the fix, and the one with a dozen writers without its second part. It replaces `LargeObjectWritesTest.andWritesThatReverseTheFields`, whose writer could not
send a frame again, and whose marks were never answered: to give that cycle up is G7.

On three processes with 2.4 million objects, two programs each shuffled an object of 200,000 references as fast as they could for 40 s, while cycles were asked for. Once each, on three cores:

| | cycles begun | completed | shuffles | failed | the slowest |
|---|--:|--:|--:|--:|--:|
| before | 16 | 1 | 289 | 0 | 1.8 s |
| after | 12 | 11 | 159 | 0 | 1.2 s |

**Cost.** Such a program's writes to that shard, small ones too, wait for the collector: up to 1.5 s, and then for the client's next try. Promise 5 names that as a limit: it is an overload, and with enough such writers some calls reach their deadline. Other programs' large writes wait too. Other programs wait only for objects that its transactions have locked, which a tester saw take 1.4 s. Its own transactions over several shards may be refused. No format changes.
