package io.driftwood.routing;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A party that reaches a node only through a relay, since the link between the two is silent (N6).
 *
 * @param party a node's id, or a program's negated
 */
public record Detour(int party, int relay) {
    public void write(Writer out) {
        out.i32(party).i32(relay);
    }

    public static Detour read(Reader in) {
        return new Detour(in.i32(), in.i32());
    }
}
