/**
 * How a frame gets to a node: straight there, or through one other. It lies beneath the protocols, which see only links.
 * Frames may be lost, repeated and reordered in any case, so nothing here bears on safety. docs/internals/routing.md has the rules.
 */
package io.driftwood.routing;
