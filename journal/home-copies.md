# Reading a plan in one request

**Decision.** A home's leader keeps copies of the immutable objects that it has posted, in a ring of up to 56 MiB for each node, and shows them to reads that follow an edge (X15).
A copy outlasts its delivery only if the destination vouches for it.

## The problem

A plan has six objects, and each link crosses to another shard with a chance of 0.3. The home could show a posted object only while it was in the outbox, so a replan's read took 2.1 requests, up to four of them
one after another. Each costs a node and a planner processor time, and lengthens the window in which a rival can win. Among 400 nodes each is also a packet of its own.

## Options

| | |
|---|---|
| Keep objects in the outbox for longer | Their references are pins, which a mark takes all at once, and the outbox is replicated. The 5 ms for which it did so ([finding-posts.md](finding-posts.md)) are gone again |
| A cache in each planner | An order's next replan comes from any of 120 planners, and replaces all that it has read |
| Fill it from reads too | A replan discards what it has just read, and the owner would have to export all that it showed |
| One bundle for each edited object, replaced by its next commit | Not built. Dead plans would take no room, and one probe would find a whole plan. But a read that begins anywhere else, or a map's leaf with its many values, would find nothing, so it needs the index as well |
| One ring for each loop | It needs no rule for sharing, but each copy needs an owner and a term, and nothing could be dropped with its leader |
| **A ring for each leader, with an index of buckets** (`4ab2d7fa`) | It replaces the outbox's index, so there is still one path |

The ring is off the Java heap. The first version was on it, which took a small node's ceiling past 1 GiB, where ZGC doubles its pages, and would have taken a third of the 192 MB that such a node starts with.
It grows 64 KiB at a time, and the index by linear hashing, so nothing pauses, and a simulated node that posts little takes 200 KB.

## What makes it safe

- **A post may be false.** A home can't check another shard's blank, and a bad delivery is passed over in silence. One program could then have shadowed any object for as long as the ring kept it.
  So the destination answers `FILLED` only if every immutable object of the frame exists with the posted image, and any other acknowledgement hides all earlier copies for that destination.
  The design counted every skipped delivery. But repeats are routine where packets are dear, and each would have emptied the cache, so a repeat is compared with its object.
- Under protocol 10 nobody says `FILLED`, so a copy lasts as long as its delivery, as before.
- A copy is no root. It is shown only at the end of an edge from an object that was just read, and all that it points to was exported when it was posted.
- A term's end frees the ring, and each step of a founding hides what is in it.
- **An audit must not read copies.** The bench's audit followed each order's path, and so would have passed a plan whose leg had been freed. It also counted migrants by `Snapshot.shard()`, which gives the birthplace of an object that is
  read from a copy. The design had missed both. The bench's and torture's audits now read each remote part by its own handle too, which adds about 3 s to a run of the bench. The audit of bookings does not: only its loader posts.

Four planted bugs cover these: `mutable-object-copied`, which seeds catch, and `false-post-believed`, `false-post-vouched-for` and `copies-outlast-founding`, which `HomeCopiesTest` catches. No simulated program posts falsely.

## Measured

A quiet machine of 32 cores (EPYC), with four nodes on 8 cores and six planners on 8. The two commits ran in turn, three times.

```sh
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --step rate=180000,warm-up=14,seconds=4 --rate 260000 --warm-up 1 --seconds 5
```

| | before, `3fec2de4` | with copies |
|---|---|---|
| p50 at 180,000, ms | 4.7, 4.1, 4.4 | 3.9, 4.0, 2.9 |
| p99 there | 108\*, 8.8, 9.2 | 11.2, 10.2, 5.8 |
| p50 at 260,000 | 6.2, 17.1\*, 6.7 | 5.0, 7.2\*, 5.1 |
| p99 there | 17.7, 32.7\*, 15.4 | 13.4, 38.3\*, 13.0 |
| won there, a second | 175,268; 153,986\*; 173,873 | 178,582; 168,962\*; 178,315 |
| replans for each second of the nodes' processors | 40,949; 49,497\*; 40,363 | 41,826; 43,117\*; 41,886 |
| the same of the planners' | 53,485; 54,224; 52,921 | 59,755; 61,468; 67,725 |

