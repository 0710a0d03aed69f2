/**
 * The directory is group 0. It holds the map, the programs and the cycle numbers, and is never on a request's path (R7).
 *
 * <p>This package has what it knows: the replicated {@link io.driftwood.directory.DirectoryState} with the records that
 * change it, and {@link io.driftwood.directory.NodeLiveness}, which its leader builds from heartbeats and never logs.
 * {@code placement} and {@code status} are functions of those two, and {@code coordinator} is the leader that acts on them.
 */
package io.driftwood.directory;
