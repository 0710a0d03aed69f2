/**
 * The old side of a conversion. These sources are no part of the build: {@code Release} compiles them against the jars of an
 * earlier release, and runs them in a process of their own. They are in that release's own package, so that they can see its state.
 *
 * <p>Each format has a {@code FormatReader}, in its own directory. The files here are common to all of them, and so use only what
 * every release has had.
 */
package io.driftwood.shard;
