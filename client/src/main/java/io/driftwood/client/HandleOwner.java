package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.SpanRecorder;
import io.driftwood.client.internal.transactions.Contention;
import io.driftwood.wire.Refs;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The callers' side of a {@link RootSet}: what handles point to. A scope has one. In the automatic scope each handle and
 * each reply has its own, which is released when the JVM drops it.
 */
final class HandleOwner {
    static final CallFailure CLOSED = new CallFailure(
            CallFailure.Kind.CLOSED, "a scope, or one of its handles, was used after the scope had closed");

    private static final String OF_FAILED_ATTEMPT =
            "a handle was used after the attempt at a transaction that gave it had failed";

    private static final int RELEASES_PER_TURN = 2048;
    private static final long RELEASE_GAP_NS = 100_000;

    final Engine engine;
    final RootSet rootSet = new RootSet();
    /** Set before any call that it is to see, whose way to the loop publishes it. */
    @Nullable
    SpanRecorder trace;

    private final boolean automatic;
    /** Null unless it is for an attempt at a transaction, in that scope. */
    private @Nullable HandleOwner attemptIn;

    /** X17: null unless it is for an attempt that follows a commit. It tells the objects whose commits may still lose. */
    @Nullable
    LongPredicate unconfirmed;

    /** Whether that attempt has used an unconfirmed object in a way that its commit would not validate. */
    volatile boolean hasRunAhead;

    private @Nullable StandInIds standIns;
    private boolean hasChosenIds;
    /** Only the loop uses it. */
    private boolean hasHadAnswer;

    private volatile boolean closed;
    private volatile boolean failed;
    /** For an attempt at a transaction: its new objects, by name. */
    private List<Ref> created = List.of();
    /** The owners of transactions that have committed in this one's scope, and close with it, as a linked list. */
    private @Nullable HandleOwner firstAdopted;

    private @Nullable HandleOwner nextAdopted;

    /** For one of those: the owner that it closes with. */
    private volatile @Nullable HandleOwner adopter;

    /** Null until a scope of a further loop has work on channels. It closes with this one. */
    private volatile @Nullable HandleOwner onFirstLoop;

    private HandleOwner(Engine engine, boolean automatic) {
        this.engine = engine;
        this.automatic = automatic;
    }

    static HandleOwner scoped(Engine engine) {
        return new HandleOwner(engine, false);
    }

    /** For an attempt at a transaction in this owner's scope. */
    HandleOwner forAttempt() {
        HandleOwner attempt = scoped(engine);
        attempt.trace = trace;
        attempt.attemptIn = this;
        return attempt;
    }

    /** A scope whose owner is an attempt's is that attempt's {@link Transaction#peek}. */
    boolean isAttempt() {
        return attemptIn != null;
    }

    /** Who adopts a transaction that is begun here. An attempt can't, since it is adopted itself. */
    HandleOwner scope() {
        return attemptIn == null ? this : attemptIn;
    }

    /** For a call on a scope. It would take effect by itself, once for each attempt. */
    void checkMayWrite() {
        if (isAttempt()) throw new BadArgumentException("a peek can only read: write with its transaction");
    }

    /** For a transaction's leases. It counts as closed once this scope is, which ends its waits, but must still be closed itself. */
    HandleOwner forLeases() {
        HandleOwner holder = scoped(engine.first);
        holder.adopter = this;
        return holder;
    }

    static HandleOwner automatic(Engine engine) {
        HandleOwner owner = new HandleOwner(engine, true);
        engine.releaseWhenDropped(owner);
        return owner;
    }

    void trace(SpanRecorder recorder) {
        if (automatic) throw new UnsupportedOperationException("the automatic scope cannot be traced");
        trace = recorder;
    }

    /** On the loop. A1: each call is new work, but for those of a transaction that is under way. */
    void submitFirst(Request request, long deadlineNs) {
        if (!isAttempt() || !hasHadAnswer) request.beginsWork();
        engine.program.submit(request, deadlineNs);
    }

    /** On the loop, once no body can be declaring objects. See {@link Request#prefetch}. */
    int prefetch() {
        int sum = rootSet.isReleased() ? 1 : 0;
        for (int i = 0; i < created.size(); i++) sum += (int) created.get(i).id;
        return sum;
    }

    void answered() {
        hasHadAnswer = true;
    }

    /** Who owns the next thing to come into this owner's scope. */
    HandleOwner forNext() {
        checkOpen();
        return automatic ? automatic(engine) : this;
    }

    /** The same for work on channels, which is all done by the program's first loop. */
    HandleOwner forChannels() {
        checkMayWrite();
        return engine == engine.first ? forNext() : onFirstLoop();
    }

    private synchronized HandleOwner onFirstLoop() {
        checkOpen();
        HandleOwner part = onFirstLoop;
        if (part == null) part = scoped(engine.first);
        part.trace = trace;
        onFirstLoop = part;
        return part;
    }

    /** Who holds what this attempt's commit needs there. The attempt stays open until that has ended, and holds the rest. */
    HandleOwner forCommitOnFirstLoop(List<Ref> borrowed) {
        engine.first.borrow(this);
        for (Ref handle : borrowed) engine.first.borrow(handle.owner);
        return onFirstLoop();
    }

    /** On the loop. False if a scope has closed since it lent one of them (T1). */
    boolean holdAll(List<Ref> handles) {
        for (Ref handle : handles) {
            if (engine.isReleased(handle.owner)) return false;
            engine.program.hold(rootSet, handle.id);
        }
        return true;
    }

