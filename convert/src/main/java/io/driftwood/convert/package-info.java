/**
 * Brings the data directories of an earlier release into the current format, while the cluster is stopped. No node uses this.
 *
 * <p>A log's entries mean what the release that wrote them made of them. So that {@link io.driftwood.convert.Release release's} own
 * jars replay them, read-only and in another process, and all that crosses to this side is free of any layout.
 *
 * <ol>
 *   <li><b>Survey</b>, for each directory. Every copy of a shard is replayed to its very end, since a disk's commit index lags. The
 *       {@link io.driftwood.convert.Survey} says where each log ends, and what {@link io.driftwood.convert.LooseEnds} it has with
 *       other shards. A guard then keeps the nodes of every release off the directory, so that the survey stays true.
 *   <li><b>Plan</b>, once. {@link io.driftwood.convert.CopyChoice} takes the latest copy of each shard, as a full-restart recovery
 *       would, and refuses if a confirmed write could be in none of them. The {@link io.driftwood.convert.ConversionPlan} has the
 *       chosen copies' loose ends, and the plan for founding the new cluster.
 *   <li><b>Build</b>, for each directory. Each copy that has the chosen state is replayed again and described:
 *       objects under their references, the
 *       generations of the free slots, channels, roots and tickets. The {@link io.driftwood.convert.DescriptionLoader} ties up the
 *       loose ends as it builds each shard, which is then saved as a checkpoint, in a directory beside the old files.
 *   <li><b>Switch.</b> The old files are moved into a directory of their own, the new ones take their place, and the guard goes last.
 *       {@link io.driftwood.convert.NodeDirectory} can resume this from any point. No old file is ever written or deleted.
 *   <li>The nodes start, and found the cluster. Replication then copies each shard to any member that has not built it.
 * </ol>
 *
 * <p>To read a further format, list it in {@link io.driftwood.convert.ReleasedFormat}, and give it a reader, or its particulars, in {@code
 * src/main/resources/readers}. A new layout of the heap changes only {@code ShardBuilder}.
 */
package io.driftwood.convert;
