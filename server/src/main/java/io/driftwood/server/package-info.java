/** A node as a process: the core on a real loop and disk, with its metrics, its health checks and its certificates. */
package io.driftwood.server;
