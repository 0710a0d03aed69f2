package io.driftwood.client.collections;

import io.driftwood.client.collections.Range.Bound;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** An index keeps the type of keys that it was built with. This turns a range of wider or narrower numbers into a range of those. */
record Widths(KeyCodec<?> own, String heaps) {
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

    /** A record's key is those of its simple parts, one after another. */
    private static List<String> partsOf(String kinds) {
        return List.of(kinds.replaceAll("[()]", "").split(", ", -1));
    }

    boolean differ() {
        return !own.matches(heaps);
    }

    /** Whether keys that round alike may be in another order in the index. Its bounds then take in more than the range. */
    boolean hasTies() {
        return differ() && (heaps.equals("Float") || (own.type().isRecord() && firstRounded() >= 0));
    }

    /** The first part that is a float on one side and a double on the other, or -1. */
    private int firstRounded() {
        List<String> from = partsOf(own.name());
        List<String> to = partsOf(kindsIn(heaps));
        return IntStream.range(0, from.size())
                .filter(part -> from.get(part).equals("Float") != to.get(part).equals("Float"))
                .findFirst()
                .orElse(-1);
    }

    /** Gives what keys that tie have in common: their parts up to that one, which is rounded. It takes a tree's key of this program's type. */
    UnaryOperator<byte[]> tie() {
        List<String> before = partsOf(own.name()).subList(0, firstRounded());
        List<KeyCodec<?>> skipped = before.stream()
                .filter(kind -> !kind.isEmpty())
                .<KeyCodec<?>>map(Widths::codecOf)
                .toList();
        KeyCodec<Float> floats = KeyCodec.of(Float.class);
        return key -> {
            Reader in = new Reader().wrap(key, 1, key.length - 1);
            for (KeyCodec<?> part : skipped) {
                var unused = part.reader().apply(in);
            }
            Writer out = new Writer().raw(key, 0, key.length - in.remaining());
            // A float's key is that of its double.
            floats.write(floats.reader().apply(in), out);
            return out.toArray();
        };
    }

    private static KeyCodec<?> codecOf(String kind) {
        return KeyCodec.named(kind.replace("enum", "String").replace("Handle", "Long"))
                .orElseThrow();
    }

    Scan.Bounds boundsOf(Range<?> range) {
        return differ() ? range.bounds(low -> convert(low, false), high -> convert(high, true)) : range.bounds();
    }

    private Bound convert(Bound bound, boolean isHigh) {
        if (own.type().isRecord()) return amongRecords(bound, isHigh);
        Number key = (Number) own.read(bound.start(), 0);
        if (WHOLE.contains(heaps)) return amongWhole(heaps, key.longValue(), bound.isAfter());
        if (heaps.equals("Double")) return amongDoubles(key.floatValue(), bound.isAfter());
        return hasTies() ? Bound.at(key.floatValue(), isHigh) : bound;
    }

    private Bound amongRecords(Bound bound, boolean isHigh) {
        List<String> from = partsOf(own.name());
        List<String> to = partsOf(kindsIn(heaps));
        Reader in = Reader.of(bound.start());
        Writer out = new Writer();
        for (int part = 0; in.remaining() > 0; part++) {
            String kind = from.get(part);
            if (kind.isEmpty()) continue;
            KeyCodec<?> codec = codecOf(kind);
            int start = bound.start().length - in.remaining();
            Object key = codec.reader().apply(in);
            if (part == firstRounded()) {
                float rounded = ((Number) key).floatValue();
                Bound ties = kind.equals("Float") ? amongDoubles(rounded, isHigh) : Bound.at(rounded, isHigh);
                return new Bound(out.raw(ties.start(), 0, ties.start().length).toArray(), ties.isAfter());
            }
            if (!WHOLE.contains(kind)) {
                out.raw(bound.start(), start, bound.start().length - in.remaining() - start);
                continue;
            }
            long number = ((Number) key).longValue();
            Bound nearest = amongWhole(to.get(part), number, bound.isAfter());
            out.raw(nearest.start(), 0, nearest.start().length);
            // No key has this number, so the parts after it decide nothing.
            if (nearestWhole(to.get(part), number) != number) return new Bound(out.toArray(), nearest.isAfter());
        }
        return new Bound(out.toArray(), bound.isAfter());
    }

    private static long nearestWhole(String kind, long key) {
        long least = -1L << ((Byte.SIZE << WHOLE.indexOf(kind)) - 1);
        return Math.max(least, Math.min(~least, key));
    }

    private static Bound amongWhole(String kind, long key, boolean isAfter) {
        long nearest = nearestWhole(kind, key);
        List<Number> widths = List.of((byte) nearest, (short) nearest, (int) nearest, nearest);
        return Bound.at(widths.get(WHOLE.indexOf(kind)), nearest == key ? isAfter : key > nearest);
    }

    /** By halving, it finds the least double that lies above the bound once it has been rounded. */
    private static Bound amongDoubles(float key, boolean isAfter) {
        if (Float.isNaN(key)) return Bound.at(Double.NaN, isAfter);
        long low = KeyCodec.toSortable(Double.NEGATIVE_INFINITY);
        for (long high = KeyCodec.toSortable(Double.NaN); low < high; ) {
            long middle = low + ((high - low) >>> 1);
            int order = Float.compare((float) KeyCodec.fromSortable(middle), key);
            if (order > 0 || (order == 0 && !isAfter)) high = middle;
            else low = middle + 1;
        }
        return Bound.at(KeyCodec.fromSortable(low), false);
    }
}
