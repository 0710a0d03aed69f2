/**
 * A server of views. A view is a backup that is read where it lies, and is named by the instant of its cut. The server is no program and
 * no node, so it has no lease and no vote, and the cluster waits for it only as for any backup (V7).
 *
 * <ol>
 *   <li><b>Take.</b> The {@link io.driftwood.backup.views.ViewSchedule} has the {@link io.driftwood.backup.views.ViewStore} make a backup when one is
 *       due or asked for, and never sooner than a gap after the last. Those who ask share the next cut (V8).
 *   <li><b>Keep.</b> The {@link io.driftwood.backup.views.ViewShelf} ends views that are too old, and the oldest unheld ones if the next needs their room.
 *   <li><b>Load.</b> When a view gets a reader, its files are checked and indexed away from the loop. It is unloaded once it has had none for a while.
 *   <li><b>Serve.</b> The {@link io.driftwood.backup.views.ViewHost} hands each frame to the {@link io.driftwood.backup.BackupHeap} of the view that
 *       it names (V9).
 * </ol>
 */
package io.driftwood.backup.views;
