/**
 * R4: how a group goes on when too many members have restarted for an election. Raft has no such step. It never goes on
 * from a log that may lack a committed entry, whatever an operator says: to accept a loss is to found another cluster.
 *
 * <ol>
 *   <li>A member that has no leader asks every possible member for a report, and finds the best log.
 *   <li>If all have answered, and the lost disks and one more are no majority of any possible configuration, the group
 *       needs nobody. The one more stands for an old disk, which can't be seen. Go to step 6.
 *   <li>Otherwise it counts the nodes that are silent, have lost their disks, or can't read their last write. If those
 *       are a majority of some possible configuration, they may have committed an entry by themselves, and it waits.
 *   <li>If they are not, it waits for an operator to excuse the silent nodes, and to vouch that no disk is old. The
 *       members check step 3 again at every report, so an excuse that comes late or is mistaken loses nothing.
 *       It needs no operator if the members themselves can prove, of a majority, that their disks are not old (R10, R11).
 *   <li>If only one possible member is left, its log has every entry, but it needs a new partner, of which the member
 *       that is gone knows nothing. So the directory first logs a new epoch, with that member as its heir. From then on no log of
 *       an earlier epoch is good, unless the heir takes part and shows that the new one has not begun.
 *   <li>All that take part give up their identities, and grant their votes to the best log in a new term.
 * </ol>
 */
package io.driftwood.raft.recovery;
