/**
 * The old side of a conversion. These sources are no part of the build: {@code Release} compiles them against the jars of an
 * earlier release, and runs them in a process of their own. They are in that release's own package, so that they can see its state.
 *
 * <p>The files here are common to all formats. {@code ReleasedFormat} says which of those in the directories below each one adds.
 */
package io.driftwood.shard;
