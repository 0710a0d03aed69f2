package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.Group;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** A shard of the release, as a follower that is given one copy's checkpoint and entries. */
final class ReplayedShard implements AutoCloseable {
    /** @param before the slot of its before-image */
    private record Written(TransactionId by, int before) {}

    private final Shard shard;
    private final ShardState state;
    private final Heap heap;
    private final UnansweredTakes takes = new UnansweredTakes();

    ReplayedShard(int id, Loop loop) throws ReflectiveOperationException {
        Group group = ReadOnlyNode.proxy(Group.class, (self, method, arguments) -> {
            if (method.getName().equals("id")) return id;
            throw new UnsupportedOperationException(method.getName());
        });
        var context = new ShardContext(
                loop, new Routes(null), CollectorSettings.DEFAULT, ShardObserver.NONE, new MemoryBudget());
        shard = new Shard(group, context);
        state = (ShardState) ReadOnlyNode.field(shard, "state");
        heap = state.heap;
    }

    void restore(Reader chunk) {
        shard.restore(chunk);
    }

    void apply(Reader entry) {
        takes.note(new Reader().wrap(entry.array(), entry.position(), entry.remaining()));
        shard.apply(entry);
    }

    /** Whether it was ever used, and its {@code LooseEnds}. */
    void writeSummary(Writer out) {
        out.bool(heap.allocated() > 0);
        List<byte[]> objects = new ArrayList<>();
        List<byte[]> commits = new ArrayList<>();
        for (Outbox.Queue queue : state.outbox.queues()) {
            for (Reader in = queue.from(queue.start(), new Reader()); in.hasMore(); ) {
                DeliveryKind kind = DeliveryKind.read(in);
                if (kind == DeliveryKind.OBJECT) {
                    objects.add(new Writer().i64(in.i64()).bytes(nextImage(in)).toArray());
                    continue;
                }
                TransactionId id = TransactionId.read(in);
                Writer commit = new Writer().i32(queue.destination).i32(id.program());
                if (kind == DeliveryKind.COMMIT)
                    commits.add(commit.i64(id.number()).toArray());
            }
        }
        out.list(objects, (each, to) -> to.raw(each, 0, each.length));
        out.list(commits, (each, to) -> to.raw(each, 0, each.length));
        List<Move> shortening = state.outgoing.all().stream()
                .filter(move -> move.stage == Move.Stage.SHORTEN)
                .toList();
        out.list(shortening, (move, to) -> to.i64(move.home).i64(move.object).i64(move.copy));
        takes.write(state, out);
    }

    private static byte[] nextImage(Reader in) {
        int at = in.position();
        return Arrays.copyOfRange(in.array(), at, at + ObjectLayout.skip(in));
    }

    void describe(long lastIndex, Description out) {
        out.head(heap.shard(), lastIndex, heap.slotCount(), Particulars.baseGeneration(state));
        Map<Long, Written> undecided = new HashMap<>();
        for (LockTable.Prepared transaction : state.locks.prepared()) {
            for (LockTable.Lock lock : transaction.locks)
                if (lock.isExclusive())
                    undecided.put(lock.object(), new Written(transaction.id, Refs.slot(lock.beforeImage())));
        }
        BitSet waiting = new BitSet();
        for (int slot = 0; slot < heap.slotCount(); slot++) {
            if (heap.live().get(slot) && heap.type(slot) == ObjectLayout.CHANNEL) describeChannel(slot, waiting, out);
        }
        for (int slot = 0; slot < heap.slotCount(); slot++) {
            int type = heap.type(slot);
            if (!heap.live().get(slot)
                    || type == ObjectLayout.CELL
                    || type == ObjectLayout.BEFORE_IMAGE
                    || (type == ObjectLayout.MESSAGE && !waiting.get(slot)))
                out.unused(slot, Refs.generation(heap.refAt(slot)));
            else if (type != ObjectLayout.CHANNEL && type != ObjectLayout.MESSAGE) describeObject(slot, undecided, out);
        }
        state.pins.forEachRoot(out::root);
        state.pins.forEachTicket(ticket ->
                out.ticket(ticket.number(), ticket.ref(), ticket.endMs() - state.clockMs, Particulars.tokenOf(ticket)));
        out.end();
    }

    /** A prepare has written in place. An object that is moving is only frozen, and so simply stays here. */
    private void describeObject(int slot, Map<Long, Written> undecided, Description out) {
        long ref = heap.refAt(slot);
        byte[] image = image(slot, heap.type(slot));
        Written written = undecided.get(ref);
        if (written == null) out.object(ref, image);
        else
            out.undecided(
                    ref, written.by.program(), written.by.number(), image, image(written.before, heap.type(slot)));
    }

    /** A channel that is garbage may have lost its cells or their messages already. */
    private void describeChannel(int slot, BitSet waiting, Description out) {
        LongStream.Builder messages = LongStream.builder();
        for (long cell = heap.getRef(slot, 0); heap.contains(cell); cell = heap.getRef(Refs.slot(cell), 0)) {
            long message = heap.getRef(Refs.slot(cell), 1);
            if (!heap.contains(message)) continue;
            out.object(message, image(Refs.slot(message), (int) heap.getLong(Refs.slot(cell), 0)));
            waiting.set(Refs.slot(message));
            messages.add(message);
        }
        out.channel(
                heap.refAt(slot), (int) heap.getLong(slot, 1), messages.build().toArray());
    }

    private byte[] image(int slot, int type) {
        Writer image = new Writer(heap.imageBytes(slot));
        heap.copyImage(slot, image);
        Bytes.putI64(image.array(), 0, ObjectLayout.withType(heap.header(slot), type));
        return image.toArray();
    }

    @Override
    public void close() {
        shard.close();
    }
}
