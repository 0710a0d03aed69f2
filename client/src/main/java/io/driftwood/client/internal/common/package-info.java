/**
 * What every layer of a program uses: its clock and timers, the encoding of its messages, and how a piece of work ends.
 */
package io.driftwood.client.internal.common;
