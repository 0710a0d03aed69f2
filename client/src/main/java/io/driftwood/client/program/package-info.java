/**
 * A program's side of the protocol: its lease, its requests, and what it tells the collector. It is internal to the
 * library. All of it runs on one loop, with no sockets, threads or clocks of its own, so the simulator runs it as it is.
 */
package io.driftwood.client.program;
