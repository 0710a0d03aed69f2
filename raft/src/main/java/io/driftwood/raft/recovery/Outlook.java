package io.driftwood.raft.recovery;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What it would take for a group that has no leader to go on without the nodes that have not answered.
 *
 * @param doubt for {@link Verdict#MAY_LOSE}, what may be missing, as a sentence for an operator; otherwise empty
 */
public record Outlook(Verdict verdict, String doubt) {
    public static final Outlook NEEDS_NOTHING = new Outlook(Verdict.NEEDS_NOTHING, "");
    public static final Outlook NEEDS_EXCUSE = new Outlook(Verdict.NEEDS_EXCUSE, "");
    public static final Outlook NEEDS_EPOCH = new Outlook(Verdict.NEEDS_EPOCH, "");

    public static final Outlook NO_DATA = mayLose("No node that is left has any of its data.");

    /** From the best to the worst. */
    public enum Verdict implements Coded {
        /** It has a leader, or may yet get one by itself. */
        NEEDS_NOTHING(0),
        /** Those that have answered have every committed entry, unless a disk is old. It waits for an operator's excuse. */
        NEEDS_EXCUSE(1),
        /** The same, but one member is left. The directory must first give it a new epoch, and a node to share it with. */
        NEEDS_EPOCH(2),
        /** Nothing proves that they have every committed entry, so no word of an operator's makes this group go on. */
        MAY_LOSE(3);

        private static final Codes<Verdict> CODES = Codes.of(Verdict.class);

        private final int code;

        Verdict(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static Outlook mayLose(String doubt) {
        return new Outlook(Verdict.MAY_LOSE, doubt);
    }

    public void write(Writer out) {
        out.code(verdict).string(doubt);
    }

    public static Outlook read(Reader in) {
        return new Outlook(Verdict.CODES.read(in), in.string());
    }
}
