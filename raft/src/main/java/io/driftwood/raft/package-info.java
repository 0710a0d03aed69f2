/**
 * Replicated groups: Raft (Ongaro and Ousterhout, 2014; "the thesis" is Ongaro's), for any {@link
 * io.driftwood.raft.StateMachine}. The rules R1 to R4 and R8 are in docs/internals/replication.md.
 *
 * <p>{@link io.driftwood.raft.Replication} has a {@code Member} for each group on its node. A member is in one {@code
 * Role}: {@code Recovering}, {@code Follower} or {@code Leader}. Like etcd's, this Raft has no I/O, threads or timers of its
 * own: frames come in, and at the end of each turn it sends what is due.
 */
package io.driftwood.raft;
