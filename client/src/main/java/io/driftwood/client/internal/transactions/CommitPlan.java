package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.Request.Use;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.LockMode;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which shard gets which part of a {@link ChangeSet}, going by where objects were last seen, and the requests that say so. */
final class CommitPlan implements LongUnaryOperator {
    /** More than this would crowd others out of the outbox, and a second pass through a log would cost more than a round. */
    private static final int MAX_POSTED_BYTES = 16 << 10;

    private static final int[] NO_SHARDS = {};

    private final ChangeSet changes;
    private final ShardSelector selector;
    private final ForwardingCache forwarding;
    private final List<Access> atHome = new ArrayList<>();
    /** The other shards whose existing objects take part. */
    private Map<Integer, List<Access>> participants = Map.of();

    /** The shards that get new objects by choice. */
    private final BitSet chosen = new BitSet();

    // By the name of a new object.
    private final int[] shards;
    private final boolean[] takesBlank;
    /** A blank, or a name in its own shard's request. After the commit, the object. */
    final long[] refs;

    /** A place for which the map has no shard. */
    @Nullable
    Where unplaced;

    int home = ShardSelector.NONE;
    /** Where new objects go unless they have a place. It would be the home if the transaction used no channel. */
    private int mainShard = ShardSelector.NONE;
    /** X1: whether the home shard delivers other shards' new objects. Otherwise they are written first. */
    private boolean posts;

    CommitPlan(ChangeSet changes, ShardSelector selector, ForwardingCache forwarding) {
        this.changes = changes;
        this.selector = selector;
        this.forwarding = forwarding;
        shards = new int[changes.created().size()];
        takesBlank = new boolean[shards.length];
        refs = new long[shards.length];
    }

    /** Returns what is wrong, if anything is. The plan is of no use either if it leaves something {@link #unplaced}. */
    @Nullable
    CallFailure route(IntPredicate mayPostAt) {
        chooseHome();
        for (Access read : changes.reads()) assign(read);
        for (Access write : changes.writes()) assign(write);
        unplaced = placeNewObjects();
        if (unplaced != null) return null;
        long longest = longestRequestAtLeast();
        if (longest > Request.MAX_BYTES) return CallFailure.badArgument(Limit.REQUEST_BYTES.exceededBy(longest));
        posts = participants.isEmpty() && mayPostAt.test(home) && fitsInBlanks();
        if (posts) for (int name = 0; name < shards.length; name++) takesBlank[name] = shards[name] != home;
        else blankWhatOtherShardsName();
        if (!takesLocks()) return null;
        for (List<Access> accesses : participants.values()) {
            int count = locks(accesses).size();
            for (Access access : accesses) if (!access.isOnFields()) count++;
            if (count > Limit.TRANSACTION_LOCKS.max())
                return CallFailure.badArgument(Limit.TRANSACTION_LOCKS.exceededBy(count));
        }
        return null;
    }

    /** The home takes no locks, so it had best be the shard where they would cost most. */
    private void chooseHome() {
        List<Access> writes = changes.writes();
        int firstWritten = firstShard(writes, Access::isOnFields);
        int roots = firstShard(writes, CommitPlan::isOnRoot);
        // X5: anywhere else a write needs room for a before-image, even if it frees some.
        int crowded = firstShard(writes, write -> write.isOnFields() && selector.isShortOfRoom(shardOf(write)));
        mainShard =
                either(either(roots, firstShard(changes.reads(), CommitPlan::isOnRoot)), either(crowded, firstWritten));
        mainShard = either(mainShard, firstShard(changes.reads(), Access::isOnFields));

        // A change of a root cannot be prepared, and a prepared send holds up the channel's other senders.
        home = either(roots, firstShard(writes, Access.Send.class::isInstance));
        if (firstWritten == ShardSelector.NONE) home = either(home, firstShard(writes, Access::isOnChannel));
        home = either(either(home, mainShard), firstShard(changes.reads(), Access::isOnChannel));
    }

    private int firstShard(List<Access> accesses, Predicate<Access> counts) {
        for (int i = 0; i < accesses.size(); i++) if (counts.test(accesses.get(i))) return shardOf(accesses.get(i));
        return ShardSelector.NONE;
    }

    private static int either(int shard, int otherwise) {
        return shard != ShardSelector.NONE ? shard : otherwise;
    }

    private static boolean isOnRoot(Access access) {
        return access.object() == Refs.NULL;
    }

    private int shardOf(Access access) {
        return isOnRoot(access) ? selector.choose(Where.ROOTS) : Refs.shard(forwarding.locationOf(access.object()));
    }

    private void assign(Access access) {
        int shard = shardOf(access);
        if (shard != home && participants.isEmpty()) participants = new TreeMap<>();
        (shard == home ? atHome : participants.computeIfAbsent(shard, none -> new ArrayList<>())).add(access);
    }

