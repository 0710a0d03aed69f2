# Packing an entry once

**Decision.** The leader packs an entry, and those bytes are what every member caches, sends and stores. A member unpacks them only to apply them. A checkpoint's chunks travel to
another member as they are stored, too. Each member still computes its own checksum.

## The problem

Each of three members [packed](disk-bytes.md) its own copy, and appends carried the zeros. In a saturated node's profile, packing entries was 1.9% of the time, and the sockets 9%, of which appends are most of the bytes.
A leader that fed a laggard from its disk unpacked every entry, only for the laggard to pack it again.

## Options

Times are nanoseconds for each unpacked byte, the best of 300 passes over 8 MB of the benchmark's entries, on a crowded machine. They only steer. Packing leaves 0.64 of these entries.

| | pack | unpack | for three members | appends' bytes |
|---|--:|--:|--:|--:|
| each member packs its own (before) | 0.23 | 0.50 | 0.68 | 1 |
| the leader packs, in the format that was | 0.23 | 0.50 | 1.74 | 0.64 |
| **the leader packs, with all masks first** | 0.23 | 0.22 | 0.88 | 0.64 |

**The guess was that packing once saves two thirds of the packing. It costs more,** since a follower must unpack instead, and that was twice as slow: each word's mask lay after the bytes of the word before, so
each load waited for the last. With the masks first, the two ways are as quick. So the arithmetic costs 0.2 ns a byte more than it did, which is 0.2 µs a replan. The gains are elsewhere:

- A third fewer bytes go through the sockets, TLS, and the six copies between a leader's cache and a follower's.
- A follower's unpacking is part of its applying, which can be on another thread. Its packing was on the loop, ahead of its sync.
- The cache of entries reaches half as far back again.
- In a repair, neither end packs or unpacks anything on its loop.

A CRC32C takes 0.04 to 0.05 ns for each unpacked byte, or 0.04 µs for a replan on a member. To send it along would save too little to be worth a second kind of checksum.

A follower checks that the masks add up before it logs an entry. One that could not be unpacked would otherwise stop it at every start.

## What is left

Deflate would leave 0.47 of these entries and xz 0.38, at a hundred times the cost. With AVX-512 one instruction packs or unpacks 64 bytes, in just this format. That would save up to 0.7 µs a replan, but Java's Vector API is still an incubator module.
