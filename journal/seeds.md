# Choosing among seeds

**Decision.** A program or a command names its cluster, by name or id, and joins no other. It may leave the name out only if every seed is on loopback and is in the cluster's map.
A node gives the name and the id at the end of its welcome. The voting that came before is deleted.

## The problem

A program was given only addresses, and was promised that one live seed suffices. So a stray seed that answered alone looked just like its own cluster with the other seeds retired
([stray-seed-behind-a-name](bugs/stray-seed-behind-a-name.md)). Four rounds of rules about majorities, ties and forgotten nodes had each left a case, and one had refused a good cluster.
FoundationDB and TigerBeetle have the client say which cluster it means.

## Options

| question | option | |
|---|---|---|
| Where the name travels | In the map | The map's form follows the protocol in force, so no name would work until `finish-upgrade` |
| | In the hello, for the node to check | An old node ignores what follows the fields that it knows, and would welcome anyone |
| | **At the end of the welcome** | Chosen. Old clients ignore it, one upgraded seed is enough, and a node that has no map yet can still give it |
| Old nodes, which give no name | Take their silence for a match | The bug would stay for as long as any old cluster does |
| | Ask them with `found NAME` | Only an operator may |
| | **Take the id, which every map has** | Chosen. The refusal prints it. `init` goes by the id too, once the nodes have owned to the name |
| After a salvage | Let the former name lead to the new cluster | Nodes that were left out may still run under it, and a program would follow a loss of data without anyone's word |
| | **Only the new name** | Chosen. `salvage` itself takes a former one, so that it can be run again as it was typed |
| Two clusters with one name | The first to answer | Worse than voting, for a copied settings file or a node left over from a cluster that was wiped |
| | Wait for every seed | One paused seed would stop every connect |
| | **Wait up to 250 ms, and refuse if two fit** | Chosen. It is no guarantee, and the id is. A connect waits only if a seed neither answers nor hangs up |
| When to stop trying | When most seeds are of another cluster | In a rolling upgrade the one seed that tells its name may be restarting |
| | **When all are, or most have refused the credentials** | Chosen. With no name it stops a second after the first map, since only look-ups could change the answer |

## What reading turned up

- A command with one seed went to it at once, before any map, and with no cluster's id. Now only `status` goes to a seed that has given no map, since no such node carries out anything else. Its answer is dropped if a map comes first.
- `salvage` asks nodes by address, so the client's choice did not cover it. It took the cluster of the first seed that answered. It now checks the seeds' standings against the name.
- A wrong guess: the first draft had a salvage rewrite a local cluster's `name` file. The nodes that it had left out would then have refused to start, since they set their data aside only under the former name. The new name has a file of its own.
- The first version made the client 45 lines larger, though the voting had gone: its errors say much more. Putting the id in the welcome too let `ReplacementCheck` go, which had opened a second client every 5 s to ask a silent cluster's nodes whose they were.
- The simulator's programs were first given a fixed name, so after a salvage none could join, and one seed in six failed. They now take the new cluster's id, as an operator would have them do.
- Torture forgets seeds and restores under a new name in mid-round, so its programs read the name from a file at each connect.

## A node's host

`host` used to default to the machine's name, which in a container is the container's. So three on one machine passed for three hosts, and one failure could take every copy. No test inside a container can tell, so a new node that listens
beyond loopback must be told. An existing node takes the label in its saved map. To go on using the machine's name was simpler, but a node whose `host` line was dropped would then have changed its label unnoticed.

## The first design: voting, until `d0293a16`

The first refusal from any seed closed the client, so one node of another version, or an HTTP server at a reused address, failed a connect that the other seeds would have served.
And the first map won, so a seed that had become a node of another unsecured cluster could be given the program, or an operator's command.

### Its options

| option | |
|---|---|
| Fail only when every seed has refused | A wrong token with one seed down would take the whole timeout to report |
| Fail when every seed has refused or is down | One stray seed would fail a connect while the good one restarts |
| **Fail when most have refused, and the rest are down** | Chosen. Otherwise the reasons go into the error at the timeout |
| Take the first listed seed's cluster | A silent first seed delays every connect, and a stray first seed always wins |
| Wait for every seed | One silent seed costs each connect the whole wait |
| **Stop as soon as the lead cannot be drawn level** | Chosen. Two of three agreeing costs no wait. One silent seed of two costs 0.25 s, and two of three 1 s |
| Break a tie by order or by lot | It may write to the wrong cluster, so it is an error |

A command used to go to a seed along with the first request for a map. With several seeds it now waits for the choice, or for its first resend after 0.3 s, since a cluster that has not formed gives no map.

### What it left

A stray seed that answered alone used to win: see [stray-seed-takes-writes](bugs/stray-seed-takes-writes.md). It still can if the seeds are not written as the nodes advertise themselves. Only credentials rule that out, since a program is not told its cluster's name.
