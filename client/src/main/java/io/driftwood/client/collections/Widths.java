package io.driftwood.client.collections;

import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.Range.Bound;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/** An index keeps the type of keys that it was built with. This turns a range of wider or narrower numbers into a range of those. */
record Widths(KeyCodec<?> own, IndexDeclaration heaps) {
    static final String REPLACE_IT = ". Add an index with another name, and drop this one";

    private static final List<String> WHOLE = List.of("Byte", "Short", "Integer", "Long");

    static boolean areOfOneKind(KeyCodec<?> own, String heaps) {
        String kinds = kindsIn(heaps);
        return own.matches(own.name() + heaps.substring(kinds.length()))
                && widest(own.name()).equals(widest(kinds));
    }

    private static String kindsIn(String declaration) {
        return declaration.split(" as ", 2)[0];
    }

    private static String widest(String kinds) {
        return kinds.replace("Float", "Double")
                .replace("BigInteger", "BigDecimal")
                .replaceAll(String.join("|", WHOLE), "Long");
    }

    /** A record's key is those of its simple parts, one after another. A record with no components has none. */
    static List<String> partsOf(String kinds) {
        return List.of(kinds.replaceAll("[(),]", " ").strip().split(" +", -1));
    }

    /** @throws WrongTypeException if the keys of a range need not lie together in the index */
    Scan.Bounds boundsOf(Range<?> range) {
        if (own.matches(heaps.keys())) return range.bounds();
        List<String> from = partsOf(own.name());
        List<String> to = partsOf(kindsIn(heaps.keys()));
        for (int part = 0; part < from.size(); part++) {
            boolean lacksDigits =
                    from.get(part).equals("Double") && to.get(part).equals("Float");
            // Doubles that round alike are in an order of their own, which comes before that of any later part.
            boolean hidesOrder =
                    from.get(part).equals("Float") && to.get(part).equals("Double") && part + 1 < to.size();
            if (lacksDigits || hidesOrder)
                throw new WrongTypeException("the index '" + heaps.name() + " by " + heaps.keys()
                        + "' can't be searched by " + own.declaration() + ", since a float rounds a double"
                        + REPLACE_IT);
        }
        return range.bounds(bound -> convert(bound, from, to));
    }

    private static Bound convert(Bound bound, List<String> from, List<String> to) {
        Reader in = Reader.of(bound.start());
        Writer out = new Writer();
        boolean isAfter = bound.isAfter();
        for (int part = 0; in.remaining() > 0; part++) {
            String kind = from.get(part);
            int start = bound.start().length - in.remaining();
            Object key = codecOf(kind).reader().apply(in);
            if (WHOLE.contains(kind)) {
                long number = ((Number) key).longValue();
                long nearest = nearestWhole(to.get(part), number);
                append(
                        out,
                        List.of((byte) nearest, (short) nearest, (int) nearest, nearest)
                                .get(WHOLE.indexOf(to.get(part))));
                // No key has this number, so the parts after it decide nothing.
                if (nearest != number) return new Bound(out.toArray(), number > nearest);
            } else if (key instanceof Float rounded
                    && !rounded.isNaN()
                    && !to.get(part).equals(kind)) {
                append(out, leastDoubleBeyond(rounded, isAfter));
                isAfter = false;
            } else {
                out.raw(bound.start(), start, bound.start().length - in.remaining() - start);
            }
        }
        return new Bound(out.toArray(), isAfter);
    }

    private static void append(Writer out, Object key) {
        byte[] bytes = KeyCodec.encodeAlone(key);
        out.raw(bytes, 0, bytes.length);
    }

    static KeyCodec<?> codecOf(String kind) {
        return KeyCodec.named(kind.replace("enum", "String").replace("Handle", "Long"))
                .orElseThrow();
    }

    private static long nearestWhole(String kind, long key) {
        long least = -1L << ((Byte.SIZE << WHOLE.indexOf(kind)) - 1);
        return Math.max(least, Math.min(~least, key));
    }

    /** By halving, it finds the least double that lies above the bound once it has been rounded. */
    private static double leastDoubleBeyond(float key, boolean isAfter) {
        long low = KeyCodec.toSortable(Double.NEGATIVE_INFINITY);
        for (long high = KeyCodec.toSortable(Double.NaN); low < high; ) {
            long middle = low + ((high - low) >>> 1);
            int order = Float.compare((float) KeyCodec.fromSortable(middle), key);
            if (order > 0 || (order == 0 && !isAfter)) high = middle;
            else low = middle + 1;
        }
        return KeyCodec.fromSortable(low);
    }
}