    /** Returns a place for which there is no shard, if there is one. */
    private @Nullable Where placeNewObjects() {
        int anywhere = ShardSelector.NONE;
        BitSet inMessages = placeMessages();
        for (int name = 0; name < shards.length; name++) {
            if (inMessages.get(name)) continue;
            Where place = changes.created().get(name).place();
            if (place == null) place = mainShard == ShardSelector.NONE ? Where.ANYWHERE : null;
            if (place == null) {
                shards[name] = orRoomier(mainShard);
            } else if (isNearNewObject(place)) {
                shards[name] = shards[Refs.slot(place.value())];
            } else if (place.kind() == Where.Kind.ANYWHERE) {
                if (anywhere == ShardSelector.NONE) anywhere = selector.choose(place);
                shards[name] = anywhere;
                chosen.set(anywhere);
            } else if (place.kind() == Where.Kind.NEAR || place.kind() == Where.Kind.PREFERRED) {
                shards[name] = orRoomier(selector.choose(place));
            } else {
                shards[name] = selector.choose(place);
            }
            if (shards[name] == ShardSelector.NONE) return place;
            mainShard = either(mainShard, shards[name]);
            home = either(home, shards[name]);
        }
        return null;
    }

    /** A message must be on its channel's shard, and its parts go with it. Returns the names of both. */
    private BitSet placeMessages() {
        BitSet placed = new BitSet(0);
        for (int i = 0; i < changes.writes().size(); i++) {
            if (!(changes.writes().get(i) instanceof Access.Send send)) continue;
            shards[Refs.slot(send.stored())] = shardOf(send);
            placed.set(Refs.slot(send.stored()));
        }
        for (int name = 0; name < shards.length && !placed.isEmpty(); name++) {
            Where place = changes.created().get(name).place();
            if (place == null || !isNearNewObject(place) || !placed.get(Refs.slot(place.value()))) continue;
            shards[name] = shards[Refs.slot(place.value())];
            placed.set(name);
        }
        return placed;
    }

    private static boolean isNearNewObject(Where place) {
        return place.kind() == Where.Kind.NEAR && Refs.isName(place.value());
    }

    /** An object need not be where it would be quickest to reach. */
    private int orRoomier(int preferred) {
        int shard = selector.orRoomier(preferred);
        chosen.set(shard);
        return shard;
    }

    /** Whether it puts a new object on that shard which another plan would now put elsewhere. */
    boolean hasRoomElsewhere(int shard) {
        return chosen.get(shard) && selector.orRoomier(shard) != shard;
    }

    boolean hasRoomElsewhere() {
        return chosen.stream().anyMatch(this::hasRoomElsewhere);
    }

    /** So that a huge transaction is refused before it takes blanks, or is copied on the loop. 0 if it is small. */
    private long longestRequestAtLeast() {
        long total = minBytes(changes.reads()) + minBytes(changes.writes());
        for (int name = 0; name < shards.length; name++) total += image(name).length;
        if (total <= Request.MAX_BYTES) return 0;
        Map<Integer, Long> byShard = new TreeMap<>(Map.of(home, minBytes(atHome)));
        participants.forEach((shard, accesses) -> byShard.put(shard, minBytes(accesses)));
        for (int name = 0; name < shards.length; name++)
            byShard.merge(shards[name], (long) image(name).length, Long::sum);
        return Collections.max(byShard.values());
    }

    private static long minBytes(List<Access> accesses) {
        long bytes = 0;
        for (int i = 0; i < accesses.size(); i++) bytes += accesses.get(i).minBytes();
        return bytes;
    }

    /** X2: a delivery cannot be refused, so it must fit in the room that its blank has claimed. */
    private boolean fitsInBlanks() {
        int bytes = 0;
        for (int name = 0; name < shards.length; name++) {
            if (shards[name] == home) continue;
            bytes += image(name).length;
            if (image(name).length > ObjectLayout.BLANK_BYTES || bytes > MAX_POSTED_BYTES) return false;
        }
        return true;
    }

    /** A name means something only in its own request, and every request is made before any is sent. */
    private void blankWhatOtherShardsName() {
        for (int name = 0; name < shards.length; name++) blankIfNamedFrom(shards[name], image(name));
        for (int i = 0; i < atHome.size(); i++) blankIfNamedFrom(home, atHome.get(i));
        // A participant's writes come before its new objects, so they count as another shard's. Its sends come after.
        for (List<Access> accesses : participants.values())
            for (Access access : accesses) if (!access.isOnChannel()) blankIfNamedFrom(ShardSelector.NONE, access);
    }

    private void blankIfNamedFrom(int shard, Access access) {
        if (access instanceof Access.SetImage set) blankIfNamedFrom(shard, set.image());
        else blankIfNamedFrom(shard, access.stored());
    }

    private void blankIfNamedFrom(int shard, byte[] image) {
        for (int field = ObjectLayout.refs(Bytes.i64(image, 0)) - 1; field >= 0; field--)
            blankIfNamedFrom(shard, Bytes.i64(image, ObjectLayout.refOffset(field)));
    }

    private void blankIfNamedFrom(int shard, long ref) {
        if (Refs.isName(ref) && shards[Refs.slot(ref)] != shard) takesBlank[Refs.slot(ref)] = true;
    }

    private byte[] image(int name) {
        return changes.created().get(name).image();
    }

