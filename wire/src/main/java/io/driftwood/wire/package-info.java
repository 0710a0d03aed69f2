/** What nodes and programs say to each other. Numbers are little-endian. */
package io.driftwood.wire;
