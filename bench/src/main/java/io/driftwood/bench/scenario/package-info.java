/** Transactions other than the usual replan, each timed in a closed loop beside the order book: see docs/benchmark.md. */
package io.driftwood.bench.scenario;
