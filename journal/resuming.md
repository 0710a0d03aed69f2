# A restart as a pause: tried, and not built

**Decision.** A restarted replica does not resume its identity. That was prototyped, modelled and read twice. It would end most waits after two overlapping faults, but it adds two ways to lose a confirmed write that no rule closes
(under "Why it is safe"), needs a weaker guarantee, and deletes nothing. A wait for an operator costs time, which the guarantees allow. A loss they do not.

The rest of this page is the design as it stood at `6d3f2db9`. The bugs that it calls "Own fix" have their own entries in [bugs/](bugs/README.md).

## The design

After a crash, or a **restart in place**, a replica whose machine has not rebooted resumes its identity, from a **page** on tmpfs. Any other stop is as today, so farewells, pledges and suspension all stay. No write gains a message or a sync, and no format changes. The prototype adds 260 lines.

A group then serves with no operator while a majority of its **voters** run on their own sound disks and have neither rebooted nor said farewell. A suspended member is no voter, and a recovery that is cut short waits for those that voted in it.

Fixing each bug separately can't work, since a disk looks just like its snapshot. Using the page only as proof for a recovery needs as many rules, and leaves every restart a recovery.

## Rules

1. **Page.** Each log has one mapped file, named by cluster, node and log. Lock it exclusively before reading it. If it is locked, not on tmpfs, or a copy, there is none.
2. **Store before acting.** It holds the log's durable end, and the salts of the segments with that end and being written. It holds each replica's identity, its term, and the term of its last vote in a recovery, from when that identity joins. Clear the entry before the identity ends or the replica is removed.
3. **Match.** The log's last segment must have one of those salts, and end no sooner than the page says. Otherwise wipe the page. A replica that is not whole, is set aside, has a doubted end, or whose log has no entry as late as that vote never resumes.
4. **Resume** as a follower that has already voted in the page's term, before any frame is answered. The process's incarnation is still new. It vouches only for a successor that is still in its farewell's term.
5. **One candidate.** A member that voted in a recovery which its log lacks takes a new identity, and forgets its earlier ones, before it votes for another candidate or stands itself.
6. **A stop clears its entries and says farewell,** unless it is told that it is a restart in place, and its pages are still linked.
7. **Hold pages only under protocol 12.** Rule 5 applies at once.

## Why it is safe

A page has one holder, and moves only forward, unless its machine's memory is put back. So a resumed identity has every entry, term and vote that it promised, and Raft's proof applies as to a pause.

A stale page is useless without the snapshot that matches it, which is the shard's one old disk. It revives one identity. A recovery since then ended a majority of the identities beside it, so it can elect nobody. Rule 5 keeps that true, and keeps it out of a second recovery. Without that rule the model found two losses, and both repeat in the prototype.

**Two exceptions are new.** A machine is reverted to memory that was saved while its node was down with a live page. Or an operator calls a node gone that later returns, and a survivor goes back to a former machine's page and its snapshot. Those two can elect. No rule in the group can tell either from a restart beside a death. `recover` assumes only that no disk is old when it is run, which does not cover this.

## After a reboot

All is as today.

| History | Outcome |
|---|---|
| A minority reboots, or all do and return | Goes on |
| A reboot beside a suspended member | Goes on |
| A power loss beside a voter that is dead, or dies meanwhile | Waits for it, or `recover --gone` |
| A **graceful** reboot within `grace` of a voter's death | Goes on, by its farewell |

Each stop must choose. If an identity could both say farewell and resume, one old disk would lose a write. So would letting a suspended member stand in for a dead voter. I keep suspension, since reboots during a zone's outage are certain at 400 nodes. Going further needs a directory that orders every shard's recovery. That was left.

A container with no host tmpfs reboots at every start. The Helm chart mounts one.

## The bugs

| Bug | Outcome |
|---|---|
| restart-beside-a-death, two-of-three-come-back, and zone-dies-during-restart on real processes | Closed. The last needs a restart in place |
| zone-dies-during-restart, stop-beside-two-silences, late-hand-over-voids-pledges, restart-in-a-move-beside-zone | Closed for a restart in place. Open after a plain SIGTERM |
| tester-core-1 | Closed for killed processes. Open after a power cut, and while a cluster forms |
| suspended-leaver-not-taken-back | Own fix: on suspending a silent voter, set `votersToRestore`, keep asking it, and take it back if it has a copy. Its test also expects an impossible order |
| third-zone-drops-voter | Own fix: `crowdingADomain` drops for a zone or rack only when two moves overlap. R13 covers the rest |
| last-of-directory-needs-salvage | Own fix, untried: the configuration names the suspended member as the one node that `RecoveryDecision.successor` may promote. Only on an operator's word, and only if its copy is whole. Model it first |
| dead-voter-has-no-spare | Own fix, untried: when `bestStopgap` refuses and no zone is down, shrink the directory to one voter in each zone |

## Traps

