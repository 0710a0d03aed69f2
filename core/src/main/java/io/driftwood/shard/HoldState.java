package io.driftwood.shard;

import io.driftwood.gc.HeldObjects;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Pins;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** H10: what the records about a salvage's hold do. It is replicated, from protocol version 11. */
final class HoldState {
    private static final long TICKET_LIFE_MS = 30_000;

    /** Each is to be given a named root. Any more are held like all else. */
    private static final int MAX_STRANDED = Limit.ROOTS.max();

    private final Heap heap;
    private final Pins pins;
    private final HeldObjects held;

    /** T7: the ids that a salvage could not relink, by the copies that had them. */
    private final TreeMap<Long, Long> stranded = new TreeMap<>();

    HoldState(Heap heap, Pins pins, HeldObjects held) {
        this.heap = heap;
        this.pins = pins;
        this.held = held;
    }

    /** Takes the body of a {@link RecordKind#HOLD} record. */
    void set(Reader record) {
        int era = record.u8();
        boolean isOn = record.bool();
        if (!isOn && held.wouldChange(era, false)) stranded.clear();
        held.set(era, isOn);
    }

    /** Takes the body of a {@link RecordKind#STRAND} record, which comes before those copies lose their ids. */
    void strand(Reader record) {
        for (long copy : record.longs()) {
            long id = heap.contains(copy) ? heap.origin(Refs.slot(copy)) : Refs.NULL;
            if (id != Refs.NULL && stranded.size() < MAX_STRANDED) stranded.put(copy, id);
        }
    }

    /** Each id, and then its copy. */
    long[] stranded() {
        return stranded.entrySet().stream()
                .flatMapToLong(each -> LongStream.of(each.getValue(), each.getKey()))
                .toArray();
    }

    /**
     * Takes the body of a {@link RecordKind#HELD_TICKET} record. The object is a root of the cycle that is under way, and the ticket
     * is one of any later cycle. So it is safe even if the hold ends with the next record.
     */
    void issueTicket(Reader record, long clockMs) {
        long target = record.i64();
        long number = record.i64();
        if (pins.ticket(number) == null && obstacleToTicket(target) == null)
            pins.add(new Pins.Ticket(number, target, clockMs + TICKET_LIFE_MS, Pins.NO_TOKEN));
    }

    /** In words for the operator, or null. */
    @Nullable
    String obstacleToTicket(long target) {
        if (!held.holds(target))
            return Refs.format(target) + " is not an object that a salvage holds. `driftwood held` lists what is";
        int type = heap.type(Refs.slot(target));
        if (type > ObjectLayout.MAX_USER_TYPE && type != ObjectLayout.CHANNEL && type != ObjectLayout.FORWARDER)
            return Refs.format(target) + " is a part of a channel or of a migration, and no program can use it."
                    + " `driftwood get` shows what it points to, which can be attached";
        Limit limit = pins.ticketLimitReachedBy(Pins.NO_TOKEN);
        return limit == null ? null : limit.reached();
    }

    void write(Writer out) {
        held.write(out);
        out.longs(stranded());
    }

    void read(Reader in) {
        held.read(in);
        long[] pairs = in.longs();
        for (int i = 0; i < pairs.length; i += 2) stranded.put(pairs[i + 1], pairs[i]);
    }
}
