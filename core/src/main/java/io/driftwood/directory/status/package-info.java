/**
 * The cluster's status, and what is wrong in plain words. It is built off the loop from a {@link
 * io.driftwood.directory.status.StatusSnapshot}, and claims only what has been reported (journal/status.md).
 */
package io.driftwood.directory.status;
