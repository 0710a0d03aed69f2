/**
 * The old side of a conversion. These sources are no part of the build: {@code Release} compiles them against the jars of an
 * earlier release, and runs them in a process of their own. They are in that release's own package, so that they can see its state.
 *
 * <p>The files here are common to formats 3 and 7. Each of those has its {@code Particulars} in a directory of its own.
 */
package io.driftwood.shard;
