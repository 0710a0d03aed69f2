/** A node's data directory on a real file system. journal/shared-log.md has the measurements that shaped it. */
package io.driftwood.server.disk;
