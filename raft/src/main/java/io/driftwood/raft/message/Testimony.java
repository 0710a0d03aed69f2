package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R10. What a member knows of which copies are not old. It stays true however late it arrives.
 *
 * @param selves the latest identities that the member has had, all in one process and with one copy
 * @param pledge the latest on its disk (R11). All else is from memory
 */
public record Testimony(
        List<Identity> selves,
        List<Voucher> vouchers,
        @Nullable Pledge pledge) {
    public static final Testimony NONE = new Testimony(List.of(), List.of(), null);

    /**
     * The successor has all that the former identity had at its farewell, and the member that says so had voted in no
     * recovery between the two.
     */
    public record Voucher(Identity former, Identity successor, boolean isFromSponsor) {
        public void write(Writer out) {
            former.write(out);
            successor.write(out);
            out.bool(isFromSponsor);
        }

        public static Voucher read(Reader in) {
            return new Voucher(Identity.read(in), Identity.read(in), in.bool());
        }
    }

    public void write(Writer out) {
        out.list(selves, Identity::write).list(vouchers, Voucher::write).bool(pledge != null);
        if (pledge != null) pledge.write(out);
    }

    public static Testimony read(Reader in) {
        return new Testimony(in.list(Identity::read), in.list(Voucher::read), in.bool() ? Pledge.read(in) : null);
    }
}
