package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an attempt has read, and so must still be so when it commits.
 *
 * @param <V> what the caller keeps of an object that it has read whole
 */
public abstract class Readings<V> {
    public final List<Access> guards = new ArrayList<>();

    // The latest reading of each mutable object. Most attempts read one, and need no map.
    private long firstObject = Refs.NULL;
    private @Nullable V first;
    private @Nullable Map<Long, V> others;

    /** Null unless an earlier attempt has lost. */
    public Contention.@Nullable Contender contender;

    /** The one reply that all the readings came in, unless they span instants. */
    private byte @Nullable [] reply;

    private boolean spansInstants;

    /** X11: the leader that has given replies with no term check, if any has. */
    private @Nullable ShardTerm unconfirmed;

    private boolean hasSeveralLeaders;

    public @Nullable V latest(long object) {
        if (object == firstObject) return first;
        return others == null ? null : others.get(object);
    }

    /** Returns the one before. */
    public @Nullable V setLatest(long object, V reading) {
        V earlier = latest(object);
        if (first == null || object == firstObject) {
            firstObject = object;
            first = reading;
        } else {
            if (others == null) others = new HashMap<>();
            others.put(object, reading);
        }
        return earlier;
    }

    /** @param cameIn stands for the reply, by its identity */
    public void add(Access guard, byte[] cameIn) {
        guards.add(guard);
        spansInstants |= reply != null && reply != cameIn;
        reply = cameIn;
    }

    /** Takes back all the guards on a table, if they are just so many, and all on entries. */
    public boolean withdrawEntries(long table, int count) {
        // X9. The split that it would wait for would be waiting for it.
        if (contender != null && contender.queuesFor(table)) return false;
        List<Access> all =
                guards.stream().filter(guard -> guard.object() == table).toList();
        if (all.size() != count || !all.stream().allMatch(Access.ExpectEntry.class::isInstance)) return false;
        guards.removeIf(guard -> guard.object() == table);
        return true;
    }

    /** The attempt has learnt something at an instant of its own, such as a shard's objection. */
    public void noteLaterInstant() {
        spansInstants |= reply != null;
    }

    /** For guards that no reply has shown to hold. */
    public void addUnproven(List<Access> more) {
        spansInstants |= guards.addAll(more);
    }

    public void noteUnconfirmed(ShardTerm leader) {
        hasSeveralLeaders |= unconfirmed != null && !unconfirmed.equals(leader);
        unconfirmed = leader;
    }

    /** X8: whether an attempt that changes nothing must validate them. What came in one reply was all so at one instant. */
    public boolean spanInstants() {
        return spansInstants || (hasSeveralLeaders && reply != null);
    }

    /** X11: the leader that must be confirmed before that one instant counts as the transaction's. Null if there is none. */
    public @Nullable ShardTerm unconfirmed() {
        return reply == null ? null : unconfirmed;
    }

    /** A commit that checks only the types that are expected. */
    public ChangeSet typeChecks() {
        return new ChangeSet(
                guards.stream().filter(Access.ExpectType.class::isInstance).toList(), List.of(), NewObjects.NONE);
    }

    /** A commit that only checks them. */
    public ChangeSet validation() {
        // A wrong type, which may be what has failed, would be reported before a stale reading.
        List<Access> values = guards.stream()
                .filter(read -> !(read instanceof Access.ExpectType))
                .toList();
        return new ChangeSet(values, List.of(), NewObjects.NONE);
    }
}
