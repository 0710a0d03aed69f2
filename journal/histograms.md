# Histograms, a dashboard and alerts

**Decision.** A shard's leader counts request and commit times, and each log its sync times, in 14 fixed buckets. The release has a dashboard and alert rules, which a test holds to the metrics of real nodes.

## The problem

`/metrics` had counters and the longest turn. Slow calls could not be laid to a disk, a follower or a leader's queue, and the manual's alerts were a table for the operator to translate.

## What was weighed

| | |
|---|---|
| Micrometer's timers | Not used. Protocol code may use no library with a clock, and a node that nobody scrapes loads none of Micrometer |
| HdrHistogram | Not used. Prometheus needs fixed bounds to add up 400 nodes anyway, and 15 longs can be read from another thread with no swapping of buffers |
| Timing each request | Not used. A frame's requests are answered together, so it would show nothing more |
| A sync time for each shard | There is none: a loop's shards share each sync. The label `loop` joins a shard to its log |
| Sending them in heartbeats | Not used. The coordinator needs none of it |

A write's frame uses a time that credit had read already, and costs two longs in a queue and one count. Reads are counted once for all the frames of a turn, each with the time of the first, so they are overstated by up to the time that the turn took.
The clock is read once more for each such round and each sync, and twice for each entry.

A frame's wait in the socket, and in the queue from a node's main loop to its shard's, is not counted. That would need a time to go with each frame.

## The test

`MonitoringTest` asks of every query that real nodes give its metrics, and that those have its labels. Some exist only with certificates or during a shortage, so it secures the cluster and fills a shard, and has no list of exceptions.
It does not parse PromQL, which would make the build need Prometheus. Once, a real Prometheus scraped three nodes: it loaded all 14 rules, and answered all 43 of the dashboard's queries.
