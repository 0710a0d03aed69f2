/**
 * A program's side of the protocol. It is internal to the library. All of it runs on one loop, with no sockets, threads
 * or clocks of its own, so the simulator runs it as it is.
 *
 * <p>{@link io.driftwood.client.internal.ProgramProtocol} connects the layers. Each uses only those before it: {@code
 * common}, {@code routing}, {@code rpc}, {@code roots}, {@code transactions}, {@code channels}, {@code lease}.
 */
package io.driftwood.client.internal;
