# A node in a container

**Decision.** By default a node gives its objects only what is left once its Java heap, its buffers and the JVM are all at their limits (`MemoryPlan`). The budget for
buffers is at most an eighth of the process's memory. Its probes open before it reads its disk, and it reports what is wrong with its host in `status`.

## The problem

`memory` was three quarters of the container, and the rest of the process takes about 380 MB. So a node with 1 GiB would be killed as it filled, together with the other two
members of its shards, and again as each loaded its data. With the old default of 768 MiB, three full nodes took 1,123 to 1,132 MiB under the mildest load below.

## Options

| | |
|---|---|
| Three quarters, less 380 MB | On paper. That figure is for small objects. With large ones the rest of the process took up to 757 MiB |
| Watch the resident size, and refuse allocations near the limit | On paper. Limits are replicated and fall slowly, so it can't stop a burst of buffers, and the heap's size would change with the load |
| The sum of the limits, with the whole budget of 896 MiB | It leaves nothing for objects under about 1.5 GiB |
| The sum, with a budget of an eighth, 192 MiB for the JVM, and an eighth more than the objects count for | Built first: 308 MiB of objects in 1 GiB. The peak was 899 MiB, but 654 of that was off the Java heap, where the sum allowed 598. A full Java heap at that moment would not have fitted |
| The same, with 224 MiB and a quarter | It fits, but it lowers the default on every machine: 64 GiB got under three quarters. And the excess did not grow in step with the objects |
| **The same, with the second eighth capped at 256 MiB** | Chosen. Up to 2 GiB it is the row above. From 20 GiB the default is three quarters, as before |

## Measured

Three nodes and a program on five cores of a busy machine, with `--process-memory` and no real limit, so that an excess would be seen and not killed. 24 threads fill the heap until it
refuses, and then rewrite objects, some far more often than others, and go on trying to allocate. The same processes go through each size in turn, so each inherits the last one's freed memory.
In the rows with a star, one node is paused for 6 s and catches up. The figure is the highest `VmHWM` of the three so far, in MiB, from one run.

| objects' bytes | 1 GiB, first version | 1 GiB | | objects' bytes | 2 GiB |
|---|--:|--:|---|---|--:|
| 0 | 639 | 592 | | 200 * | 1,233 |
| 64 * | 724 | 658 | | 9,000 * | 1,272 |
| 9,000 * | 808 | 742 | | 1,000,000 * | 1,613 |
| 1,000,000 * | 899 | 876 | | 100,000 | 1,624 |
| 600 | 899 | 876 | | | |

Larger sizes, TLS and the floods of [the budget's tests](memory-budget.md) were not measured on these settings. They rest on the sum. The kernel's socket buffers count against a container too, and are not in it.

## Probes

The HTTP port used to open after the log had been read, so a liveness probe would kill a node with much data at every start. It now opens once the settings are parsed. `/health` first
answered 0.8, 0.9, 0.9 and 1.6 s after the launcher began, in four starts on that machine. Nearly all of that is two JVMs starting, since the launcher asks one for the other's `-Xmx`.
An archive of classes took the first from 0.37 s only to 0.33, because picocli's class files are too old to be archived, so it was not kept.

## Warnings

A tmpfs, a lack of epoll and too little memory are notices, since a test cluster may want any of them and must still pass `status --check`. A certificate is a notice from 30 days before its end, and a problem in
its last week. One that lasts two days would be a problem from its first second, so it is a problem only once half of its life has gone. At first that was [counted from the node's start](bugs/restart-clears-expiry-alarm.md).
`/health` stays 200 after an expiry: a restart would lose the connections that still work.
