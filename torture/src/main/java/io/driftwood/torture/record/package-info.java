/** What programs sent and got back, and what was done to the cluster, as JSON lines. torture/README.md has the format. */
package io.driftwood.torture.record;
