package io.driftwood.client.internal.channels;

/**
 * What a call asks a channel for. Calls with the same terms share their requests.
 *
 * @param most how many messages at once
 * @param leaseMs 0 for a lease that ends only by a release or the program's fence
 */
public record LeaseTerms(long channel, int most, long leaseMs) {
    /** For a plain receive, which acknowledges its message as soon as it has returned it. */
    public static LeaseTerms untimed(long channel) {
        return new LeaseTerms(channel, 1, 0);
    }
}
