/** Transactions other than the usual replan, each timed in a closed loop beside the order book: see bench/README.md. */
package io.driftwood.bench.scenario;
