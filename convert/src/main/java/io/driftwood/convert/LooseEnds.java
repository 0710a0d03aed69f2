package io.driftwood.convert;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** What shards had begun and not finished when they stopped. The {@link DescriptionLoader} finishes all of it. */
record LooseEnds(List<Delivery> deliveries, List<Commit> commits, List<Shortcut> shortcuts, List<Take> takes) {
    /** An object that a transaction has committed at its home, and that is to fill a blank on another shard (X2). */
    record Delivery(long blank, byte[] image) {}

    /**
     * A transaction that its home has committed. A home remembers that until the participant has applied it (X7), so one that is
     * still prepared and has no such record has not committed, and now never will.
     */
    record Commit(int participant, int program, long transaction) {}

    /** After an object's second move, the forwarder at its home is to point straight at it (T4). */
    record Shortcut(long home, long from, long to) {}

    /**
     * A message that has left its channel, in a reply that its program may never have had.
     *
     * @param channel null if the log no longer says
     */
    record Take(int program, long channel, long message) {}

    static LooseEnds of(List<LooseEnds> all) {
        return new LooseEnds(
                gather(all, LooseEnds::deliveries),
                gather(all, LooseEnds::commits),
                gather(all, LooseEnds::shortcuts),
                gather(all, LooseEnds::takes));
    }

    private static <T> List<T> gather(List<LooseEnds> all, Function<LooseEnds, List<T>> kind) {
        return all.stream().map(kind).flatMap(List::stream).toList();
    }

    /** A program that has left has had its messages, though a shard may not have been told so yet. */
    LooseEnds withTakesOnlyOf(Set<Integer> programs) {
        return new LooseEnds(
                deliveries,
                commits,
                shortcuts,
                takes.stream().filter(take -> programs.contains(take.program)).toList());
    }

    void write(Writer out) {
        out.list(deliveries, (each, to) -> to.i64(each.blank).bytes(each.image));
        out.list(
                commits,
                (each, to) -> to.i32(each.participant).i32(each.program).i64(each.transaction));
        out.list(shortcuts, (each, to) -> to.i64(each.home).i64(each.from).i64(each.to));
        out.list(takes, (each, to) -> to.i32(each.program).i64(each.channel).i64(each.message));
    }

    static LooseEnds read(Reader in) {
        return new LooseEnds(
                in.list(each -> new Delivery(each.i64(), each.bytes())),
                in.list(each -> new Commit(each.i32(), each.i32(), each.i64())),
                in.list(each -> new Shortcut(each.i64(), each.i64(), each.i64())),
                in.list(each -> new Take(each.i32(), each.i64(), each.i64())));
    }
}
