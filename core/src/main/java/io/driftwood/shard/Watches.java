package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.shard.access.ChannelQueues;
import io.driftwood.wire.Condition;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.WakeMessage;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The programs that wait for a change to an object, or for a message (T2). It works as a futex does: a program says what it
 * has seen, and is woken once, as soon as that is not so.
 *
 * <p>W3. None of this is replicated. To forget a wait is harmless, since the program asks again, and so is to wake one for nothing.
 *
 * <p>M4. A turn looks at only so many new waits, and the rest queue for later ones. To wake those unseen would have each run its query and ask
 * again at once, which would never end if there is no room to keep them all.
 */
final class Watches {
    private static final int WAITER_BYTES = 176;
    private static final int CONDITION_BYTES = 112;

    /** A shard that holds less than this has some room kept for it. */
    private static final int LITTLE_BYTES = 48 << 10;

    /** A program that still waits asks several times in this long. */
    private static final long LIFE_NS = 4_000_000_000L;

    private static final int MAX_FORGOTTEN_PER_TURN = 1024;
    private static final int MAX_IDLE_BYTES = 4096;
    private static final int REMAINDERS = 1024;

    /** A turn begins on no more waits after this. */
    private static final int TURN_WORK_BYTES = Condition.MAX_WORK_BYTES / 4;

    /** Half of it holds all that a program sends at once. */
    private static final int MAX_QUEUED_BYTES = 6 << 20;

    private final Heap heap;
    private final ChannelQueues channels;
    private final Tables tables;
    private final Loop loop;
    private final Account account;
    private final Account queueAccount;
    private final IntConsumer changing = this::changing;
    private final Writer out = new Writer();

    /** The one that asked longest ago comes first. */
    private LinkedHashMap<Name, Waiter> waiters = new LinkedHashMap<>();

    /** No waiter has asked before this. Finding the oldest in every turn would make garbage. */
    private long earliestAskedNs;

    private Map<Integer, Chain> bySlot = new HashMap<>();
    /** How many chains there are for each remainder of a slot, so that a write to an unwatched object seldom boxes its slot. */
    private final int[] chainsByRemainder = new int[REMAINDERS];
    /** The slots with chains that the entry being applied has touched. */
    private final IntArrayList changed = new IntArrayList();

    /** Those that have yet to be looked at, oldest first. */
    private final LinkedHashMap<Name, Unseen> queued = new LinkedHashMap<>();

    /** Of the wait that is being looked at, or of the turn's changes. */
    private int workBytes;

    private int workOnWaitsBytes;
    private int workOnChangesBytes;

    private record Unseen(Link link, List<Condition> conditions) {}

    /** M4: a program chooses its tokens. Keys that have an order are kept in a tree if they share a hash. */
    private record Name(long session, long token) implements Comparable<Name> {
        @Override
        public int compareTo(Name other) {
            return session != other.session ? Long.compare(session, other.session) : Long.compare(token, other.token);
        }
    }

    private static final class Waiter {
        final Name name;
        final List<Chained> conditions;
        Link link;
        long askedNs;

        Waiter(Name name, Link link, int conditions) {
            this.name = name;
            this.link = link;
            this.conditions = new ArrayList<>(conditions);
        }
    }

    /** The conditions on one object, doubly linked, since a popular object has thousands that come and go. */
    private static final class Chain {
        @Nullable
        Chained first;

        boolean hasChanged;
    }

    private static final class Chained {
        final Waiter waiter;
        final Condition condition;

        @Nullable
        Chained previous;

        @Nullable
        Chained next;

        Chained(Waiter waiter, Condition condition) {
            this.waiter = waiter;
            this.condition = condition;
        }
    }

    Watches(ShardState state, Tables tables, Loop loop, MemoryBudget budget) {
        this.heap = state.heap;
        this.channels = state.channels;
        this.tables = tables;
        this.loop = loop;
        earliestAskedNs = loop.nanoTime();
        this.account = budget.open(Use.WATCHES);
        this.queueAccount = budget.open(Use.READS);
    }

