package io.driftwood.client.internal.channels;

/**
 * A message that the program still had when it ended (T2).
 *
 * @param mayBeBack whether a request to put it back had left, and was not answered
 */
public record StrandedMessage(long channel, byte[] image, boolean mayBeBack) {}
