package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import java.util.Arrays;

/**
 * A message that has been leased to this program. It is still in its channel.
 *
 * @param acknowledgement names the lease
 */
public record HeldMessage(LeaseTerms terms, Access.Acknowledge acknowledgement, byte[] image) {
    /** One of the results of LEASE. */
    static HeldMessage read(LeaseTerms terms, Reader in) {
        var acknowledgement = new Access.Acknowledge(terms.channel(), in.i64(), in.i32());
        int at = in.position();
        return new HeldMessage(terms, acknowledgement, Arrays.copyOfRange(in.array(), at, at + ObjectLayout.skip(in)));
    }
}
