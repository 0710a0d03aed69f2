package io.driftwood.wire;

/**
 * What the salvages that a cluster's data has been through have left in its map. It is empty before {@link #SINCE_PROTOCOL}.
 *
 * @param hold H10: what the latest salvage with a loss has kept, until an operator releases it
 * @param eraClusters H11: for each of the first eras, the former cluster that its objects' ids name. Later ones name this cluster
 */
public record Salvages(Hold hold, long[] eraClusters) {
    public static final int SINCE_PROTOCOL = 11;
    public static final Salvages NONE = new Salvages(Hold.NONE, new long[0]);

    /** While it is on, every object of an earlier era is a root. The founding counts those, in its last step. */
    public record Hold(boolean isOn, long objects, long bytes) {
        public static final Hold NONE = new Hold(false, 0, 0);
        public static final Hold UNCOUNTED = new Hold(true, 0, 0);

        public Hold plus(Hold more) {
            return new Hold(isOn || more.isOn, objects + more.objects, bytes + more.bytes);
        }

        public void write(Writer out) {
            out.bool(isOn).i64(objects).i64(bytes);
        }

        public static Hold read(Reader in) {
            return new Hold(in.bool(), in.i64(), in.i64());
        }
    }

    public boolean isEmpty() {
        return !hold.isOn && eraClusters.length == 0;
    }

    public void write(Writer out) {
        hold.write(out);
        out.longs(eraClusters);
    }

    public static Salvages read(Reader in) {
        return new Salvages(Hold.read(in), in.longs());
    }
}
