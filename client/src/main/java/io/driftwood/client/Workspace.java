package io.driftwood.client;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.Delegation;
import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.client.internal.rpc.TermProbe;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.client.internal.transactions.NewObjects;
import io.driftwood.client.internal.transactions.Readings;
import io.driftwood.client.internal.transactions.WriteSet;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that the body of one attempt has read, written and made, until it {@link #end ends} as a {@link ChangeSet}. Its own monitor guards it,
 * since the body's threads may share it, and the loop adds to its readings.
 */
class Workspace extends Readings<View> implements ImageBuilder.Maker {
    /** What a long scan has read is not worth keeping, nor reading again all at once. An heir asks the cluster for the rest. */
    private static final long MAX_ANSWER_BYTES = 2 << 20;

    /** About what the objects of one answer take, besides its replies. */
    private static final int BYTES_PER_ANSWER = 256;

    final HandleOwner owner;
    final Engine engine;
    final TransactionLeases leases;
    final WriteSet writes = new WriteSet();

    /** By name, as the owner's handles on them are. */
    NewObjects created = NewObjects.NONE;

    /** The new objects whose images no view shares, and so can be written in place. Null if there are none. */
    private @Nullable BitSet unshown;

    /** The handles of other scopes that its changes name. */
    final List<Ref> borrowed = new ArrayList<>(4);

    /** How many of those the attempt holds itself already. */
    private int borrowedHeld;

    // Most attempts have none of these.
    private Map<Object, Deferred> deferred = Map.of();
    private List<Delegation> dependsOn = List.of();
    private TransactionLeases.@Nullable OfAttempt received;
    private @Nullable CallLock calls;

    @Nullable
    Conditions conditions;

    /** Null unless another attempt may come to use them. */
    @Nullable
    List<Answer> answers;

    private long answeredBytes;

    /** It is set before the body begins, if at all. */
    @Nullable
    Foreseen foreseen;

    /** X11: whether its reads go without term checks. */
    boolean allowsStale;

    /** The attempt may guess for as long as it has so much time left. */
    long minLeftToGuessNs = Long.MAX_VALUE;

    boolean mayOnlyRead;
    boolean expectsTypes;
    boolean hasAdds;
    volatile boolean hasPeeked;

    // Deferred changes are flushed between the first and the last.
    private boolean hasBodyReturned;
    private boolean isFlushed;
    boolean hasEnded;

    /** X17, X18: answers that need no request. Each is null if the cluster must be asked. {@link ForeseenReads} gives them. */
    interface Foreseen {
        /** Whether they have grown too old to be worth the risk of a conflict. */
        boolean hasLapsed();

        @Nullable
        CompletableFuture<View> read(long id, ReadPath path);

        @Nullable
        CompletableFuture<View> read(long id, SomeFields fields);

        @Nullable
        CompletableFuture<@Nullable View> follow(long id, int field, ReadPath path);

        @Nullable
        CompletableFuture<Lookup> lookUp(long table, byte[] key, @Nullable ReadPath path);
    }

    /** X14: what the body expects. {@link Expectations} has the steps. */
    interface Conditions {
        CompletableFuture<?> prepare();

        @Nullable
        ChangeSet addTo(@Nullable ChangeSet changes);

        boolean withdraw();

        CompletableFuture<?> probeAll();
    }

    Workspace(HandleOwner owner, TransactionLeases leases) {
        this.owner = owner;
        this.engine = owner.engine;
        this.leases = leases;
    }

    final long deadlineNs() {
        return leases.deadlineNs();
    }

    final long timeLeftNs() {
        return deadlineNs() - engine.deadline(0);
    }

    final void checkRunning() {
        if (hasEnded) throw new ClosedException("a transaction was used after its body had ended", false);
    }

    final synchronized void forbidChanges() {
        mayOnlyRead = true;
        allowsStale = false;
    }

    private void checkMayWrite() {
        if (mayOnlyRead) throw new BadArgumentException("a watch's query, like a peek, can only read");
    }

    final void write(Ref object, Access write) {
        if (isNew(object)) apply(write);
        else writes.all.add(write);
    }

    boolean isNew(Ref object) {
        return object.owner == owner && object.isPending();
    }

    @Override
    public long idOf(@Nullable Ref handle) {
        if (handle == null) return Refs.NULL;
        if (handle.owner != owner) {
            engine.checkOwns(handle);
            borrowed.add(handle);
        }
        return handle.id;
    }

    Ref keep(Ref handle) {
        if (isNew(handle)) return handle;
        checkUsable(handle);
        return owner.copy(handle.owner, handle.id);
    }

    /** X17. Only the attempt itself can use an object whose commit it follows. */
    final void checkUsable(Ref handle) {
        if (handle.owner == owner && !handle.isPending()) owner.checkOpen();
        else engine.checkOwns(handle);
    }

    /** Notes a mutable object as read. If it was read before and the two differ, both are expected, and the commit fails as it should. */
    final boolean isNewReading(View view) {
        View earlier = setLatest(view.id(), view);
        return earlier == null || !earlier.hasImageOf(view);
    }

    final @Nullable Foreseen foreseen() {
        return foreseen == null || foreseen.hasLapsed() ? null : foreseen;
    }

    /** Counts an answer that came in so many bytes, and says whether to {@link #note} it. */
    final boolean keepsAnswer(long replyBytes) {
        answeredBytes += BYTES_PER_ANSWER + replyBytes;
        return answers != null && answeredBytes <= MAX_ANSWER_BYTES;
    }

    final void note(Answer answer) {
        if (answers != null) answers.add(answer);
    }

    /**
     * Before any of the attempt's writes is shown. What they store would otherwise be held only at the commit, and a handle on it
     * could outlive the lender's, and the object.
     */
    void keepBorrowed() {
        for (; borrowedHeld < borrowed.size(); borrowedHeld++) keep(borrowed.get(borrowedHeld));
    }

    /** @param place null for the shard of what the transaction changes */
    Ref declare(@Nullable Place place) {
        if (created.count() == Limit.NEW_OBJECTS.max()) throw new BadArgumentException(Limit.NEW_OBJECTS.reached());
        if (created == NewObjects.NONE) created = new NewObjects(8, owner::choseIds);
        if (place == null) created.declare(null);
        else
            created.declare(
                    place.neighbour == null ? place.where() : new Where(Where.Kind.NEAR, idOf(place.neighbour)));
        return owner.declare();
    }

    /** Whatever gives a new object its image. */
    interface Fields {
        byte[] toImage(ImageBuilder.Maker maker, Ref object);
    }

    Ref define(Ref declared, Fields fields) {
        if (!isNew(declared) || created.isDefined(Refs.slot(declared.id)))
            throw new BadArgumentException("the handle was not declared by this attempt, or is defined already");
        return defineOrForget(declared, fields, created.count());
    }

    Ref create(@Nullable Place place, Fields fields) {
        int kept = created.count();
        return defineOrForget(declare(place), fields, kept);
    }

    @Override
    public Ref createPart(Ref holder, Draft part) {
        return create(Place.near(holder), part::build);
    }

    /** If it fails, only so many new objects are left: a body may catch the error, and go on. */
    private Ref defineOrForget(Ref declared, Fields fields, int kept) {
        try {
            byte[] image = fields.toImage(this, declared);
            created.setImage(Refs.slot(declared.id), image);
            return declared;
        } catch (RuntimeException | Error refused) {
            created.forgetFrom(kept);
            owner.forgetDeclaredFrom(kept);
            throw refused;
        }
    }

    final void checkAllDefined() {
        if (!created.areAllDefined())
            throw new BadArgumentException("the transaction declared an object and never defined it");
    }

    byte[] image(long name) {
        if (!created.isDefined(Refs.slot(name)))
            throw new BadArgumentException("the object has been declared, but not yet defined");
        return created.image(Refs.slot(name));
    }

    /** A write to a new object is folded into its image. */
    private void apply(Access write) {
        int name = Refs.slot(write.object());
        byte[] image = image(write.object());
        if (unshown == null) unshown = new BitSet();
        created.setImage(name, Images.apply(write, unshown.get(name) ? image : image.clone()));
        unshown.set(name);
    }

    /** A view now shares this new object's image. */
    void shown(long name) {
        if (unshown != null) unshown.clear(Refs.slot(name));
    }

    /** The new objects as they are now, which later writes will leave alone. */
    NewObjects snapshot() {
        unshown = null;
        return created.copy();
    }

    final synchronized Deferred deferred(Object key, Supplier<? extends Deferred> make) {
        checkRunning();
        if (deferred.isEmpty()) deferred = new LinkedHashMap<>();
        return deferred.computeIfAbsent(key, none -> make.get());
    }

    final synchronized CallLock callLock() {
        if (calls == null) calls = new CallLock();
        if (hasBodyReturned) calls.close();
        return calls;
    }

    final synchronized TransactionLeases.OfAttempt receivedFrom(Ref channel) {
        engine.checkOwns(channel);
        checkRunning();
        idOf(channel);
        checkMayWrite();
        if (received == null) received = leases.new OfAttempt(owner);
        return received;
    }

    /** For a commit that has found a lease ended. */
    final synchronized boolean canLeaseAgain() {
        return received != null && received.canLeaseAgain();
    }

    final synchronized void dependOn(NamedRoot root) {
        checkRunning();
        if (dependsOn.isEmpty()) dependsOn = new ArrayList<>(2);
        if (!dependsOn.contains(root.delegation)) dependsOn.add(root.delegation);
    }

    /** Once it has ended. Null if it depends on no root. */
    final @Nullable RootChecks rootChecks() {
        return dependsOn.isEmpty() ? null : new RootChecks(owner, dependsOn);
    }

    final synchronized boolean changesRoots() {
        return writes.all.stream().anyMatch(Access.SetRoot.class::isInstance);
    }

    /** The body has returned. Null if nothing was deferred, or it has been flushed. The caller holds the monitor. */
    final @Nullable CompletableFuture<?> flush() {
        hasBodyReturned = true;
        if (calls != null && !calls.close())
            return CompletableFuture.failedFuture(new BadArgumentException(
                    "a transaction's body returned while another thread was still changing a collection with it"));
        Conditions expected = conditions;
        if ((deferred.isEmpty() && expected == null) || isFlushed) return null;
        isFlushed = true;
        CompletableFuture<?> flushed = CompletableFuture.allOf(List.copyOf(deferred.values()).stream()
                .map(changes -> CompletableFuture.completedFuture(changes).thenCompose(Deferred::flush))
                .toArray(CompletableFuture[]::new));
        // Afterwards, since a flush may have a leaf split that a probe would have read.
        return expected == null ? flushed : flushed.thenCompose(none -> expected.prepare());
    }

    /** Ends the body. Returns what is to be committed, or null if nothing need be asked. */
    final synchronized @Nullable ChangeSet end(boolean keepsChanges) {
        ChangeSet changes = gatherChanges(keepsChanges);
        if (conditions != null) changes = conditions.addTo(changes);
        if (!mayOnlyRead && !guards.isEmpty()) engine.program.forecast.ended(changes != null);
        return changes;
    }

    private @Nullable ChangeSet gatherChanges(boolean keepsChanges) {
        // X8. It ends a second time if a shard objects to the commit, and that is of a later instant than any reading.
        if (hasEnded) noteLaterInstant();
        boolean acknowledges = !hasEnded && keepsChanges;
        hasEnded = true;
        if (received != null && acknowledges) writes.all.addAll(received.acknowledgements());
        else if (received != null) addUnproven(received.giveUp());
        if (keepsChanges && (!writes.all.isEmpty() || created.count() > 0)) {
            checkMayWrite();
            checkAllDefined();
            if (!dependsOn.isEmpty() && changesRoots()) expectRoots();
            return new ChangeSet(guards, hasAdds ? Adds.fold(writes.all) : writes.all, created);
        }
        // V5. What it has read can't have changed, but no reply has shown a type that it only expects.
        if (engine.first.readsSnapshot) return keepsChanges && expectsTypes ? typeChecks() : null;
        if (keepsChanges && expectsTypes) return new ChangeSet(guards, List.of(), NewObjects.NONE);
        return spanInstants() ? validation() : null;
    }

    /** B9. It may be deleting what it has used, which a check afterwards would hold against it. But it commits on the roots' shard. */
    private void expectRoots() {
        for (Delegation root : dependsOn) guards.add(new Access.ExpectRoot(root.utf8, root.object));
    }

    /** See {@link Deferred#entryAt}. */
    final synchronized @Nullable String entryAt(long object, byte @Nullable [] key) {
        for (Deferred each : deferred.values()) {
            String entry = each.entryAt(object, key);
            if (entry != null) return entry;
        }
        return null;
    }

    final void tellDeferredOfCommit() {
        if (!deferred.isEmpty()) deferred.values().forEach(Deferred::committed);
    }

    final void tellDeferredOfConflict() {
        if (isFlushed) deferred.values().forEach(Deferred::lost);
    }

    /** X11: whether that leader still leads. */
    final CallFuture<Boolean> confirm(ShardTerm leader) {
        CallFuture<Boolean> promise = new CallFuture<>();
        TermProbe probe = new TermProbe(leader, promise);
        probe.traceBy(owner.trace);
        engine.start(() -> engine.program.submit(probe, deadlineNs()), promise);
        return promise;
    }
}
