# A starter for Spring Boot

**Decision.** One jar serves Boot 3.5 and 4. The client tells an optional listener of each call's end, and knows nothing of Micrometer. Health is one read. An embedded cluster has to be asked for.

## Metrics

| Option | Why not |
|---|---|
| Micrometer in the client | It is one more library whose version must agree with the application's, and it can't be shaded |
| A scope's trace | It tells of each try of each request, so a call that was never answered is not in it, and nor is a transaction |
| Counters in the client, read by gauges | Everybody would pay for them, and they give no percentiles |
| **`CallListener`** | Chosen. With none, a call pays one test of a final field |

Calls, latency, refusals and conflicts are all one timer, by kind and outcome. Commits and whole transactions are both counted, since a conflict that is tried again shows only in the first, and
a transaction that runs out of time only in the second.

## Health

The cluster's status grows with the cluster, and every instance would ask the coordinator for it every few seconds. It would also say nothing of whether this program can do anything. A read of a root does.
Boot 4 moved `HealthIndicator` to another package, so the starter is compiled against both, and a condition picks one.

## No fallback

Boot starts an embedded database if one is on the class path and no URL is set. Here a service that had lost its `driftwood.seeds` would then take bookings, and lose them at its next restart. So it fails to start.

## A run under faults

The example ran on Java 17 and Boot 4.0.11, against three real nodes with TLS. Sixteen callers booked, scanned and cancelled for 45 s, and asked again after each 503. Meanwhile one node was paused, then two,
then the program was evicted, and then a node was killed. Of about 7,300 answers, 32 were 503, and none was any other error. At the end every sailing's free slots and the index agreed with the 457 bookings that the callers held.
