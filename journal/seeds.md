# Choosing among seeds

**Decision.** Up to five seeds are asked at once, and the cluster that most of them answer for is joined. A refusal ends a connect only when most seeds have
refused and no other is left to wait for.

## The problem

The first refusal from any seed closed the client, so one node of another version, or an HTTP server at a reused address, failed a connect that the other seeds would have served.
And the first map won, so a seed that had become a node of another unsecured cluster could be given the program, or an operator's command.

## Options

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

## Left

A stray seed that answered alone used to win: see [stray-seed-takes-writes](bugs/stray-seed-takes-writes.md). It still can if the seeds are not written as the nodes advertise themselves. Only credentials rule that out, since a program is not told its cluster's name.
