# timing-7: a backlog deposed one leader after another

**Status.** Fixed.

**Found by** the simulator, in one seed of 100.

**How it showed.** With ten thousand callers, a node took longer than an election over one program's backlog. The program then sent all of it to the next leader. When that seed no longer showed it, a pause of one node under the same load did, in five seeds of eight.

**Cause.** A session's windows counted frames, so 28,000 requests could be unanswered at one shard, and reach a leader at once. The earlier tries bounded them by the admission window, which grows.

**Fix.** `FrameWindow` also counts requests: about 1,024 reads and 1,024 writes at most. The rest wait in the client.

**Tests.** `OverloadTest` runs that scene on three seeds, or on as many as `-Doverload.seeds` says. `aFailoverUnderTenThousandCallersDeposesNoOtherLeader` is new. It fails on all three seeds without the bound. With it, seeds 1 to 40 of the older scene passed.

**Cost.** One program gets at most 1,024 writes done at one shard in a round trip: 10,000 a second if a commit takes 100 ms. Real processes were not measured.