    void receive(long session, Link from, WatchMessage message) {
        long nowNs = loop.nanoTime();
        for (WatchMessage.Wait wait : message.waits()) {
            Name name = new Name(session, wait.token());
            Waiter waiter = waiters.get(name);
            if (waiter != null) renew(waiter, from, nowNs);
            else if (queued.isEmpty() && workOnWaitsBytes < TURN_WORK_BYTES) look(name, from, wait.conditions(), nowNs);
            else enqueue(name, new Unseen(from, wait.conditions()));
        }
    }

    private void renew(Waiter waiter, Link from, long nowNs) {
        waiter.link = from;
        waiter.askedNs = nowNs;
        waiters.putLast(waiter.name, waiter);
        heap.listenForChanges(changing);
    }

    /** W2: the change may have come between the program's read and now, or its WAKE may have been lost. */
    private void look(Name name, Link from, List<Condition> conditions, long nowNs) {
        workBytes = 0;
        if (!conditions.stream().allMatch(this::holds)) wake(from, name);
        else if (takeRoom(conditions)) renew(add(name, from, conditions), from, nowNs);
        workOnWaitsBytes += workBytes;
    }

    private void enqueue(Name name, Unseen wait) {
        if (queued.computeIfPresent(name, (_, same) -> new Unseen(wait.link, same.conditions)) != null) return;
        // By chance, from half full on. Renewals come in the same order every time, so the last would never be looked
        // at.
        long excessBytes = queueAccount.bytes() - MAX_QUEUED_BYTES / 2;
        if (excessBytes > 0 && loop.random().nextLong(MAX_QUEUED_BYTES / 2) < excessBytes) return;
        if (queueAccount.tryTake(sizeBytes(wait.conditions), Priority.BULK)) queued.put(name, wait);
        else wake(wait.link, name);
    }

    boolean isBehind() {
        return !queued.isEmpty();
    }

    /** It pays no heed to locks. A prepared write wakes the program when its decision comes (X5). */
    private boolean holds(Condition condition) {
        if (workBytes > Condition.MAX_WORK_BYTES || !heap.contains(condition.object())) return false;
        workBytes += Condition.WORK_BYTES_PER_CHECK + condition.key().length;
        int slot = Refs.slot(condition.object());
        // T4: among the runtime's own objects is the forwarder of one that has moved.
        boolean isUsers = heap.type(slot) <= ObjectLayout.MAX_USER_TYPE;
        return switch (condition.kind()) {
            case EMPTY -> channels.isEmpty(condition.object());
            case IMAGE -> isUsers && digest(slot) == condition.expected();
            case FIELD -> isUsers && fieldOrNull(slot, condition.field()) == condition.expected();
            case LONG -> isUsers && hasLong(slot, condition.field(), condition.expected());
            case BYTES -> isUsers && hasBlob(slot, condition.field(), condition.expected());
            case ENTRY -> isUsers && tables.hasEntry(slot, condition.key(), condition.expected());
        };
    }

    private long digest(int slot) {
        heap.copyImage(slot, out.truncate(0));
        return digestOfCopy();
    }

    private boolean hasLong(int slot, int field, long value) {
        return field >= 0 && field < ObjectLayout.longs(heap.header(slot)) && heap.getLong(slot, field) == value;
    }

    private boolean hasBlob(int slot, int blob, long digest) {
        if (blob < 0 || blob >= ObjectLayout.blobs(heap.header(slot))) return false;
        int from = heap.blobOffset(slot, blob);
        heap.copy(slot, from, heap.blobOffset(slot, blob + 1) - from, out.truncate(0));
        return digestOfCopy() == digest;
    }

    private long digestOfCopy() {
        workBytes += out.length();
        long digest = Condition.digest(out.array(), 0, out.length());
        out.reset(MAX_IDLE_BYTES);
        return digest;
    }

    private long fieldOrNull(int slot, int field) {
        return field >= 0 && field < ObjectLayout.refs(heap.header(slot)) ? heap.getRef(slot, field) : Refs.NULL;
    }

    /** W4: the oldest make way. Those who still wait will ask again, and those who have gone will not. */
    private boolean takeRoom(List<Condition> conditions) {
        long bytes = sizeBytes(conditions);
        while (!account.tryTake(bytes, account.bytes() + bytes < LITTLE_BYTES ? Priority.SYSTEM : Priority.BULK)) {
            if (waiters.isEmpty()) return false;
            forget(oldest());
        }
        return true;
    }

