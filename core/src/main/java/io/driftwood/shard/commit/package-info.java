/**
 * A shard's side of a transaction. Every member runs all of it, as it applies the log. docs/internals/transactions.md has the rules.
 *
 * <ol>
 *   <li>Ahead of need, a program leases blanks for its new objects ({@code BlankLeases}). So a commit holds only final references.
 *   <li>A commit is guards, edits and puts. The first pass ({@code Commits}) judges the guards, turns the edits into effects, and
 *       checks the puts and the room for everything together. It changes nothing, so a refusal has nothing to undo.
 *   <li>At the transaction's home, the second pass follows at once, and can't fail. It fills this shard's blanks, copies the other
 *       puts to the {@code Outbox}, and applies the effects ({@code EffectWriter}). That entry is the commit point.
 *   <li>Any other shard whose objects take part has prepared before that. It has made the first pass and its puts, and keeps its
 *       effects behind locks, with their room reserved and their references pinned.
 *   <li>The home puts its decision in the outbox too, unless a participant has tired of waiting and been told of an abort
 *       ({@code TransactionHome}).
 *   <li>The home's leader sends the outbox until it is acknowledged. The destination fills its blanks, and applies or drops the
 *       effects that it has kept ({@code TransactionParticipant}). A repeat changes nothing.
 * </ol>
 */
package io.driftwood.shard.commit;
