# Salvage, founding and conversion, checked independently

They were checked by someone who wrote none of them. The method was to read each for ways to lose data, answer wrongly or stall, and then to try those on real
processes, by the manual. This also judges the fault tests that went with forced recovery.

## What was found

Reading found all seven. No run that was not aimed at one found anything.

| | found | outcome |
|---|---|---|
| 1 | A switch left each shard on one usable disk until it had been copied again. One `kill -9`, 3 s after a salvage that had lost nothing, left a shard with 381 of its 4,939 entries | [Fixed](bugs/founded-on-one-disk.md). Tried again with the nodes unable to copy, and one disk deleted, for each of four nodes: nothing was lost |
| 2 | The manual's way back from an upgrade began with `rm`. Run twice, it deleted the old files | `convert undo` replaces it. Killed six times and repeated, that gave back the old files bit for bit |
| 3 | `convert --without` took a doubted end for proof that nothing was lost | Fixed. It was found and judged by reading only |
| 4 | With the roots' shard lost, the preview said that nothing else was, though the first cycle then frees the whole heap | The preview and the manual say so |
| 5 | After both sides of a cut had been salvaged, the command printed the other side's losses | Fixed |
| 6 | A nested record whose declaration was lost could be read by another's fields | [Fixed](bugs/lost-alternative.md) |
| 7 | A backup of format 3 that mixed two stops was converted without a word | It is refused if a committed entry is on too few disks. That catches one of the two mixtures that were tried. It misses the other, in which no shard has two old members beside a later one. The same rule for the directory would catch more, and was not tried |

## What was tried

Five nodes ran in network namespaces, under `Depot` and a second program. That had 16 threads of transactions over three or four shards, four that moved their objects, four channels,
tickets, and a cycle every 0.3 s. Each object held its own name, so a reference to another would show. All that was confirmed was read back, before and after 30,000 allocations and three cycles.
After a real loss, a `LostException` or an older value was allowed, and nothing else. Each case ran between one and six times, so this is no search for rare timings.

| | cases, all of which passed |
|---|---|
| `salvage` | The command and its nodes killed while freezing and switching, and nodes while founding. Cancelled under load. A node left out that answers. Cut-off nodes that return. Two in a row. Both sides of a cut. A survivor 2 to 6 s behind. One node left, with `--add`. Nodes 83% full. Programs that ran throughout, of which none had a write confirmed by the new cluster |
| `recover --gone` | Refused for two of a shard's three. Killed half way, under load, and repeated. The gone node's return |
| `restore` | Killed. With `--without`, beside that node on its old disk. Nodes killed while founding. A check of the directories that latecomers had set aside |
| `convert` | Nodes killed, and stopped. `--without`. Killed in `--dir`, `survey` and `apply`, with up to 1.1 GiB. After the release's own `recover --gone`, beside the forgotten node's directory. Restored by the release and never started. A backup. Mixed stops of format 7, which were refused. Format 3 |

Not tried: TLS, power cuts on real disks, a full disk, format 2, and more than six nodes.

Three things were seen and left, since none loses data.

- A founding places a second copy without regard to memory. One node came out at 110% of its limit, said so, and shed the copy once there was room.
- A node that dies just after the switch may take a second salvage, which then doubts shards that have lost nothing. That uses up an era, and has indexes built again.
- An object whose declaration was lost can never again be read by the typed calls, though its own shard is whole.

## The tests that were replaced

| group | verdict |
|---|---|
| Forced recovery with a loss: `ForcedApartTest`, `ForcedDirectory*`, `LeftOut*`, `OldOrderTest`, `InterruptedOrderTest`, `TwoPastsByTheManualTest`, the fenced copy | Their mechanism is gone. `GoneMemberTest`, `SalvageTest` and the simulator's foundings are as strict. No fuzz now has shards being opened while the directory is lost: only `FoundingPlanTest` has a shard that the map lacks |
| `RandomFaultsTest` | Stricter about data: `History` no longer excuses any loss. Its workload changed, since a majority can't be forced on. With two of five gone it accepts a refusal, but only if every member that is up gives that verdict, and the group must settle, with every write, once they return. So only liveness is excused |
| After a loss: objects, lists, maps, moves, types | As strict. Those of programs that outlive a loss went with that. The test of a lost constant had no successor. It has now, and writing it found bug 6 |
| Whole-cluster snapshots | Every test of detection is still there, but for `norDoesALossInTheDirectory`, whose program a new cluster's secret now refuses. Five tests that were known to fail, of what can't be detected, were deleted. A sixth now passes |
| Disk versions 4 to 6 | Never released |
| `CopyWatch` | After a salvage it excused any copy that was set aside, for the rest of the run. It now excuses only those that the founding passed over, and 500 seeds of `lost-majority`, with 156 salvages, pass. To ignore the former directory's indexes is right, since the new one begins empty |
| `ShadowShards.inherit` | It takes only entries that the former cluster had committed, and none once the two have parted |
| Simulated nodes drop former programs' frames | Only for a wrong key, and only after a salvage, as a real node does. `SalvageTest` has a program that runs on |
| The cut link waits for three members | As strict: a group that stays short now fails the seed |
| `RefilledDiskTest.damageTheLastBatchOfN2` | Right. It repeats only the setting up, until just one batch is in play, and asserts what it did |
| `ReadErrorsTest`, `SalvageCommandTest`, `Guest` | As strict. The first ends in a salvage and still verifies every write. The others only wait for a JVM |
| [limit-lifted-early](bugs/limit-lifted-early.md) | Right. Its test fails without the fix. The index to reach is fixed when first seen, so writes can't keep the limit on for ever |
