# stale-name-takes-no-detour: a rolling restart failed calls while a program's DNS led to the wrong node

**Status.** Fixed. 0.1.0 has the same rule for links.

**Found by** [the test of the Helm chart](../kubernetes.md), once a program's names were 20 s behind the nodes'.

**How it showed.** Two nodes of a zone came back at each other's addresses, and were handed their shards. Until the program's DNS caught up, its calls to those shards were
refused or left unknown: 32 calls in each of two upgrades. No answer was wrong.

**Cause.** A link kept a node of another name for as long as DNS led there ([tester-ops-1](tester-ops-1.md)), since a seed may be spelt otherwise than its node. That node
answered the link's pings, so the link was not silent, and took no detour (N6).

**Fix.** A link turns a node down if maps have listed both names, since they are then two nodes. One that was made before the map came is closed at its next look-up.

**Tests.** `NamesTest.aNodeOfTheMapNeverStandsInForAnotherThoughDnsSaysSo`, and `test_an_upgrade_fails_no_call` in `deploy/test`. The simulator has no names.

**Cost.** Until DNS catches up, the link makes and drops a connection up to four times a second.
