/**
 * The {@code bench} and {@code demo} commands. A {@link io.driftwood.bench.Job} is the freight workload from load to
 * audit; a {@link io.driftwood.bench.Trial} is one spell of it at one rate; and a {@link
 * io.driftwood.bench.BenchReport} defines every figure. See bench/README.md.
 */
package io.driftwood.bench;