    /** Where each blank is to come from. */
    int[] blanksWanted() {
        int count = 0;
        for (boolean takes : takesBlank) if (takes) count++;
        int[] places = new int[count];
        for (int name = shards.length - 1; name >= 0; name--) if (takesBlank[name]) places[--count] = shards[name];
        return places;
    }

    void useBlanks(long[] blanks) {
        int used = 0;
        for (int name = 0; name < refs.length; name++) if (takesBlank[name]) refs[name] = blanks[used++];
    }

    /** Numbers the objects that a shard is to allocate, as its request will. */
    private void nameAllocations(int shard) {
        int allocated = 0;
        for (int name = 0; name < refs.length; name++)
            if (isAllocatedBy(shard, name)) refs[name] = Refs.name(allocated++);
    }

    boolean isAllocatedBy(int shard, int name) {
        return shards[name] == shard && !takesBlank[name];
    }

    /** What a request is to say in place of a reference. */
    @Override
    public long applyAsLong(long ref) {
        return Refs.isName(ref) ? refs[Refs.slot(ref)] : ref;
    }

    boolean takesLocks() {
        return !participants.isEmpty();
    }

    boolean isParticipant(int shard) {
        return participants.containsKey(shard);
    }

    /** The shards that must be written before the home is. */
    int[] firstRound() {
        if (posts) return NO_SHARDS;
        int[] all = Arrays.copyOf(shards, shards.length + participants.size());
        int count = shards.length;
        if (takesLocks()) for (int participant : participants.keySet()) all[count++] = participant;
        Arrays.sort(all);
        count = 0;
        for (int shard : all) if (shard != home && (count == 0 || shard != all[count - 1])) all[count++] = shard;
        return Arrays.copyOf(all, count);
    }

    /** X5. Nobody can reach the new objects before the commit, so they need neither locks nor undoing. */
    void writeFirstRound(int shard, Request request, long number, int patienceMs, boolean hasTurn) {
        nameAllocations(shard);
        List<Access> accesses = participants.getOrDefault(shard, List.of());
        if (!accesses.isEmpty()) {
            Map<Long, Boolean> locks = locks(accesses);
            request.op(Op.PREPARE);
            request.ops.i64(number).u16(home).u16(patienceMs).i32(locks.size());
            LockMode toWrite = unlinksAndMakesNothing() ? LockMode.TO_UNLINK : LockMode.EXCLUSIVE;
            locks.forEach((object, isExclusive) -> {
                request.ref(object, Use.TARGET);
                request.ops.code(isExclusive ? toWrite : LockMode.SHARED);
            });
            if (hasTurn) request.op(Op.IGNORE_CLAIMS);
        }
        for (Access access : accesses) if (!(access instanceof Access.Send)) access.addTo(request, this);
        for (int name = 0; name < shards.length; name++)
            if (shards[name] == shard) create(request, takesBlank[name] ? Op.FILL : Op.ALLOCATE, name);
        for (Access access : accesses) if (access instanceof Access.Send) access.addTo(request, this);
    }

    private boolean unlinksAndMakesNothing() {
        return changes.created().isEmpty() && changes.writes().stream().anyMatch(Access::unlinks);
    }

    /** For each object, whether its lock is exclusive. */
    private static Map<Long, Boolean> locks(List<Access> accesses) {
        Map<Long, Boolean> locks = new LinkedHashMap<>();
        for (Access access : accesses)
            if (access.isOnFields()) locks.merge(access.object(), access.writes(), Boolean::logicalOr);
        return locks;
    }

    /** X1, X6. The checks come first, so that a conflict costs little, and the new objects' references first among the results. */
    void writeCommit(Request request, long number, boolean hasTurn) {
        nameAllocations(home);
        if (hasTurn) request.op(Op.IGNORE_CLAIMS);
        int next = 0;
        while (next < atHome.size() && !atHome.get(next).writes())
            atHome.get(next++).addTo(request, this);
        for (int name = 0; name < shards.length; name++) {
            if (shards[name] == home) create(request, takesBlank[name] ? Op.FILL : Op.ALLOCATE, name);
            else if (posts) create(request, Op.POST, name);
        }
        while (next < atHome.size()) atHome.get(next++).addTo(request, this);
        for (int participant : participants.keySet()) {
            request.op(Op.COMMIT);
            request.ops.i64(number).u16(participant);
        }
    }

    private void create(Request request, Op op, int name) {
        request.op(op);
        // L2: a blank that is posted is exported, like any reference that another shard will keep.
        if (op != Op.ALLOCATE) request.ref(refs[name], op == Op.POST ? Use.VALUE : Use.TARGET);
        Access.storeImage(request, image(name), this);
    }

    /** About how long a shard's request is. */
    int requestBytes(int shard) {
        List<Access> accesses = shard == home ? atHome : participants.getOrDefault(shard, List.of());
        int bytes = 24 * accesses.size() + (int) minBytes(accesses);
        for (int name = 0; name < shards.length; name++)
            if (posts || shards[name] == shard) bytes += 9 + image(name).length;
        return bytes;
    }
}
