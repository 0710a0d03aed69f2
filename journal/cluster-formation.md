# How a cluster forms, and how a node finds it again

**Decision.** A cluster is founded only when an operator orders it, and every seed says that it has no map. Founding only starts the
directory's Raft group, whose first entry makes the cluster. A node joins only a cluster of the name in its settings.

## The problem

Nodes start with nothing but a few seed addresses, and nothing else may have to be installed or run. An empty disk
looks the same on the first day as after it has been replaced, so the danger is that nodes which have lost their disks
found a second, empty cluster beside the real one. A crash in the middle of forming must not make two clusters, or half
of one that needs an operator. And the directory has to be able to recover (R4) when there is no directory to ask.

## What was chosen

- **A node is its advertised address.** Its id is whatever the map lists for that address, so it gets it back with any
  disk. A data directory remembers its address, and the node refuses to start on it under another.
- **A cluster is founded only when every seed (at least three) says that it has no map,** in answer to this very
  incarnation, and all have the same name and seeds. One seed that remembers is enough to stop it.
- **Each of them must also have an order,** from `driftwood init`. It is kept in memory only, so no restart founds a cluster, on
  whatever disks. `init` repeats it until every seed has the map.
- **Founding only starts the directory's Raft group,** on the first three seeds (five, if there are five). The cluster's map and secret
  are that group's first entry, so consensus, which we already trust, is what makes them unique. After a crash the seeds ask each
  other again, and whatever log there is goes through the ordinary level-up.
- **The seeds save the new id first.** The first draws it, and the others follow. A seed that has begun a log takes no map with
  another id, even if it hears of a cluster with the right name: the two logs have the same first terms, and would be taken for one.
- **A name in the settings says which cluster a node is for.** An id there would do that too, but founding twice with the same settings
  would then make two clusters that could not tell each other apart.
- **Maps pass between any two nodes.** Each node saves the latest. One that has lost touch with the coordinator asks a
  seed and a random peer; one with no map answers any frame from a cluster by asking its sender for the map, which it is given only if the names agree.
- **Every frame between nodes ends with the cluster's id.** Addresses get reused, and a leftover node of an older
  cluster must not append to our logs or arm our shards. It is refused, and its log and health say why. The stamp is
  appended to the sender's own buffer, so it costs 8 bytes and no copy.

At first there was no order and no name: blank seeds founded a cluster by themselves, and `init` was rejected as one more step. That
cost [a second, empty cluster](bugs/operations-3.md) and [two clusters that merged](bugs/operations-4.md).

Rejected on paper: a setting that allows founding (it stays in the file, and acts at the next restart); formatting each seed's disk
(an old copy of it would found again); a majority of seeds instead of all (two replaced disks of three would found a new cluster); and one seed
drawing the id and announcing it. That last needs saved "forming" states, tickets against late announcements, and a way
to abandon an attempt: a second consensus protocol, in front of the first.

## Wrong guesses

`BootstrapTest` restarts seeds up to seven times while they form, always wiping the disk of one of them, with delays of
up to 60 ms. It runs 150 seeds in the build (`-Dseeds=N` for more), and passed 10,000 after these fixes.

1. *Every seed can write the first entry, as a shard's founders do.* Found by reading. A shard's founders all read one
   map. Seeds each gather their own list of incarnations, and after a restart two lists can differ. Only the first seed
   writes it now, and only if no seed has any log.
2. *The first map can be committed as soon as there is a leader.* Found by the test. Two seeds committed it, one of them
   lost its disk, and the third had never had the log. R4 rightly saw two empty disks of three, and waited for an
   operator. The first map now waits until every founder has the log.
3. *A first seed that is elected and then loses its disk, before anyone has its entries, is too rare to matter.* The
   test found it within 3,000 seeds: it founded again, won the same term again, and a follower met two leaders of one
   term. Seeds now report their terms, and the founder stands only in later ones.

## Forcing the directory on

If the directory loses its majority for good, any node can take `recover 0`. It asks every node for its report and its
map, and writes a map of the next epoch whose version is above any that the old epoch can have reached. The new leader
adopts that map, and skips ahead in program ids, cycle numbers, node ids and shard ids, since lost entries may have
given some out. Shards that the map shows as opening are taken to be open, because a lost entry may have opened them.
This works with no log left at all: the directory holds nothing that the nodes' maps and some skipping can't replace,
except the list of programs, which then all expire.

## Limits

- If every seed loses its disk, no other node reaches them, and `init` is run again, they found a new cluster. The old nodes are
  refused and keep their data.
- Two clusters that are given one name are kept apart only by their ids, which an empty node does not have.
- Forming waits for all the seeds, so list only three to five.
- A shard that was opened by a map which no surviving node ever saw is unknown [until its nodes return](forced-maps.md).
