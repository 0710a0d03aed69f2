# stray-seed-behind-a-name: a stray seed can still win if its cluster could be the one that the seeds name

**Status.** Fixed.

**Found by** working out what the fix of [stray-seed-takes-writes](stray-seed-takes-writes.md) misses.

**How it showed.** One of a program's seeds leads to another cluster, without credentials or with the same, and the rest are silent for a second. The program joins that cluster if no more than half of the seeds are silent and no more than half refuse it, if the stray one is a proxy or a second name that its node does not advertise, or if that cluster has forgotten enough nodes, with no trace of their addresses, for the silent seeds to have been its own.

**Cause.** A program is given only addresses, and is promised that one live seed suffices. In each of these cases it sees just what it would see of its own cluster with the other seeds retired. So no rule can keep both promises.

**What was tried first.** A seed's name is now compared by what it resolves to. Seeds that refuse the client count as strangers if they are the most. One that does not resolve is not counted, since a container's name often goes when it stops. And seeds that are down break a tie for the cluster that lists them: the script of stray-seed-takes-writes had passed only by a needless refusal.

Each forgotten node used to excuse any silent seed, so a cluster that had replaced one node passed for any other's, given three seeds. From protocol 10 the map keeps a hash of the last 256 forgotten addresses (`ForgottenNodes`), and those excuse only themselves.
Nodes that were forgotten before the upgrade or before a salvage still count as they did. It costs each map four bytes, and four for each such node. `SeedsTest.norOneWhoseClusterHasForgottenOtherNodesThanThose` failed without it.

**Fix.** A program [names its cluster](../seeds.md), and all of that guessing is deleted. Two clusters that are given one name can still be confused, unless the program gives the id.

**Cost.** Programs and commands that connect beyond loopback have to be given the name.

**Tests.** `SeedsTest.aSeedOfAnotherClusterIsNotJoinedThoughItAloneAnswers` and `withNoNameAClusterThatLacksAnySeedIsNotJoined`, whose first case was the one expected to fail; `ClusterChoiceTest`; `ClusterNamesTest`.
