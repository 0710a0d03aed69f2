/**
 * A backup of a running cluster: every shard's state as of one instant. It is what a power cut at that instant could have left, so it
 * has whole transactions, every write that was confirmed before, and no reference to anything that it lacks, garbage aside.
 *
 * <ol>
 *   <li><b>Expect.</b> The {@link io.driftwood.backup.BackupRun} gets the map from the coordinator, and tells one follower of each shard to
 *       expect a cut. It also calls every leader once. So a shard that is absent fails the backup before any other is held up.
 *   <li><b>Cut.</b> Each leader logs a cut, and proposes nothing after it for the moment. Reads go on, and writes gather.
 *   <li><b>Release.</b> Once all have answered, all are released. That is the instant. Each leader says whether it has proposed nothing since
 *       its cut, and has a majority confirm that it still leads (K1). A leader that is not released in time goes on by itself, and the
 *       run then begins again with a longer limit.
 *   <li><b>Check the map.</b> A shard that has opened meanwhile may have objects that the others point to, so the run begins again.
 *   <li><b>Copy.</b> Each of those followers writes a checkpoint at just the cut (K2), and the run reads it through the node's {@link
 *       io.driftwood.backup.BackupSource}. A checkpoint has the shard's locks, outbox and moves, so no message in flight is needed.
 *       The member keeps it across a restart (K3), and the {@link io.driftwood.backup.BackupCopy} goes on where it was. If it has been
 *       lost, the run begins again.
 *   <li>The {@link io.driftwood.backup.Manifest} is saved last, and makes the files a backup.
 * </ol>
 *
 * <p>A {@link io.driftwood.backup.RestorePlan} shares the shards out among any nodes, which then found a cluster on them. A {@link
 * io.driftwood.backup.BackupHeap} serves reads from the files instead.
 */
package io.driftwood.backup;
