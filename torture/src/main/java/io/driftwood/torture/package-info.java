/**
 * Checks Driftwood's promises from outside, on real processes under faults. It uses only the public client and the
 * operating system. docs/guarantees.md has the promises, and torture/README.md says how a run goes.
 */
package io.driftwood.torture;
