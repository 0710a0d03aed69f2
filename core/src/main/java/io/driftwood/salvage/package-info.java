/**
 * Salvage: to accept a loss is to make a new cluster, in place, on the nodes that are left. The former cluster may still be
 * running on nodes that are only cut off. It then has another id and secret, so the two pasts never meet.
 *
 * <p>{@link io.driftwood.salvage.Salvage} is the command's side, and {@link io.driftwood.salvage.SalvageRecord} has the rules
 * for a node. The command keeps nothing. Each node saves every step before it answers for it, so the steps are a round of Paxos
 * in which the only quorum is all the nodes of the plan.
 *
 * <ol>
 *   <li><b>Survey.</b> The command asks every listed node how it stands. Each must answer, or be named by the operator. An
 *       {@link io.driftwood.salvage.Assessment} says which groups can't be proved to have every confirmed write, and the operator
 *       must accept each of those. With a loss, the operator must also say that the silent nodes have stopped.
 *   <li><b>Freeze.</b> Every node that answers saves that it is frozen, under a new ballot, and restarts. From then on it neither
 *       serves nor replicates, so the logs that it reports are on its disk and stay as they are. It takes no order of an earlier ballot.
 *   <li><b>Plan.</b> The command assesses the frozen logs again, and draws one {@link io.driftwood.founding.FoundingPlan}. Every
 *       node that takes part saves it. Until all have, the salvage can be cancelled, or another plan made.
 *   <li><b>Switch.</b> Once all have saved it, the plan binds, and each node is told to carry it out. A command that finds it on all
 *       of them, or finds one that has switched, only finishes it. A node that has the plan and hears from the new cluster switches too.
 *   <li><b>Found.</b> The nodes restart as the new cluster, and found it as they would after a restore.
 *   <li><b>Hold.</b> After a loss, every object that is left is a root until an operator releases it (H10).
 *   <li><b>Latecomers.</b> A node of the former cluster that hears from the new one is frozen at once. When that has opened, its files
 *       are moved into a directory of their own, which nothing deletes, and it joins as an empty node.
 * </ol>
 */
package io.driftwood.salvage;
