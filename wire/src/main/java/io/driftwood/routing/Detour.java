package io.driftwood.routing;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A party that reaches a node only through a relay, since the link between the two is silent (N6).
 *
 * @param party a node's id, or a program's negated
 */
public record Detour(int party, int relay) {
    /** The party is a node that does not answer on the direct link, and may itself be down. From version 10 of the protocol on. */
    public static final int NO_RELAY = 0;

    /** The same, of a node that has yet to give its first answer, and has not been asked for long. */
    public static final int UNPROVEN = -1;

    public void write(Writer out) {
        out.i32(party).i32(relay);
    }

    public static Detour read(Reader in) {
        return new Detour(in.i32(), in.i32());
    }
}
