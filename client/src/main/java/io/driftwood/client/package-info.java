/**
 * The library that programs use. Start at {@link io.driftwood.client.Driftwood}.
 *
 * <p>Calls are encoded on the caller's thread and handed, through one queue, to the loop that runs {@link
 * io.driftwood.client.internal.ProgramProtocol}.
 */
package io.driftwood.client;
