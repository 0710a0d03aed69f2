package io.driftwood.shard;

import static java.util.Objects.requireNonNull;

import io.driftwood.shard.ModelLock.Mode;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The {@link ShardModel}'s channels: plain lists of messages, each of which may be leased. There is one program. */
final class ModelChannels {
    private final ModelState state;
    private final TreeMap<Long, List<Queued>> queues = new TreeMap<>();

    /** By cell, as are the prepared sends. */
    final TreeMap<Long, Leased> leases = new TreeMap<>();

    private final TreeMap<Long, Queued> preparedSends = new TreeMap<>();

    /** Where a shard's search begins. It shows only in which part it misses first, of a channel that has been partly swept. */
    private final TreeMap<Long, Long> cursors = new TreeMap<>();

    private record Queued(long cell, long message, ModelObject body, int attempts) {}

    record Leased(long channel, int attempt, long endMs, boolean isHeld) {}

    ModelChannels(ModelState state) {
        this.state = state;
    }

    void copyFrom(ModelChannels other) {
        other.queues.forEach((channel, queue) -> queues.put(channel, new ArrayList<>(queue)));
        leases.putAll(other.leases);
        preparedSends.putAll(other.preparedSends);
        cursors.putAll(other.cursors);
    }

    private List<Queued> queue(long channel) {
        return queues.computeIfAbsent(channel, _ -> new ArrayList<>());
    }

    long waiting(long channel) {
        return queue(channel).stream()
                .filter(queued -> !leases.containsKey(queued.cell))
                .count();
    }

    private void showLength(long channel) {
        if (state.objects.containsKey(channel))
            state.put(channel, state.get(channel).withLong(0, waiting(channel)));
    }

    void checkSend(long channel, long earlier) {
        long capacity = state.get(channel).longs().get(1);
        if (waiting(channel) + earlier >= capacity) throw new RequestFailure(Outcome.CHANNEL_FULL, capacity);
        if (!queue(channel).isEmpty()) existing(queue(channel).getLast().cell);
    }

    /** Makes the message's cell, and gives the lock under which it waits to be {@link #decide decided}. */
    ModelLock makeCell(long channel, long message) {
        long cell = state.put(state.create(), ModelObject.empty(ObjectLayout.CELL, 2, 1));
        preparedSends.put(cell, new Queued(cell, message, state.get(message), 0));
        state.put(message, state.get(message).withType(ObjectLayout.MESSAGE));
        return new ModelLock(Mode.SEND, channel, cell);
    }

    /** What comes out is what went in, whatever has been tried on it since. */
    Writer lease(long channel, int most, long endMs, Writer out) {
        List<Queued> queue = queue(channel);
        int count = (int) Math.min(most, waiting(channel));
        out.i32(count);
        for (; count > 0; count--) {
            int at = Math.max(0, indexOf(channel, cursors.getOrDefault(channel, Refs.NULL)));
            while (leases.containsKey(existing(queue.get(at).cell))) at++;
            Queued first = queue.get(at);
            existing(first.message);
            queue.set(at, new Queued(first.cell, first.message, first.body, first.attempts + 1));
            leases.put(first.cell, new Leased(channel, first.attempts + 1, endMs, true));
            cursors.put(channel, first.cell);
            first.body.write(out.i64(first.cell).i32(first.attempts + 1));
        }
        showLength(channel);
        return out;
    }

    private boolean holds(long cell, int attempt) {
        Leased lease = leases.get(cell);
        return lease != null && lease.isHeld && (lease.attempt == attempt || !state.objects.containsKey(cell));
    }

    ModelLock beginAcknowledgement(long channel, long cell, int attempt) {
        if (!holds(cell, attempt) || requireNonNull(leases.get(cell)).channel != channel)
            throw new RequestFailure(Outcome.LEASE_ENDED);
        return new ModelLock(Mode.ACKNOWLEDGE, cell, channel);
    }

    void release(long cell, int attempt) {
        if (holds(cell, attempt)) end(cell);
    }

    void endLeasesDueBy(long clockMs) {
        for (var lease : Map.copyOf(leases).entrySet()) if (lease.getValue().endMs < clockMs) end(lease.getKey());
    }

    private void end(long cell) {
        Leased lease = requireNonNull(leases.remove(cell));
        if (state.transactions.locks().anyMatch(lock -> lock.object() == cell)) {
            leases.put(cell, new Leased(lease.channel, lease.attempt, Long.MAX_VALUE, false));
            return;
        }
        cursors.remove(lease.channel);
        showLength(lease.channel);
    }

    private static boolean isSend(ModelLock lock) {
        return lock.mode() == Mode.SEND;
    }

    /** Returns the cell before a leased one, or null. Neither may have been swept. */
    long previous(long channel, long cell) {
        int at = indexOf(channel, existing(cell));
        return at == 0 ? Refs.NULL : existing(queue(channel).get(at - 1).cell);
    }

    /** A plain send or acknowledgement is one that commits at once. */
    void commit(ModelLock lock) {
        if (isSend(lock)) {
            Queued sent = requireNonNull(preparedSends.remove(lock.detail()));
            List<Queued> queue = queue(existing(lock.object()));
            if (!queue.isEmpty()) existing(queue.getLast().cell);
            queue.add(sent);
            showLength(lock.object());
            return;
        }
        long channel = existing(lock.detail());
        long previous = previous(channel, lock.object());
        queue(channel).remove(indexOf(channel, lock.object()));
        leases.remove(lock.object());
        cursors.replace(channel, lock.object(), previous);
    }

    /** Once the lock has gone. */
    void decide(ModelLock lock, boolean commits) {
        try {
            if (commits) commit(lock);
            else if (isSend(lock)) preparedSends.remove(lock.detail());
            else if (!requireNonNull(leases.get(lock.object())).isHeld) end(lock.object());
        } catch (RequestFailure partlySwept) {
            if (leases.containsKey(lock.object())) end(lock.object());
        }
    }

    /** The parts that a channel or a prepared send leads to. A queue is linked, and one that has been garbage may have lost a link. */
    List<Long> partsOf(long ref) {
        List<Long> parts = new ArrayList<>();
        Queued prepared = preparedSends.get(ref);
        if (prepared != null) parts.add(prepared.message);
        for (Queued queued : queues.getOrDefault(ref, List.of())) {
            if (!state.objects.containsKey(queued.cell)) break;
            parts.addAll(List.of(queued.cell, queued.message));
        }
        return parts;
    }

    private int indexOf(long channel, long cell) {
        return queue(channel).stream().map(Queued::cell).toList().indexOf(cell);
    }

    private long existing(long ref) {
        if (!state.objects.containsKey(ref)) throw new RequestFailure(Outcome.FREED, ref);
        return ref;
    }
}
