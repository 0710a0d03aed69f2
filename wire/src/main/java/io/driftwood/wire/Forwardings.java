package io.driftwood.wire;

/**
 * T4: where some forwarders lead.
 *
 * @param pairs each forwarder's reference, and then its target
 */
public record Forwardings(long[] pairs) {
    public interface Visitor {
        void visit(long forwarder, long target);
    }

    public static Forwardings read(Reader in) {
        long[] pairs = in.longs();
        if (pairs.length % 2 != 0) throw new MalformedException("a forwarder must have one target");
        return new Forwardings(pairs);
    }

    public void write(Writer out) {
        out.longs(pairs);
    }

    public void forEach(Visitor visitor) {
        for (int i = 0; i < pairs.length; i += 2) visitor.visit(pairs[i], pairs[i + 1]);
    }
}
