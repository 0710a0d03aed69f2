/**
 * The only code that names MicroRaft. {@link io.driftwood.raft.microraft.Consensus} drives it through its {@code impl}
 * classes, which promise nothing from one release to the next. So {@code MicroRaftContractTest} has a test for each thing
 * that is relied on.
 */
package io.driftwood.raft.microraft;
