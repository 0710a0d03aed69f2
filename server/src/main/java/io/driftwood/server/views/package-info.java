/** A {@link io.driftwood.backup.views.ViewHost} on real sockets, files and threads. */
package io.driftwood.server.views;
