/** Waiting for a change to what a transaction has read (W1 to W4). */
package io.driftwood.client.internal.watches;
