/** What programs sent and got back, and what was done to the cluster, as JSON lines. docs/torture.md has the format. */
package io.driftwood.torture.record;
