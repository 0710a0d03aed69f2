package io.driftwood.shard;

import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.HeldPage;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/** H10: a leader's part in a salvage's hold. It brings the map's word into the log (U3), and answers operators. */
final class HoldKeeper {
    /** So many slots and references make a page, which is made in one turn. */
    private static final int PAGE_WORK = 4096;

    private final ShardState state;
    private final ProposalBatcher log;
    private final Routes routes;
    private boolean isLogging;

    HoldKeeper(ShardState state, ProposalBatcher log, Routes routes) {
        this.state = state;
        this.log = log;
        this.routes = routes;
    }

    /** If there is no room, the next turn tries again. */
    void endTurn() {
        Ancestry ancestry = routes.map().ancestry();
        if (isLogging || !state.canHold()) return;
        // A shard that is added later has nothing to hold.
        if (ancestry.isHolding() && !ancestry.isFounding()) return;
        if (!state.collector.held().wouldChange(ancestry.era(), ancestry.isHolding())) return;
        Writer record = new Writer().u8(ancestry.era()).bool(ancestry.isHolding());
        isLogging = log.add(RecordKind.HOLD, Reader.of(record.toArray()), Priority.SYSTEM);
        if (isLogging) log.afterApply(() -> isLogging = false);
    }

    /** If the log has no room just now, the operator asks again. */
    void issueTicket(long target, long number, Runnable done, Consumer<String> refusal) {
        if (!state.canHold()) {
            refusal.accept("no salvage holds anything before protocol version " + Salvages.SINCE_PROTOCOL);
            return;
        }
        long id = state.heap.contains(target) ? state.heap.origin(Refs.slot(target)) : Refs.NULL;
        if (id != Refs.NULL && id != target) {
            refusal.accept(Refs.format(target) + " is only where an object has migrated to. Attach its id, "
                    + Refs.format(id));
            return;
        }
        Reader record = Reader.of(new Writer().i64(target).i64(number).toArray());
        if (!log.admitsWaiter(Priority.SMALL) || !log.add(RecordKind.HELD_TICKET, record)) return;
        log.afterApply(() -> {
            if (state.pins.ticket(number) != null) done.run();
            else refusal.accept(Objects.requireNonNullElse(state.hold.obstacleToTicket(target), "try again"));
        });
    }

    /** @param number after the first page, it is one more than the slot to begin at */
    HeldPage page(int number) {
        if (number == HeldPage.FIRST) return new HeldPage(number + 1, pins(), state.hold.stranded(), List.of());
        Heap heap = state.heap;
        List<HeldPage.Item> items = new ArrayList<>();
        int slot = number - 1;
        for (int work = 0; work < PAGE_WORK && slot < heap.slotCount(); work++, slot++) {
            if (!heap.live().get(slot)) continue;
            for (long id : ForwarderLayout.idsAt(heap, slot))
                items.add(new HeldPage.Item(id, heap.type(slot), heap.imageBytes(slot), heap.origin(slot), edges(id)));
            work += ObjectLayout.refs(heap.header(slot));
        }
        return new HeldPage(slot < heap.slotCount() ? slot + 1 : HeldPage.END, new long[0], new long[0], items);
    }

    private long[] edges(long id) {
        long target = state.forwarders.targetOf(id);
        if (target != Refs.NULL) return new long[] {target};
        int slot = Refs.slot(id);
        return IntStream.range(0, ObjectLayout.refs(state.heap.header(slot)))
                .mapToLong(field -> state.heap.getRef(slot, field))
                .filter(ref -> ref != Refs.NULL)
                .toArray();
    }

    private long[] pins() {
        LongArrayList pins = new LongArrayList();
        state.pins.forEachRoot((_, ref) -> pins.addLong(ref));
        state.pins.forEachFormerTarget((_, ref) -> pins.addLong(ref));
        state.pins.forEachTicket(ticket -> pins.addLong(ticket.ref()));
        return pins.toLongArray();
    }
}
