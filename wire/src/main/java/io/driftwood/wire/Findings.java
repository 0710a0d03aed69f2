package io.driftwood.wire;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a founding has found, on one shard in one phase or on all of them so far.
 *
 * @param highestProgram no program of the former cluster that has left a trace on a shard had a higher id
 * @param highestCycle likewise for cycles
 * @param typesInUse how many type numbers there are from {@link ObjectLayout#FIRST_DECLARED_TYPE} to the highest that an object has
 * @param pruned how many blanks and forwarders have been freed
 * @param doubts how many parts of transactions are in doubt
 * @param listedDoubts the first of those
 * @param lostReferences how many roots, tickets and fields name a lost object. Fields of garbage count too
 * @param listedReferences the first of those, with the roots before the rest
 */
public record Findings(
        int highestProgram,
        long highestCycle,
        int typesInUse,
        long pruned,
        long doubts,
        List<Doubt> listedDoubts,
        long lostReferences,
        List<Referrer> listedReferences) {
    /** Each list has so many at most, which keeps them within one entry of the directory's log. */
    public static final int MAX_LISTED = 500;

    /** Before this, a relink finds nothing, and a copy whose birthplace no map lists loses its id. */
    public static final int BIRTHPLACES_SINCE_PROTOCOL = 12;

    public static final Findings NONE = new Findings(0, 0, 0, 0, 0, List.of(), 0, List.of());

    /**
     * A transaction that was being committed on two shards, of which one may have lost writes. So it may have taken effect on
     * only one of them.
     *
     * @param object an object that it had written at the participant, or a channel that it had used there, or null if only its home remembers it
     */
    public record Doubt(int home, int participant, long object) {
        void write(Writer out) {
            out.u16(home).u16(participant).i64(object);
        }

        static Doubt read(Reader in) {
            return new Doubt(in.u16(), in.u16(), in.i64());
        }
    }

    public static Findings ofDrop(int highestProgram, long highestCycle, List<Doubt> doubts) {
        return new Findings(highestProgram, highestCycle, 0, 0, doubts.size(), first(doubts.stream()), 0, List.of());
    }

    /** T7: for each birthplace that is not open in the shard's map, one copy that was born there */
    public static Findings ofRelink(List<Referrer> waiting) {
        return ofSurvey(0, 0, waiting);
    }

    public static Findings ofPrune(long pruned) {
        return new Findings(0, 0, 0, pruned, 0, List.of(), 0, List.of());
    }

    public static Findings ofSurvey(int typesInUse, long lostReferences, List<Referrer> listed) {
        return new Findings(0, 0, typesInUse, 0, 0, List.of(), lostReferences, first(listed.stream()));
    }

    public Findings plus(Findings more) {
        return new Findings(
                Math.max(highestProgram, more.highestProgram),
                Math.max(highestCycle, more.highestCycle),
                Math.max(typesInUse, more.typesInUse),
                pruned + more.pruned,
                doubts + more.doubts,
                first(Stream.concat(listedDoubts.stream(), more.listedDoubts.stream())),
                lostReferences + more.lostReferences,
                first(Stream.concat(listedReferences.stream(), more.listedReferences.stream())
                        .sorted((one, other) -> Boolean.compare(isRoot(other), isRoot(one)))));
    }

    private static boolean isRoot(Referrer referrer) {
        return referrer.kind() == Referrer.Kind.ROOT;
    }

    private static <T> List<T> first(Stream<T> items) {
        return items.limit(MAX_LISTED).toList();
    }

    public void write(Writer out) {
        out.i32(highestProgram).i64(highestCycle).u16(typesInUse).i64(pruned);
        out.i64(doubts).list(listedDoubts, Doubt::write);
        out.i64(lostReferences).list(listedReferences, Referrer::write);
    }

    public static Findings read(Reader in) {
        return new Findings(
                in.i32(),
                in.i64(),
                in.u16(),
                in.i64(),
                in.i64(),
                in.list(Doubt::read),
                in.i64(),
                in.list(Referrer::read));
    }
}
