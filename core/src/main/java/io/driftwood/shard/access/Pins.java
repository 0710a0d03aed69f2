package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.RootProvider;
import io.driftwood.shard.access.TableSpace.Table;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootsStatus.Kept;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Named roots, the former targets of protected ones, and tickets: the roots that programs keep in a shard. */
public final class Pins {
    static final int MAX_NAME_BYTES = Limit.ROOT_NAME_BYTES.max();
    static final int MAX_ROOTS = Limit.ROOTS.max();
    public static final int NO_TOKEN = 0;

    /** M2: what a ticket takes of the Java heap. */
    private static final int TICKET_ROW_BYTES = 184;

    private static final Ticket BEFORE_ALL = new Ticket(0, Refs.NULL, Long.MIN_VALUE, NO_TOKEN);

    public final FormerTargets former = new FormerTargets();

    private final TreeMap<String, Long> roots = new TreeMap<>();
    private final Map<Long, Ticket> tickets = new HashMap<>();
    private final TreeSet<Ticket> byEnd =
            new TreeSet<>(Comparator.comparingLong(Ticket::endMs).thenComparingLong(Ticket::number));

    private final Map<Integer, Integer> countByToken = new HashMap<>();

    private int rootBytes;

    /**
     * @param endMs by the shard's clock
     * @param token stands for the one that its issuer showed
     */
    public record Ticket(long number, long ref, long endMs, int token) {}

    public long root(String name) {
        return roots.getOrDefault(name, Refs.NULL);
    }

    public void setRoot(String name, long ref) {
        int before = roots.size();
        if (ref == Refs.NULL) roots.remove(name);
        else roots.put(name, ref);
        rootBytes += (roots.size() - before) * (Integer.BYTES + name.length() + Long.BYTES);
    }

    int rootCount() {
        return roots.size();
    }

    public List<String> namesAfter(String name, int limit) {
        return roots.tailMap(name, false).keySet().stream().limit(limit).toList();
    }

    public @Nullable Ticket ticket(long number) {
        return tickets.get(number);
    }

    /** Promise 15: a ticket outlasts its issuer, so no one token may take all the places. */
    public void checkRoomForTicket(int token, TableSpace space) {
        Limit limit = ticketLimitReachedBy(token);
        if (limit != null) throw RequestFailure.busy(limit);
        long heldBytes = (long) TICKET_ROW_BYTES * countByToken.getOrDefault(token, 0);
        if (!space.hasRoom(Table.TICKETS, TICKET_ROW_BYTES, heldBytes)) throw Table.TICKETS.full();
    }

    /** What the tickets count for in the {@link TableSpace}. */
    public long ticketTableBytes() {
        return (long) TICKET_ROW_BYTES * tickets.size();
    }

    public @Nullable Limit ticketLimitReachedBy(int token) {
        if (countByToken.getOrDefault(token, 0) >= Limit.TICKETS.max()) return Limit.TICKETS;
        return tickets.size() >= Limit.TICKETS_OF_ALL.max() ? Limit.TICKETS_OF_ALL : null;
    }

    public void add(Ticket ticket) {
        check(tickets.put(ticket.number(), ticket) == null, "T2: a ticket is issued once");
        byEnd.add(ticket);
        countByToken.merge(ticket.token(), 1, Integer::sum);
    }

    public void remove(Ticket ticket) {
        check(tickets.remove(ticket.number()) != null, "T2: a ticket ends once");
        byEnd.remove(ticket);
        countByToken.computeIfPresent(ticket.token(), (_, count) -> count == 1 ? null : count - 1);
    }

    public @Nullable Ticket nextToEnd() {
        return byEnd.isEmpty() ? null : byEnd.first();
    }

    /** It goes by keys, since the pins change between its steps. */
    public final class Walk implements RootProvider.PinWalk {
        /** No name is empty. Null once it is past the roots. */
        private @Nullable String afterName = "";

        private @Nullable Kept afterKept;
        private Ticket afterTicket = BEFORE_ALL;

        /** New tickets mostly end later, so without this it might chase them for ever. */
        private final Ticket lastTicket = byEnd.isEmpty() ? BEFORE_ALL : byEnd.last();

        @Override
        public int next(long[] refs, int most) {
            int count = 0;
            if (afterName != null) {
                for (var root : roots.tailMap(afterName, false).entrySet()) {
                    afterName = root.getKey();
                    refs[count++] = root.getValue();
                    if (count == most) return count;
                }
                afterName = null;
            }
            for (Kept kept : former.after(afterKept)) {
                afterKept = kept;
                refs[count++] = kept.change().former();
                if (count == most) return count;
            }
            for (Ticket ticket : byEnd.subSet(afterTicket, false, lastTicket, true)) {
                afterTicket = ticket;
                refs[count++] = ticket.ref();
                if (count == most) break;
            }
            return count;
        }
    }

    public void forEachRoot(BiConsumer<String, Long> root) {
        roots.forEach(root);
    }

    /** With the name of the root that it is kept for. */
    public void forEachFormerTarget(BiConsumer<String, Long> target) {
        for (Kept kept : former.all())
            target.accept(kept.change().name(), kept.change().former());
    }

    public void forEachTicket(Consumer<Ticket> ticket) {
        byEnd.forEach(ticket);
    }

    /** About what {@link #write} would take. It only reads counters. */
    public long bytes() {
        return rootBytes + former.bytes() + (3L * Long.BYTES + Integer.BYTES) * tickets.size();
    }

    public void write(Writer out) {
        out.list(roots.entrySet(), (root, to) -> to.string(root.getKey()).i64(root.getValue()));
        out.list(
                byEnd,
                (ticket, to) -> to.i64(ticket.number())
                        .i64(ticket.ref())
                        .i64(ticket.endMs())
                        .i32(ticket.token()));
        former.write(out);
    }

    public void read(Reader in) {
        for (int left = in.count(12); left > 0; left--) setRoot(in.string(), in.i64());
        for (int left = in.count(28); left > 0; left--) add(new Ticket(in.i64(), in.i64(), in.i64(), in.i32()));
        former.read(in);
    }
}
