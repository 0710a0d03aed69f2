package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * R11. A farewell that a member leaves on its own disk: its identity has ended, in this term and with this log.
 *
 * @param sponsor the voter without which its successor is not to be trusted. An identity never names two
 * @param isUnanswered whether the sponsor was named without having answered, and so may be unable to vouch
 */
public record Pledge(Identity former, long term, LogPosition end, Identity sponsor, boolean isUnanswered) {
    public void write(Writer out) {
        former.write(out);
        end.write(out.i64(term));
        sponsor.write(out);
        out.bool(isUnanswered);
    }

    public static Pledge read(Reader in) {
        return new Pledge(Identity.read(in), in.i64(), LogPosition.read(in), Identity.read(in), in.bool());
    }
}