    /** The other owner must be open. */
    void copyAll(HandleOwner from, long[] ids) {
        engine.borrow(from);
        engine.post(() -> {
            for (long id : ids) engine.program.hold(rootSet, id);
        });
    }

    /** A handle on something that this owner holds. */
    Ref handle(long id) {
        if (Refs.isName(id)) return created.get(Refs.slot(id));
        return automatic ? automatic(engine).copy(this, id) : new Ref(this, id);
    }

    Ref copy(HandleOwner from, long id) {
        try {
            engine.post(() -> {
                if (!engine.isReleased(from)) engine.program.hold(rootSet, id);
            });
            // A close sets its flag before it joins the queue. So if the flag is still clear, the copy is ahead of it.
            from.checkOpen();
            return new Ref(this, id);
        } finally {
            // Nor can the JVM drop the source, and queue its release, before the copy has been queued.
            Reference.reachabilityFence(from);
        }
    }

    boolean isAutomatic() {
        return automatic;
    }

    boolean isClosed() {
        HandleOwner scope = adopter;
        return closed || (scope != null && scope.closed);
    }

    void checkOpen() {
        if (isClosed()) throw new ClosedException(failed ? OF_FAILED_ATTEMPT : CLOSED.message(), false);
    }

    boolean isUnconfirmed(long id) {
        return unconfirmed != null && unconfirmed.test(id);
    }

    /** X17. The object would stay a blank for ever if its commit lost, so the attempt must run again, after that has ended. */
    void checkConfirmed(long id) {
        if (!isUnconfirmed(id)) return;
        hasRunAhead = true;
        throw new ConflictException(Contention.RAN_AHEAD.message());
    }

    void close() {
        if (automatic) throw new UnsupportedOperationException("the automatic scope cannot be closed");
        synchronized (this) {
            if (closed) return;
            closed = true;
        }
        // From this thread, so that its messages are released before any that the thread asks for next.
        closeOnFirstLoop();
        engine.post(() -> {
            engine.program.release(rootSet);
            releaseFrom(firstAdopted);
        });
    }

    private void closeOnFirstLoop() {
        HandleOwner part = onFirstLoop;
        if (part != null) part.close();
    }

    /** On the loop. A scope may have had millions of transactions, and to hold their objects a moment longer is safe. */
    private void releaseFrom(@Nullable HandleOwner first) {
        HandleOwner adopted = first;
        for (int left = RELEASES_PER_TURN; adopted != null && left > 0; left--, adopted = adopted.nextAdopted) {
            adopted.closeOnFirstLoop();
            engine.program.release(adopted.rootSet);
        }
        HandleOwner rest = adopted;
        if (rest != null) engine.loop.schedule(RELEASE_GAP_NS, () -> releaseFrom(rest));
    }

    /** A handle on this attempt's next new object. */
    Ref declare() {
        if (created.isEmpty()) created = new ArrayList<>();
        Ref declared = new Ref(this, Refs.name(created.size()));
        created.add(declared);
        return declared;
    }

    /** Takes back the latest declarations, whose handles nobody has been given. */
    void forgetDeclaredFrom(int name) {
        created.subList(name, created.size()).clear();
    }

    /** For a handle that has no id yet. */
    synchronized EarlyHash hashEarly(Ref pending) {
        if (pending.earlyHash != null) return pending.earlyHash;
        // Another thread could find the object, and hash its id, before this program had heard of the commit.
        if (!isAttempt() || hasChosenIds)
            throw new BadArgumentException(
                    "until its commit, a handle has a hash only in the body of the transaction that makes its object");
        pending.earlyHash = new EarlyHash(engine.first.earlyHashes.incrementAndGet());
        return pending.earlyHash;
    }

    synchronized StandInIds standIns() {
        if (standIns == null) standIns = new StandInIds();
        return standIns;
    }

    /** This attempt's commit is about to leave, with these ids for its new objects. It may yet be planned again with others. */
    synchronized void choseIds(long[] ids) {
        hasChosenIds = true;
        for (int i = 0; i < ids.length; i++) {
            Ref made = created.get(i);
            if (made.earlyHash != null) made.earlyHash.publish(made.heap(), ids[i]);
        }
    }

    /** This attempt has committed, and these are its new objects. */
    void name(long[] ids) {
        for (int i = 0; i < ids.length; i++) created.get(i).id = ids[i];
    }

    /** From now on the attempt's handles last as long as this owner's. */
    synchronized void adopt(HandleOwner attempt) {
        if (automatic) {
            attempt.keepUntilDropped();
        } else if (isClosed()) {
            attempt.close();
        } else {
            attempt.adopter = this;
            attempt.nextAdopted = firstAdopted;
            firstAdopted = attempt;
        }
    }

    /** The same, but if this scope has closed, they last as those of the automatic scope do. */
    synchronized void adoptResult(HandleOwner holder) {
        if (isClosed() && engine.releasesDropped()) holder.keepUntilDropped();
        else adopt(holder);
    }

    /** For one that no call will add to. It may still be adopted. */
    void keepUntilDropped() {
        closeOnFirstLoop();
        engine.releaseWhenDropped(this);
    }

    /** For a scope that no call will add to: it, and its transactions, last until the JVM has dropped every handle of any of them. */
    synchronized void keepAllUntilDropped() {
        keepUntilDropped();
        for (HandleOwner each = firstAdopted; each != null; each = each.nextAdopted) each.keepUntilDropped();
    }

    void fail() {
        failed = true;
        close();
    }
}
