# Kubernetes

**Decision.** Ship a chart and a script, and no operator. Test them against the real control plane as plain processes, with a stand-in kubelet whose
DNS is stale and whose addresses are reused. [The manual](../docs/operating/kubernetes.md) says how to use them.

## The problem

The usual chart for a database would harm this one. A rolling update ignores the disruption budget, and restarts every zone's StatefulSet at once. Pods that
start in order never start, since `/ready` needs three voters. And `init` in a hook can found a second cluster. There was no container engine to test with.

## The test

`deploy/test/run` starts etcd, the API server, the scheduler and the controllers of 1.34, in namespaces with no way out. Six nodes run in three zones, with TLS.
The stand-in gives each pod a network namespace, a read-only root made by Bubblewrap, the chart's user, and its volumes. It runs the probes, serves `kubectl exec`,
and writes hosts files from the real EndpointSlices. Nodes see a change after 1 s, and the program after 20 s. A pod never gets its last address, and if possible gets another's.
Eight threads write and read, about 350 entries a second, with the default deadline of 5 s and no retries. After each test a new program reads every confirmed entry.

| test, run once on 8 cores of a busy machine | entries confirmed meanwhile | failed calls | lost or wrong |
|---|--:|--:|--:|
| An upgrade | 38,268 | 0 | 0 |
| Two machines are drained, and their pods move. A second eviction is refused meanwhile | 20,889 | 0 | 0 |
| Every node is killed, and comes back at another address | 2,653 | 32, while all were down or out of the program's reach | 0 |
| A bad setting stops the upgrade at one zone, and is rolled back | 20,038 | 0 | 0 |
| Six nodes shrink to three | 8,585 | 0 | 0 |

It does not test the image, the real kubelet, cluster DNS, volumes, limits on memory, or `podman`. Volumes are directories of a tmpfs, so killing pods is no loss of power.
Both sides of the upgrade are the same build, and `RollingUpgradeTest` has the change of release. It takes about six minutes, and needs root, so CI leaves it out.

## What the first pass hid

With one lag of 5 s for everybody, every test passed at once. But nodes that are as late as the program can't get ready before it finds them. So the program's names were made staler:

| | failed calls in one upgrade | slowest write and read |
|---|--:|--:|
| Everybody's names 5 s late | 0 | 260 ms |
| The program's 20 s late, and the nodes' 1 s | 32 | 5 s, the deadline |
| The same, and no pod is ready until `dnsCacheSeconds` have passed | 32 | 5 s |
| The same, and [a link turns down the wrong node](bugs/stale-name-takes-no-detour.md) | 0 | 208 ms |

The wrong guess was that only the pace mattered, and that detours would cover one zone. They did not, while an old address led to another node.
The delay stays, since a program that has lost every zone's addresses has nobody to take a detour through. The fix has no result without it: that run hung in
`kubectl delete`, which went on waiting for pods that had been replaced. The script now waits only on the StatefulSet's status. The figures are from before that change.

## Options

| option | |
|---|---|
| Run commands in a node's pod | No further pod, but a second JVM under the node's limit on memory could have the node killed |
| Run each command as a Job | The script would have to collect logs and exit codes |
| **An idle pod, and `kubectl exec`** | Chosen |
| Sleep in the script, for DNS | It would not pace evictions. A delay of the readiness probe paces both |
| A value that permits shrinking | Helm would keep it for later upgrades. The chart instead compares its values with the StatefulSets, which `kubectl scale` changes first |

## Left

- `helm rollback` renders nothing, so it passes the check against shrinking.
- The script and an eviction can still begin in the same second, in different zones. Shards then wait, and lose nothing.
- The chart has no view server, backups or ServiceMonitor, and needs three zones, racks or machines to stand for them.
