# Loose ends of the new contracts

**Decision.** These failures were seen after leases, salvage, founding and conversion came in, and are not mended. None has a test that is expected to fail, since a seed
gives another run once any schedule changes. Replay them at the commit that is named. Each needs to be traced, and then a fix, or a file in [bugs/](bugs/README.md).

## Two seeds of 4,000, at `42db0915`

| seed | it says | what is known |
|---|---|---|
| 5100985, 5100300 | a committed entry was lost; `NoSuchElementException` | **Mended, in the simulator.** Its operator ordered the emptied seeds to found a cluster while another was being founded on restored disks. The nodes' maps showed two clusters, and the checks took one for the other. Both seeds pass with that order left out |

## Other leads

- **Waits beside a paused node on a slow network** break the outside check's B7 and G7, as they do at `8f28e373` ([the runs](../results/outside.md#with-leases)). One run of torture broke promise 7 too, with a replan that waited 2,019 ms on a crowded disk. Neither was traced.
- **A backup of format 3 that mixes two stops** is refused only in some mixtures, since that release recorded too little. The rule in `CopyChoice` has not been tried on the directory's log, where it should catch more.
- **[tester-core-1](bugs/tester-core-1.md) costs more than it did.** If one member's log is lost and the power cut tears another's last write, nothing proves that no write is lost. That took `recover --accept-loss` for the group, and now takes a salvage of the whole cluster.
  The outside check has no step for it, and stops there. Since [the log is written once](writing-once.md), a power cut can do that only to a batch that is copied: one within a single block, or on a disk whose syncs take over 5 ms.
- **`StuckDisksTest` passes though a leader ignores `NO_ROOM`,** and its two tests of that did at `b22995f8` too. So they don't reach `Progress.lacksRoom`, which needs a test of its own.
