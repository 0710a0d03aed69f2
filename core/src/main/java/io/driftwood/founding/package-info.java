/**
 * Founding: making a new cluster on given states of its shards. A restore, a salvage and a conversion are each one.
 *
 * <p>The states may be of different moments, and some may be missing. The former cluster may still be running somewhere. So the new
 * one has another id and secret, and the two never meet (F4). No machine ever needs more than its own share of the data.
 *
 * <ol>
 *   <li><b>Plan.</b> The caller lists the copies that it has found, and says which shards may have lost writes. {@link
 *       io.driftwood.founding.FoundingPlan} picks the latest copy of each shard, whose node is then its <em>source</em>, and makes
 *       the new cluster's first map. If anything may be lost, that map begins a new <em>era</em>. The era is the top of every
 *       generation, so no reference that a lost write gave out can be given again (H2).
 *   <li><b>Switch.</b> The caller saves the plan on each node. When the node next starts, and before it speaks, {@link
 *       io.driftwood.founding.FoundingLogs} ends each chosen log with a configuration of the planned members. Another member's log
 *       gets the same end if it is the same log, is marked as not whole if it is an earlier one, and is otherwise given up. The
 *       directory and any shard with no copy start empty. The node then saves its new identity, and last of all erases the plan.
 *       A crash before that repeats the switch, which changes nothing more.
 *   <li><b>Copy.</b> Each group now looks as if all its members had restarted, and only the chosen log is whole. So the
 *       ordinary full-restart recovery (R4) goes on from that, and its leader fills the others.
 *   <li><b>Phases.</b> The coordinator's {@link io.driftwood.founding.FoundingDriver} takes every shard through the {@link
 *       io.driftwood.wire.FoundingPhase}s. A shard logs that it has entered a step before it works on it, and the directory logs
 *       the step's findings once every shard has finished. So a new leader of either resumes at the step that was under way, and
 *       may repeat all of it. If a migrant's copy names a birthplace that the map lacks, that shard is added, empty, and the
 *       relink is repeated (T7). The shards' side is {@code io.driftwood.shard.FoundingSteps}.
 *   <li><b>Open.</b> The directory passes over every program id and cycle number that a shard has seen. The next map has the type
 *       numbers in use (H8), and lets programs join and cycles run.
 * </ol>
 *
 * <p>A loss also begins a hold on all that is left (H10), which each shard logs before it finishes the last step.
 *
 * <p>A reference from an earlier era that names no object is <em>lost</em>. Nothing is kept for it: its era says so, for ever.
 */
package io.driftwood.founding;
