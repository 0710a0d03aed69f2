/** Production nodes on simulated machines, and what can be seen of them from above. */
package io.driftwood.simulator.cluster;
