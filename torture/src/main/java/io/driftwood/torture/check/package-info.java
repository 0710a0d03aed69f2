/** Checks a record against the promises in docs/guarantees.md. Nothing here knows how Driftwood works. */
package io.driftwood.torture.check;
