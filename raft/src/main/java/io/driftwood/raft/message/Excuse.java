package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * An operator's word that no disk of the group is old, and that these nodes will not answer (R4). It is never saved. It goes
 * to one identity and ends with that, so it can't be applied to a later outage, of which the operator has said nothing.
 *
 * @param gone empty if every node is up, and the group waits only because one of them has lost its disk
 */
public record Excuse(List<Integer> gone) implements RaftMessageBody {
    public Excuse {
        gone = List.copyOf(gone);
    }

    public static Excuse read(Reader in) {
        return new Excuse(in.list(Reader::i32));
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.EXCUSE;
    }

    @Override
    public void write(Writer out) {
        out.list(gone, (node, to) -> to.i32(node));
    }
}
