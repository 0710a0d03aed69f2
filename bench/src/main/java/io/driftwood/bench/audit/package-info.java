/** Checks that the benchmark's answers were right, and adds the structures that are hardest for the collector. */
package io.driftwood.bench.audit;
