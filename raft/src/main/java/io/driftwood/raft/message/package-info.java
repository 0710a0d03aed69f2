/**
 * One class for each message between members, which alone reads and writes it. A frame is a {@link
 * io.driftwood.raft.message.RaftHeader} and then one of them.
 *
 * <p>Most are records. The four that every write or read meets are flyweights, so that they cost no allocation: their
 * owner keeps one, and fills it with {@code set} or {@code read}.
 */
package io.driftwood.raft.message;
