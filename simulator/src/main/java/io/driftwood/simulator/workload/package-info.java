/** Programs that use the public client, keep their own books, and check every answer that they get. */
package io.driftwood.simulator.workload;
