/** Clusters of real processes on this machine, for {@code cluster up}, the demo, the benchmark and tests. */
package io.driftwood.admin.local;
