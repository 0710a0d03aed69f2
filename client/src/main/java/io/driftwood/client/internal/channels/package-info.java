/**
 * Sending to channels in order, and receiving from them without losing a message (T2).
 */
package io.driftwood.client.internal.channels;
