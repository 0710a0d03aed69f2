package io.driftwood.salvage;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Base64;

/** What the command tells one node. The answer to each is the node's {@link Standing}, and a repeat changes nothing. */
public sealed interface SalvageOrder {
    /** Only asks. */
    record Survey() implements SalvageOrder {}

    /** Stops the node for good, unless it has heard of a later ballot. A plan that it has saved stays saved. */
    record Freeze(long cluster, long ballot) implements SalvageOrder {}

    /** Has a node that is frozen under this very ballot keep the plan. */
    record Save(long ballot, FoundingPlan plan, Succession successor) implements SalvageOrder {}

    /** Has a node that has saved the plan for this cluster carry it out. */
    record Switch(long successor) implements SalvageOrder {}

    /** Has a node that is frozen under this very ballot run the cluster again. */
    record Thaw(long ballot) implements SalvageOrder {}

    enum Kind implements Coded {
        SURVEY(0),
        FREEZE(1),
        SAVE(2),
        SWITCH(3),
        THAW(4);

        private static final Codes<Kind> CODES = Codes.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** As the argument of {@link AdminCommand#SALVAGE}. */
    default String encode() {
        Writer out = new Writer();
        switch (this) {
            case Survey _ -> out.code(Kind.SURVEY);
            case Freeze freeze -> out.code(Kind.FREEZE).i64(freeze.cluster).i64(freeze.ballot);
            case Save save -> {
                save.plan.write(out.code(Kind.SAVE).i64(save.ballot));
                save.successor.write(out);
            }
            case Switch next -> out.code(Kind.SWITCH).i64(next.successor);
            case Thaw thaw -> out.code(Kind.THAW).i64(thaw.ballot);
        }
        return Base64.getEncoder().encodeToString(out.toArray());
    }

    /** @throws IllegalArgumentException if it is not in base 64 */
    static SalvageOrder decode(String argument) {
        Reader in = Reader.of(Base64.getDecoder().decode(argument));
        return switch (Kind.CODES.read(in)) {
            case SURVEY -> new Survey();
            case FREEZE -> new Freeze(in.i64(), in.i64());
            case SAVE -> new Save(in.i64(), FoundingPlan.read(in), Succession.read(in));
            case SWITCH -> new Switch(in.i64());
            case THAW -> new Thaw(in.i64());
        };
    }
}