\* The disk stalled.

So the median fell by a fifth, and a planner does a seventh more. **The nodes gained only 3%, and the p99 at 180,000 nothing.** The requests that were saved were cheap ones, and the copies' own cache misses were 11% of a saturated loop.

In `ReplanCost`, with a million orders at Zipf 0.99, a read takes 1.33 requests. The design's guess was 1.2. Most of the ring holds dead plans of the hottest orders.

### Among 100 nodes

Simulated, with one seed, at `3fec2de4` and `4ab2d7fa`. Orders are picked evenly, and the copies begin empty. With 2,048 orders on each node, two thirds of the measured reads needed no other shard, against a fifth before. With 256, the copies are warm.

```sh
./driftwood simulate --scale 100 --network ordinary --millis 400    # and with --orders 256
```

| | packets for each replan | nodes' loops busy, mean | p50 / p99, ms | the same in a burst of half as many again |
|---|--:|--:|---|---|
| before | 8.1 | 75% | 3.25 / 4.88 | 4.47 / 8.73 |
| with copies | 7.3 | 68% | 2.90 / 4.62 | 3.62 / 6.34 |
| 256 orders, before | 7.9 | 73% | 3.15 / 4.62 | 4.47 / 8.49 |
| 256 orders, with copies | 6.7 | 63% | 2.70 / 3.96 | 3.82 / 9.41 |

The planners' one loop is full in the burst, with copies or without. 400 nodes were not simulated. A node of the real heap has some 700,000 orders, and its ring holds about 200,000 plans, so there the gain depends on how uneven the traffic is.

## Making them cheaper

`ReplanCost 40`, one run of each on a crowded machine. Each figure is over a follower's time for applying, which none of these changes, and is the mean of the last two rounds.

| | reading | the leader's applying | |
|---|--:|--:|---|
| copies as first built | 1.55 | 1.62 | |
| fetch a read's buckets and copies ahead, a level at a time (`4741a737`) | 1.36 | 1.59 | kept |
| enter posts in the index 128 at a time, after fetching their buckets (the same) | 1.43 | 1.32 | kept. A read now pays for the last few |
| 64 KiB blocks, from huge pages (`458de7dd`) | 1.40 | 1.30 | kept. `ReplanCost` has no huge pages, so this shows only that the size does no harm |
| four neighbouring blanks share a bucket (`8f601c31`) | 1.42 | 1.31 | removed. It also forgot more: 1.353 requests against 1.338 |
| find each of the shard's own objects once, not three times (`ff950d4d`) | 1.39 | 1.31 | removed: 2% |

I had expected stores to the index to be free, since nothing waits for them. But a store that misses holds up all those behind it, and the next thing that a commit does is to copy images.

On real nodes these steps are **not shown to gain anything.** Their one comparison shared its disk with [another bench](lock-wakes.md#measured), and its runs differ among themselves by more than the commits do. With 420,000 offered,
296,644, 394,403 and 265,672 a second were done before, and 333,069, 330,830 and 327,575 after. The aim of 1.4 µs for a replan's reads was not measured, and by `ReplanCost` is missed.

## What is left

The profile of a read is flat now. Fetching ahead takes 43% and the walk 40%, and both go over the same path and look in the same buckets. One pass that gathered addresses by level, and then wrote the reply from them, would spare the second look at each object, which is about a seventh.
It was not built, and nor was one reservation for a commit's posts: all of the outbox, copies apart, is 5% of `ReplanCost`, and `Outbox.drop` 0.6%.
A map's value on another shard is not taken from a copy.