- **`Backup.java:88` relies on a new identity at each start.** With the prototype, `restore` accepts directories copied in turn, and refuses some good ones. Three tests in `BackupTest` and `LoopsTest` show it. Have nodes save their partners' latest starts, and compare those. This blocks the release.
- Resume after `markAsOldCopies` (`ClusterMembership.java:125`, `Loops.java:227`), and never under a `RestoreLimit`, a salvage or a founding.
- `Member.close` (`Member.java:394`) must not clear the entry. `newIncarnation` (`:126`) and `Replication.remove` (`Replication.java:140`) must.
- Store the term in `RaftLog.raiseTerm` (`RaftLog.java:118`). Candidates ask before they sync.
- Store the salt before the write (`SharedLog.java:243`), and the end before `durable` is used (`:283`). `StartHistory` won't do, since it can lag the log.
- `AnchorFiles.java:87` reads under a shared lock, and closing any channel drops a lock. Give pages their own directory, and remove idle ones, which the prototype does not.
- A joiner knows its cluster before its id. The prototype first named pages for node 0, and so failed silently. `status` must say when a node holds no page, or lost one without a reboot.
- Rule 5 must allow repeated votes for the same candidate (`Member.java:262`), or retries could go on for ever.
- A returning voter is not paced as a learner is (`Progress.java:259`). Time a rolling restart under load.
- Tests, the simulator and torture need both a kill and a reboot, or pages will hide the recovery code.
- `DoubtedEnd.java:15` keeps 16 starts, and relies on a new identity at each. A page that matches should settle the doubt.
- `RaftLog.writtenPosition` begins at 0, so a resumed replica would acknowledge a batch that no end record names yet (S12). Hold its answers for the first batch.
- Rewrite R4, the promise that a restarted node never votes before catching up, and the second assumption: a machine's memory never goes back.

## Upgrade

Until `finish-upgrade`, nodes say farewell and take new identities as today, so going back is unchanged. Then each takes its pages while it runs. The gate is for safety: 0.2.0 votes for two candidates under one identity.

## What was checked

The model is [Model.java](resuming/Model.java), which [check.sh](resuming/check.sh) runs, with its [results](resuming/results.txt). The prototype is [a patch](resuming/resuming.patch) against `6d3f2db9`, which resumes under protocol 11 and is unsafe beside 0.2.0. [A second](resuming/second-reading.patch) goes on top of it, and [a third](resuming/second-reading-model.patch) puts the same rules in the model. `-Dresume=true` gives every machine of the `raft` and `core` tests a page.

**The model** has today's recovery, farewells, pledges and suspension, with stale pages and one bad disk. It finds no loss or stale read in up to 49 million states a run, and finds one for each of ten parts of the rules removed. Any two untouched voters of three always serve. The bounds are small: at most one reboot, three entries, two elections and three recoveries, never all together, and less for five voters. `results.txt` lists them, and three runs that did not finish. A recovery is one step. It omits epochs, tombstones, checkpoints, F6 and R13.

**The prototype** flips seven `@KnownBug` tests, five of them with `-Dresume=true`, and passes the three scripts on real processes. 83 simulator seeds pass, 63 of them on an earlier draft. The two fixes break one test each in `KeepingCopiesTest` and `DrainedTooSoonTest`, which seem to rely on the leaver's bug.

**Not checked:** the gate (the prototype resumes under 11), a mixed cluster, a real reboot, torture, speed, and most of `core`'s tests.

## A second reading

The first draft lost confirmed writes in three ways, each with one old disk. Each repeats on the prototype. The rules above are corrected.

1. **A kill undoes rule 5.** A learner votes in a recovery, joins, and is killed before it syncs. It resumes, has forgotten its vote, and passes for having stayed. With an identity revived from a former machine, it recovers the old log. The model shows this once two reboots are allowed. **Rule:** the page holds that vote's term, and a log that has not reached it does not resume.
2. **A late farewell.** A revived identity knows nothing of the recovery that replaced it. A delayed farewell reaches it, it vouches, and the two go on from the old log. **Rule:** a resumed identity vouches only for a successor that is still in its farewell's term.
3. **A snapshot with memory.** A node is stopped, its virtual machine is saved, and is later reverted. Page and disk match, so one identity resumes twice. 0.2.0 survives this. **Rule:** a plain stop clears the page. A snapshot after a crash stays unsafe, as that of a running node always was. Nothing can close that, so the guarantees must say it.

By reading, a **copied page** does the same. So a page records the boot's id, and its file's inode and change time. A **deleted page** is safe, but its node must say farewell. Zero the old mapping before making another, since it may only have been moved.

**The reboot's price is not forced.** A stop that clears its page may say farewell. So SIGTERM stays as today, and only a restart in place keeps the page. That is asked for by `maintenance`, or by a second signal, which systemd's `RestartKillSignal=` can send. With every start a reboot, 23 of 68 tests of stops and recoveries failed under the draft, and none fails now. Saying farewell only when a voter is silent fails two, and leaves the third hole. Dropping the dead voter brings back pause-beside-a-stop. Dropping the leaver can't commit.

**The exception after `recover --gone` can't be closed** in the group. But it needs a survivor whose named identity ran on another machine. So record the machine with each start. In that case `recover --gone` asks for the operator's word that the former machine has rebooted, or that the gone node can't return.

**What held:** old disks on different nodes in turn, in the model, and 150 random runs with moves, epochs and lost pages. Loops, the collector, sessions, F6, R13 and the upgrade were only read. Two identities revived together skip F6's wait.
