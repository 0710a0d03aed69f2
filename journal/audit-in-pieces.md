# The audit in pieces, and who failed

**Decision.** The bench hands out the load and the audit in pieces, repeats a slow piece of the audit, and reads a plan's parts in batches. It counts failures for each planner.
**A planner is starved while its host has taken half or more of its machine's time over the last 5 s.** That was fixed before any run that used it.

**The problem.** In [the last run at full size](time-at-full-size.md#the-last-run) each planner audited a fixed share. Half of the orders took 177 s in the run before, and in this one three starved planners were still at work after 19 minutes.
That cost half of the run's 620 core-hours, and gave no verdict. Nor could that run say whose its misses were.

## The threshold

- **Half.** A planner has two cores of its machine, and with its share of the tunnel it needs about one. So from a half on it can't do its work, whatever its code. The median machine lost 10%, the worst five 50 to 67%, and the windows with over 63% had three fifths of the misses.
  A planner that gets cheaper does not move the threshold.
- **Over 5 s,** which is a call's deadline, and so as far back as a call that fails now can have been held up. The host takes its time in spells. A step's mean would miss those, and one bad spell should not excuse a planner's whole step.
  So only the failures of a starved second count as a starved planner's, and the bench says how many such seconds there were.
- **Steal alone decides.** The loop's wait for a core is printed beside it, but the program's own threads and packets can cause that. An idle core has nothing stolen, so the share errs low.
- A hand-off fails at the planner that met the failure. One that is never heard of again counts with those of planners that were not starved. So does a fit planner's failure at a starved node.

**Failed calls were already in the p99,** as the slowest, so with over 1% failed it reads 60 s. The stages of the slowest 1% are of replans that were done.

## What the audit waited for

Half of the orders in 177 s is 6,700 a second for each planner, which is its 1,024 orders in flight over 0.15 s. So it waited for round trips. All of those orders were on one page, and so on one shard, whose credit began from nothing and whose slowness stopped the planner. Each took seven requests or more.

| now | why |
|---|---|
| A piece is 32 pages, and a planner holds three | Its findings take 64 KB however small it is: 140 MB in all at full size, on a channel for each planner. Pieces of one page would take 4.5 GB |
| 24 pages are read at once, 512 orders at a time in each | Twelve times as many are in flight, on 24 shards |
| The parts on one shard are read in batches of 8 to 64 | Fewer stay single, since a batch is confirmed by a follower and an immutable object is not |
| Once no piece is left, an idle planner repeats one that has taken longer than the median | Each further repeat waits longer, since it may be the shard that is slow. The first answer counts, but so does anything wrong that another reader reported |

The checks are the same: the order's read with its checksums and links, each part again by its own handle, and the balance of the history. A planner that dies before it has given its acknowledged writes still ends the job.

**The load** is in pieces of 8 pages, whose data depends on the seed and the page alone. None is repeated, since a late write could undo a replan. So a slow planner does less, but the end still waits for its last three pieces, and for the slowest shard.

**The drain** told 120 planners to leave one after another, and then asked for a cycle at once, which could not free what they still held. Now all are told together, and it waits up to 15 s for them to go. It still takes a cycle or two.
Opening the book reads its 70 branches one after another, twice after the load and twice for the audit, which I reckon at 7 s each. That is the list's `findPages`, and was left.

## Measured

Four nodes and four planners on a quiet machine of 32 cores, with `--delay 25` and 320,000 orders. The builds ran in turn, three times each. The changes to the audit were timed only together, and none of this has been run at full size.

| seconds | `b3307e1d` | `228e13b8` |
|---|---|---|
| the audit, with connecting and leaving | 18.6, 18.8, 18.9 | **9.0, 9.6, 9.2** |
| the load | 17.2, 17.3, 17.6 | **25.0, 25.3, 25.2** |
| the drain | 2.7, 2.9, 3.0 | 3.0, 2.9, 2.9 |

The load was slower, since so small a book was cut into pieces of 4 pages, and a planner had 12 pages in flight where it had had 16. It now has up to 24. With that, and 120,000 orders, it took 14.7 s against 15.9.

That figure and these are rough: single runs on four shared cores. With no delay, the audit of 750,000 orders took 10 s against 19. With one of three planners stopped for good in its third second, and another stopped for four fifths of each second,
it took 20 s with 4 repeats, against 15 s with no fault. It found every plan once, and the heap drained exactly when the stopped one's lease ended. `AuditInPiecesTest` kills a planner, and has two damaged orders found once each.

## What failed

- I expected a batch with a migrated part to be a bad argument. It is a conflict, and the first run gave up.
- A stopped planner did not hold up the audit, but it held up the drain, since by default a silent program keeps its handles for ten minutes. I had the bench evict it, which only an operator may do.
  For a while a planner's lease was a fixed two minutes. That also spared it an early expiry, so it has the default again, the drain waits longer, and the bench names the programs that it waits for.
