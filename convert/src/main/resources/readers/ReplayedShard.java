package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A shard of the release, as a follower that is given one copy's checkpoint and entries. */
final class ReplayedShard implements AutoCloseable {
    // Among a channel's fields.
    private static final int FIRST = 0;
    private static final int CAPACITY = 3;

    /** @param before the slot of its before-image */
    record Written(int program, long transaction, int before) {}

    private final Shard shard;
    private final ShardState state;
    private final Heap heap;
    private final UnansweredTakes takes = new UnansweredTakes();

    /** Its cycle when its members last restarted together, or -1 if that was before its checkpoint. */
    private long cycleAtRestart = -1;

    private long cycleAtCheckpoint;

    ReplayedShard(int id, Loop loop) throws ReflectiveOperationException {
        shard = Internals.newShard(id, loop);
        state = (ShardState) ReadOnlyNode.field(shard, "state");
        heap = state.heap;
    }

    /** A group that only knows its id. */
    static <T> T follower(Class<T> group, int id) {
        return ReadOnlyNode.proxy(group, (self, method, arguments) -> {
            if (method.getName().equals("id")) return id;
            throw new UnsupportedOperationException(method.getName());
        });
    }

    void restore(Reader chunk) {
        shard.restore(chunk);
        cycleAtCheckpoint = cycle();
    }

    /** All of its members have restarted since the last entry. */
    void restarted() {
        cycleAtRestart = cycle();
    }

    private long cycle() {
        try {
            return (long) ReadOnlyNode.field(ReadOnlyNode.field(state.collector, "state"), "cycle");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    void apply(Reader entry) {
        takes.note(new Reader().wrap(entry.array(), entry.position(), entry.remaining()));
        shard.apply(entry);
    }

    /** As {@code Survey.OfShard} has it. */
    void writeSummary(Writer out) throws ReflectiveOperationException {
        out.bool(heap.allocated() > 0);
        out.i64(cycle()).i64(Math.max(cycleAtCheckpoint, cycleAtRestart + 1));
        writeExtent(out);
        Internals.writeOutbox(state, out);
        List<Move> shortening = Internals.moves(state).stream()
                .filter(move -> move.stage == Move.Stage.SHORTEN)
                .toList();
        out.list(shortening, (move, to) -> to.i64(move.home).i64(move.object).i64(move.copy));
        takes.write(state, out);
        out.string(digest());
    }

    /** It leaves out where the log ends, since the last entries often change nothing that crosses over. */
    private String digest() {
        try {
            var digest = MessageDigest.getInstance("SHA-256");
            describe(0, new Description(new DigestOutputStream(OutputStream.nullOutputStream(), digest)));
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private void writeExtent(Writer out) {
        Map<Integer, Integer> furthest = new TreeMap<>();
        for (int slot = 0; slot < heap.slotCount(); slot++) {
            if (!heap.live().get(slot)) continue;
            for (long edge : shard.edges(heap.refAt(slot)))
                if (edge != Refs.NULL) furthest.merge(Refs.shard(edge), Refs.slot(edge), Math::max);
        }
        out.i32(heap.slotCount()).i32(furthest.size());
        furthest.forEach((target, slot) -> out.i32(target).i32(slot));
    }

    void describe(long lastIndex, Description out) {
        out.head(heap.shard(), lastIndex, heap.slotCount(), Particulars.baseGeneration(state));
        Map<Long, Written> undecided = Internals.undecided(state);
        BitSet waiting = new BitSet();
        for (int slot = 0; slot < heap.slotCount(); slot++) {
            if (Images.type(heap, slot) == Images.CHANNEL) describeChannel(slot, waiting, out);
        }
        for (int slot = 0; slot < heap.slotCount(); slot++) {
            int type = Images.type(heap, slot);
            if (type == Images.CHANNEL || waiting.get(slot)) continue;
            if (type == Images.FREE || type == Images.CELL || type == Images.BEFORE_IMAGE || type == Images.MESSAGE)
                out.unused(slot, Refs.generation(heap.refAt(slot)));
            else describeObject(slot, undecided, out);
        }
        state.pins.forEachRoot(out::root);
        state.pins.forEachTicket(ticket ->
                out.ticket(ticket.number(), ticket.ref(), ticket.endMs() - state.clockMs, Particulars.tokenOf(ticket)));
        out.end();
    }

    /** A prepare has written in place. An object that is moving is only frozen, and so simply stays here. */
    private void describeObject(int slot, Map<Long, Written> undecided, Description out) {
        long ref = heap.refAt(slot);
        byte[] image = Images.of(heap, slot);
        Written written = undecided.get(ref);
        if (written == null) out.object(ref, image);
        else
            out.undecided(
                    ref,
                    written.program,
                    written.transaction,
                    image,
                    Images.of(heap, written.before, Images.type(heap, slot)));
    }

    /** A channel that is garbage may have lost its cells or their messages already. */
    private void describeChannel(int slot, BitSet waiting, Description out) {
        LongStream.Builder messages = LongStream.builder();
        byte[] channel = Images.of(heap, slot);
        for (long cell = Images.word(channel, FIRST); heap.contains(cell); cell = shard.edges(cell)[0]) {
            long message = shard.edges(cell)[1];
            if (!heap.contains(message)) continue;
            int type = Internals.typeOfMessage(heap, Refs.slot(cell), Refs.slot(message));
            out.object(message, Images.of(heap, Refs.slot(message), type));
            waiting.set(Refs.slot(message));
            messages.add(message);
        }
        out.channel(
                heap.refAt(slot),
                (int) Images.word(channel, CAPACITY),
                messages.build().toArray());
    }

    @Override
    public void close() {
        shard.close();
    }
}