    private Waiter add(Name name, Link from, List<Condition> conditions) {
        Waiter waiter = new Waiter(name, from, conditions.size());
        for (Condition condition : conditions) {
            int slot = Refs.slot(condition.object());
            Chain chain = bySlot.computeIfAbsent(slot, _ -> new Chain());
            if (chain.first == null) chainsByRemainder[slot % REMAINDERS]++;
            Chained added = new Chained(waiter, condition);
            added.next = chain.first;
            if (chain.first != null) chain.first.previous = added;
            chain.first = added;
            waiter.conditions.add(added);
        }
        return waiter;
    }

    private static long sizeBytes(List<Condition> conditions) {
        return WAITER_BYTES + conditions.stream().mapToLong(Watches::sizeBytes).sum();
    }

    private static long sizeBytes(Condition condition) {
        return (long) CONDITION_BYTES + condition.key().length;
    }

    private Waiter oldest() {
        return waiters.firstEntry().getValue();
    }

    /** Returns whether it was still waiting. */
    private boolean forget(Waiter waiter) {
        if (waiters.remove(waiter.name) == null) return false;
        account.giveBack(WAITER_BYTES);
        for (Chained gone : waiter.conditions) {
            account.giveBack(sizeBytes(gone.condition));
            int slot = Refs.slot(gone.condition.object());
            if (gone.next != null) gone.next.previous = gone.previous;
            if (gone.previous != null) gone.previous.next = gone.next;
            else if (gone.next != null) Objects.requireNonNull(bySlot.get(slot)).first = gone.next;
            else dropChain(slot);
        }
        // W4: a write pays nothing while nobody waits.
        if (waiters.isEmpty()) heap.listenForChanges(null);
        return true;
    }

    private void dropChain(int slot) {
        bySlot.remove(slot);
        chainsByRemainder[slot % REMAINDERS]--;
    }

    private void changing(int slot) {
        if (chainsByRemainder[slot % REMAINDERS] == 0) return;
        Chain chain = bySlot.get(slot);
        if (chain == null || chain.hasChanged) return;
        chain.hasChanged = true;
        changed.addInt(slot);
    }

    /** An entry has been applied. A change to another key of a table, or another field of a list's page, wakes nobody. */
    void applied() {
        if (changed.isEmpty()) return;
        List<Waiter> stale = new ArrayList<>();
        workBytes = workOnChangesBytes;
        for (int i = 0; i < changed.size(); i++) {
            Chain chain = bySlot.get(changed.getInt(i));
            if (chain == null) continue;
            chain.hasChanged = false;
            for (Chained each = chain.first; each != null; each = each.next)
                if (each.condition.kind() == Condition.Kind.IMAGE || !holds(each.condition)) stale.add(each.waiter);
        }
        changed.clear();
        workOnChangesBytes = workBytes;
        for (Waiter waiter : stale) if (forget(waiter)) wake(waiter.link, waiter.name);
    }

    private void wake(Link to, Name name) {
        to.send(new WakeMessage(name.token).frame(out, heap.shard()));
    }

    void endTurn() {
        while (!queued.isEmpty() && workOnWaitsBytes < TURN_WORK_BYTES) {
            Map.Entry<Name, Unseen> next = queued.pollFirstEntry();
            queueAccount.giveBack(sizeBytes(next.getValue().conditions));
            look(next.getKey(), next.getValue().link, next.getValue().conditions, loop.nanoTime());
        }
        workOnWaitsBytes = 0;
        workOnChangesBytes = 0;
        forgetLapsed();
    }

    private void forgetLapsed() {
        if (waiters.isEmpty()) return;
        long nowNs = loop.nanoTime();
        if (nowNs - earliestAskedNs <= LIFE_NS) return;
        for (int left = MAX_FORGOTTEN_PER_TURN; left > 0 && nowNs - oldest().askedNs > LIFE_NS; left--) {
            forget(oldest());
            if (!waiters.isEmpty()) continue;
            // Tables never shrink.
            waiters = new LinkedHashMap<>();
            bySlot = new HashMap<>();
            return;
        }
        earliestAskedNs = oldest().askedNs;
    }

    void close() {
        heap.listenForChanges(null);
        account.giveBackAll();
        queueAccount.giveBackAll();
    }
}
