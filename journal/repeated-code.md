# Repeated code

**Decision.** Merge two places only if a change to one would have to be made in the other. Leave what Java makes us spell out.

At `2ded6fbb`, 1,306 pairs of places shared six lines, but 1,212 of those only in shape, with other names. Of the 200 largest, those in product code that are the same to the letter were read.
None held logic worth merging, and those alike in shape are mostly lists of fields or of options. So methods with a branch or a loop were compared by their runs of six tokens. That gave 44 pairs, of which about half were read.

| merged | into |
|---|---|
| Deleting a tree, in `admin` and `embedded` | `FileTrees.delete` |
| Listing a directory without `lost+found`, three times | `FileTrees.list` |
| What a cluster may be called, in a node and in a list of seeds | `ClusterNames` |
| Serving HTTP or saying why not, in a node and in the view server | `PageServer.serve` |
| Reading a file of JVM options, in `bench` | `LocalNode.optionsIn` |

| left | why |
|---|---|
| The `with` methods of `ClusterMap`, `NodeSettings`, `ReplicationSettings` and `Traffic` | A record has no other way to change one component |
| The field, constructor and `code()` of each `Coded` enum | An enum can't inherit them, and [the codes must be explicit](golden-bytes.md) |
| `Access`'s records, and `MicroRaftElections`' builders | Each is a row of a table. The builders share no type |
| `convert`'s readers | Each is compiled against its own release |
| `Os.delete` in `torture` | It judges from outside, and does not depend on `server` |
| `size` in `EndRecord` and `NamedRecords`, `make` in two balancers, `playInOneOf` in two workloads, and a node's incarnation in two of torture's faults | **These are real,** of three to six lines each, and still to do |

**Dead code** was found by comparing every compiled method with every call. Gone are `Heap.leasable`, `ShardSelector.isShortOfRoom`, `Slot.hasMore`, `NodeSettings.with(CollectorSettings)` and `ForwardingCache.clear`.
The last had had no caller since `78942a13`, yet every `Request` still had a field for counting its calls. Outside the simulator and the public API, seventeen more methods are called only by tests, and stay.
What serves old programs is all protocol 10's: legacy indexes, and `ForgottenNodes`.
