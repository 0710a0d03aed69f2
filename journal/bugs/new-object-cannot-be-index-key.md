# new-object-cannot-be-index-key: a transaction could not make an object and index a value by it

**Status.** Fixed in 0.3.0. Release 0.2.0 has it. It was also found as handle-index-refuses-new-object and handle-index-refuses-restore.

**Found by** three independent checks at `6d3f2db9`.

**How it showed.** A transaction created a customer, and put an order in a map that is indexed by its customer's handle. The `put` threw `BadArgumentException`, and changed nothing. So did `restore` of such a key, if it had to copy the customer.

**Cause.** The key of a handle is its object's id, which was chosen only as the commit was planned.

**Fix.** X19. In the body a key has a stand-in for the id, so the attempt's own searches find the entry. When the body returns, each index takes blanks for the stand-ins that are left in its changes, on the shards where a commit would put
those objects. It writes their ids into the keys, and only then looks for its leaves. The commit keeps those blanks. If it is planned again after a request that may have filled one, or that a follower may have seen, the body runs again with new ones.
They never go back to a pool. The id serves only as a key, so `Ref.id` still throws until the commit. A `Range` that was made with a stand-in is refused outside its attempt, where it would find nothing.

**Not chosen.** To take the blank when the id is first needed, as was proposed. The object may not be defined by then, or may grow out of its blank's room, and making a `Range` would have to wait for the cluster. To fill in the keys at the commit is too late, since a key decides its leaf.

**Tests.** `NewObjectAsKeyTest`, and the simulator's `NewObjectKeysTest`, whose commits keep meeting an object that has moved. It catches the planted `key-blank-not-kept` and `spent-key-blank-used-again`.

**Cost.** Counted, not timed. Such a transaction makes one more trip to the client's loop, and one to a shard if its pool is empty. A migration may run its body again, so `transactOnce` may report that as a conflict. A commit's keys are parsed once more if their index has handles.
