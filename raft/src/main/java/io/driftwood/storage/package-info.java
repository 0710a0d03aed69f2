/**
 * What a node keeps on its {@link io.driftwood.storage.Disk}: one log that all its groups share, their checkpoints, and
 * a few named records. Start at {@link io.driftwood.storage.Storage}.
 *
 * <ul>
 *   <li><b>S1.</b> The log has one batch in flight, of whole blocks that hold nothing durable. So a crash tears only
 *       the last batch, and a failed write or sync is made good by repeating it.
 *   <li><b>S2.</b> Files are overwritten, not replaced. Every checksum is salted for one use of one file, so what an
 *       earlier use left there never passes.
 *   <li><b>S3.</b> Every segment opens with a summary of every group. Older segments matter only for their entries,
 *       and recovery knows which entries it should find.
 *   <li><b>S4.</b> A checkpoint becomes current through a record in the log, written after its file is durable.
 *   <li><b>S5.</b> A file is given up only when the records that made it needless are durable.
 *   <li><b>S6.</b> A read or write that fails is reported and tried again. It says nothing of what is on the disk: only
 *       bytes that were read and fail their checksum, or a file that the directory is known to lack, are damage.
 *   <li><b>S7.</b> The files of a copy that is damaged or set aside stay as they are, across restarts too, until the
 *       caller says that it has been replaced.
 *   <li><b>S8.</b> No write takes the files beyond the {@code disk} setting, not counting those that S7 keeps.
 *   <li><b>S9.</b> A node takes an entry or a copy only while there is room left for every group to checkpoint what it
 *       will then hold, and for the records that let the log be trimmed. Spare files or a file of zeros hold that room against others on the file system.
 *   <li><b>S10.</b> All that a restart would need is read back in the background. A file that fails is replaced from
 *       memory: a record by writing it again, a checkpoint by another, and a segment by checkpoints that make it needless.
 *   <li><b>S11.</b> Work that takes far longer than on a busy disk is reported as a failure is, until it is quick again.
 *   <li><b>S12.</b> A batch counts as durable only once its end is recorded in another file: after its own sync, or, if it is small, with a copy of it. A log
 *       that ends before that record, or whose record is lost, counts as a lost disk.
 * </ul>
 */
package io.driftwood.storage;
