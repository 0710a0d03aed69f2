package io.driftwood.wire;

import java.util.stream.IntStream;

/**
 * What a cluster has inherited from those on whose data it was founded. It is in every map. But for the hold, it changes only
 * during the founding, which may add emptied shards, and as that ends. So every program knows it for certain.
 *
 * @param era how many of those foundings may have lost writes. It is the top of every generation that the cluster gives out (H2)
 * @param typesEra the latest era that began with a loss on the roots' shard, which keeps the declarations of types. Or 0
 * @param reservedTypes how many type numbers, from {@link ObjectLayout#FIRST_DECLARED_TYPE}, inherited objects may have (H8)
 * @param isFounding whether the founding is still under way. No program joins and no cycle runs until it has ended
 * @param older the groups that the latest founding went on with from a copy that may lack writes, in order
 * @param emptied the shards of which it had no copy at all, in order
 * @param salvages only a {@link ClusterMap} writes these, since it knows the version
 */
public record Ancestry(
        int era, int typesEra, int reservedTypes, boolean isFounding, int[] older, int[] emptied, Salvages salvages) {
    public static final int MAX_ERA = (1 << (Refs.GENERATION_BITS - Refs.COUNT_BITS)) - 1;

    /** That of a cluster which began empty. */
    public static final Ancestry NONE = converted(0, 0);

    public Ancestry(int era, int typesEra, int reservedTypes, boolean isFounding, int[] older, int[] emptied) {
        this(era, typesEra, reservedTypes, isFounding, older, emptied, Salvages.NONE);
    }

    /** That of data from a release in which each shard counted its own losses. */
    public static Ancestry converted(int era, int typesEra) {
        return new Ancestry(era, typesEra, 0, false, new int[0], new int[0]);
    }

    /** Whether the latest founding may have lost anything. */
    public boolean hasLoss() {
        return older.length + emptied.length > 0;
    }

    public boolean mayHaveLostWrites(int shard) {
        return IntStream.concat(IntStream.of(older), IntStream.of(emptied)).anyMatch(each -> each == shard);
    }

    public boolean isEmptied(int shard) {
        return IntStream.of(emptied).anyMatch(each -> each == shard);
    }

    /** Whether the reference is from before a loss. If it names no object, that is then no fault of the collector's. */
    public boolean isFromBeforeALoss(long ref) {
        return Refs.era(ref) < era;
    }

    /** The same once the founding has ended, and has found so many type numbers in use. */
    public Ancestry opened(int typesInUse) {
        return new Ancestry(era, typesEra, Math.max(reservedTypes, typesInUse), false, older, emptied, salvages);
    }

    /** T7: the same, with more shards of which there was no copy. */
    public Ancestry withEmptied(int[] more) {
        int[] all = IntStream.concat(IntStream.of(emptied), IntStream.of(more))
                .distinct()
                .sorted()
                .toArray();
        return new Ancestry(era, typesEra, reservedTypes, isFounding, older, all, salvages);
    }

    public Ancestry with(Salvages next) {
        return new Ancestry(era, typesEra, reservedTypes, isFounding, older, emptied, next);
    }

    public Ancestry with(Salvages.Hold hold) {
        return with(new Salvages(hold, salvages.eraClusters()));
    }

    /** H10: whether a salvage still keeps all that existed before it. */
    public boolean isHolding() {
        return salvages.hold().isOn();
    }

    public void write(Writer out) {
        out.u8(era).u8(typesEra).u16(reservedTypes).bool(isFounding).ints(older).ints(emptied);
    }

    public static Ancestry read(Reader in) {
        return new Ancestry(in.u8(), in.u8(), in.u16(), in.bool(), in.ints(), in.ints());
    }
}
