# How a cluster forms, and how a node finds it again

**Decision.** A cluster forms only when every seed says that it has no map. Forming only starts the directory's Raft group,
whose first entry makes the cluster's id.

## The problem

Nodes start with nothing but a few seed addresses, and nothing else may have to be installed or run. An empty disk
looks the same on the first day as after it has been replaced, so the danger is that nodes which have lost their disks
found a second, empty cluster beside the real one. A crash in the middle of forming must not make two clusters, or half
of one that needs an operator. And the directory has to be able to recover (R4) when there is no directory to ask.

## What was chosen

- **A node is its advertised address.** Its id is whatever the map lists for that address, so it gets it back with any
  disk. A data directory remembers its address, and the node refuses to start on it under another.
- **A cluster forms only when every seed (at least three) says that it has no map,** in answer to this very
  incarnation, and all list the same seeds. One seed that remembers is enough to stop it.
- **Forming decides nothing.** It only starts the directory's Raft group on the first three seeds (five, if there are
  five). The cluster's id and secret are that group's first entry, so consensus, which we already trust, is what makes
  them unique. Nothing about an attempt is saved: after a crash the seeds ask each other again, and whatever log there
  is goes through the ordinary level-up.
- **Maps pass between any two nodes.** Each node saves the latest. One that has lost touch with the coordinator asks a
  seed and a random peer; one with no map answers any frame from a cluster by asking its sender for the map.
- **Every frame between nodes ends with the cluster's id.** Addresses get reused, and a leftover node of an older
  cluster must not append to our logs or arm our shards. It is refused, and its log and health say why. The stamp is
  appended to the sender's own buffer, so it costs 8 bytes and no copy.

Rejected on paper: an `init` command (one more step, and a script that repeats it after disks are lost does the harm
anyway); a majority of seeds instead of all (two replaced disks of three would found a new cluster); and one seed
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

- If every seed loses its disk at once, and they find each other before any other node reaches one of them, they form
  a new cluster. The old nodes are refused and keep their data. List five seeds, on different hosts, in a large cluster.
- Forming waits for all the seeds, so list only three to five.
- A shard that was opened by a map which no surviving node ever saw is unknown [until its nodes return](forced-maps.md).
