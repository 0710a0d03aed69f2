package io.driftwood.client;

import static io.driftwood.client.DriftwoodException.isFailureOfACall;
import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.client.internal.transactions.Contention;
import io.driftwood.client.internal.transactions.Contention.Contender;
import io.driftwood.client.internal.transactions.SentCommit;
import io.driftwood.wire.ObjectLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a transaction, which takes its body's workspace to an outcome.
 *
 * <ol>
 *   <li>The body returns or throws, and what it has deferred is flushed.
 *   <li>Its changes are committed. If it has none, or has thrown, its readings are validated, unless they are all of one instant (X8).
 *   <li>A shard's objection counts as if the body had thrown it, so the attempt ends a second time, and validates its readings.
 *   <li>Its handles go to the scope, or are closed, and its outcome completes.
 *   <li>After a conflict or a passing lack of room it waits, and hands what the transaction has learnt on to the {@link #next}.
 * </ol>
 */
final class Attempt<T extends @Nullable Object> extends Workspace
        implements OpenBodies.Body, BiFunction<T, @Nullable Throwable, Boolean> {

    /** A wrong guess runs the body again, which costs a slow one far more than to look. */
    private static final long MAX_GUESSER_AGE_NS = 100 * MS;

    final CompletableFuture<T> outcome = new CompletableFuture<>();
    final boolean retries;
    private final HandleOwner scope;

    /** Whether it was begun in a {@link Transaction#peek}, as a map's read of a mutable value may be. */
    private final boolean isInPeek;

    /** B9: every attempt depends on it. */
    private @Nullable NamedRoot under;

    /** Null unless its result may reach the caller only after its scope has closed. */
    private @Nullable ResultHandles handles;

    /** The loop that commits, and has the contender. It becomes the first once an attempt has sent or acknowledged a message. */
    private Engine committing;

    /** It holds what the commit needs, on the loop that commits. */
    private HandleOwner holder = owner;

    /** What this attempt, or else the latest before it, has tried to commit. */
    private @Nullable ChangeSet wanted;

    /** After a conflict: the next attempt's handles, since that must hold some objects before it begins. */
    private @Nullable HandleOwner heir;

    // X17: what it has from the commit that it follows, and what the next will have.
    private @Nullable Foresight inherited;
    private @Nullable Foresight heirsForesight;

    // X18: the reads of the attempt before it that it is to make ahead, and its own that the next is to.
    private List<Answer> toReadAhead = List.of();
    private List<Answer> forHeir = List.of();

    // How long the attempt before it took to lose, and how long this one has.
    private long lastTookNs;
    private long tookNs;

    private long startNs;
    private long roomPauseNs;

    /** Whether the commit was refused for want of room, and another attempt may fare better. */
    private boolean seeksRoom;

    private Obstacle.@Nullable Misfit misfit;
    private boolean hasSucceeded;

    // Where it is among the open bodies, while it is.
    private @Nullable Object @Nullable [] page;
    private int line;
    private boolean isAbandoned;

    private Attempt(HandleOwner scope, HandleOwner owner, TransactionLeases leases, boolean retries, boolean isInPeek) {
        super(owner, leases);
        if (retries) answers = new ArrayList<>();
        this.scope = scope;
        this.retries = retries;
        this.isInPeek = isInPeek;
        committing = engine;
    }

    static <T extends @Nullable Object> Attempt<T> first(
            HandleOwner caller, long timeoutNs, boolean retries, @Nullable NamedWrite partOf) {
        HandleOwner scope = caller.scope();
        long nowNs = scope.engine.deadline(0);
        var leases = new TransactionLeases(scope, timeoutNs, nowNs + timeoutNs);
        Attempt<T> first = new Attempt<>(scope, scope.forAttempt(), leases, retries, scope != caller);
        first.startNs = nowNs;
        // X11: a later attempt checks its terms, since a stale answer may be why the first has lost.
        first.allowsStale = scope.engine.program.forecast.expectsValidation();
        if (retries) first.minLeftToGuessNs = timeoutNs - Math.min(MAX_GUESSER_AGE_NS, timeoutNs / 8);
        if (partOf != null) {
            first.under = partOf.root;
            first.handles = partOf.handles;
            partOf.mayHaveWritten = true;
        }
        return first;
    }

    Attempt<T> next() {
        Attempt<T> next = new Attempt<>(scope, heir == null ? scope.forAttempt() : heir, leases, retries, isInPeek);
        next.inherited = heirsForesight;
        if (heirsForesight != null) next.foreseen = new ForeseenReads(next, heirsForesight, null);
        else next.toReadAhead = forHeir;
        next.lastTookNs = tookNs;
        next.under = under;
        next.handles = handles;
        next.committing = committing;
        next.contender = contender;
        next.wanted = wanted;
        next.roomPauseNs = roomPauseNs;
        next.startNs = nowNs();
        return next;
    }

    /** For a transaction that ends with this attempt, though that has lost. */
    void giveUp() {
        if (heir != null) heir.close();
    }

    private synchronized List<Answer> worthReadingAhead() {
        if (answers == null || answers.size() < ForeseenReads.ROUNDS_SAVED) return List.of();
        return answers.stream()
                .filter(each -> !owner.isUnconfirmed(each.object()))
                .toList();
    }

    /** X18. The body waits for it, unless it is null. */
    @Nullable
    CompletableFuture<?> readAhead() {
        List<Answer> earlier = toReadAhead;
        if (earlier.isEmpty()) return null;
        toReadAhead = List.of();
        return ForeseenReads.readAhead(this, earlier, lastTookNs).thenAccept(found -> foreseen = found);
    }

    /** The transaction's own time, which stands still while it waits for its first message. */
    private long nowNs() {
        return engine.deadline(0) - leases.waitedNs();
    }

    /** Just before the body. What it throws counts as the body's. */
    void open() {
        scope.checkOpen();
        if (under != null) dependOn(under);
        if (isInPeek) forbidChanges();
    }

    void await(CompletableFuture<T> body) {
        if (!body.isDone()) engine.openBodies.add(this);
        Steps.checkRan(body.handle(this));
    }

    /** Step 1. */
    @Override
    public Boolean apply(@Nullable T value, @Nullable Throwable thrown) {
        try {
            CompletableFuture<?> flushed;
            synchronized (this) {
                if (isAbandoned) return true;
                leaveOpenBodies();
                flushed = thrown == null ? flush() : null;
            }
            if (flushed == null) bodyEnded(value, thrown);
            else then(flushed, (none, failure) -> apply(value, failure));
        } catch (Throwable unforeseen) {
            settle(outcome, null, unforeseen);
        }
        return true;
    }

    @Override
    public void listedAt(@Nullable Object[] page, int line) {
        this.page = page;
        this.line = line;
    }

    private void leaveOpenBodies() {
        if (page != null) page[line] = null;
        page = null;
    }

    @Override
    public long dueNs() {
        return deadlineNs();
    }

    @Override
    public synchronized boolean stopWaiting() {
        if (page == null) return false;
        leaveOpenBodies();
        isAbandoned = true;
        return true;
    }

    @Override
    public void abandon(Throwable why) {
        end(false);
        settle(outcome, null, why);
    }

    private <V extends @Nullable Object> void then(
            CompletableFuture<V> future, BiConsumer<V, @Nullable Throwable> step) {
        Steps.after(future, unforeseen -> settle(outcome, null, unforeseen), step);
    }

    /** Step 2. */
    private void bodyEnded(@Nullable T value, @Nullable Throwable wrapped) {
        if (owner.hasRunAhead) {
            abandon(new ConflictException(Contention.RAN_AHEAD.message()));
            return;
        }
        Throwable thrown = unwrap(wrapped);
        ChangeSet changes;
        try {
            changes = end(thrown == null);
        } catch (BadArgumentException | OutOfBoundsException | LeaseEndedException wrong) {
            bodyEnded(null, wrong);
            return;
        }
        // X8. A body that saw objects of different instants may throw anything, so that counts only if they
        // validate.
        if (isFailureOfACall(thrown)) settle(outcome, value, thrown);
        else if (changes == null) confirmReadings(value, thrown);
        else commitAndSettle(changes, value, thrown);
    }

    private void commitAndSettle(ChangeSet changes, @Nullable T value, @Nullable Throwable thrown) {
        RootChecks roots = changes.onlyReads() ? null : rootChecks();
        if (roots == null) new Commit(changes, value, thrown, null).send();
        else commitUnderRoots(roots, new Commit(changes, value, thrown, roots));
    }

    /** X11. They are of one instant, but that may be from before the transaction began, if their leader had been deposed. */
    private void confirmReadings(@Nullable T value, @Nullable Throwable thrown) {
        ShardTerm unconfirmed = unconfirmed();
        if (unconfirmed == null) {
            settleReadings(value, thrown);
            return;
        }
        then(confirm(unconfirmed), (stillLeads, failure) -> {
            if (failure != null) settle(outcome, null, failure);
            else if (stillLeads) settleReadings(value, thrown);
            else commitAndSettle(validation(), value, thrown);
        });
    }

    /** B9. What it has read, and so whatever it throws, counts only if its collections are still there. */
    private void settleReadings(@Nullable T value, @Nullable Throwable thrown) {
        RootChecks roots = rootChecks();
        if (roots == null) settle(outcome, value, thrown);
        else then(roots.check(deadlineNs()), (none, gone) -> settle(outcome, value, gone != null ? gone : thrown));
    }

    /** B9. The first check only spares most callers the doubt that the second would leave. */
    private void commitUnderRoots(RootChecks roots, Commit commit) {
        roots.guard(commit.changes);
        then(roots.check(deadlineNs()), (none, gone) -> {
            if (gone != null) commit.ended(gone);
            else commit.send();
        });
    }

    private void confirmRoots(RootChecks roots, @Nullable Throwable failure, Consumer<@Nullable Throwable> then) {
        if (failure instanceof ConflictException)
            then(roots.check(deadlineNs()), (none, gone) -> then.accept(gone != null ? gone : failure));
        else if (changesRoots()) then.accept(failure);
        else if (failure == null) then(roots.<Void>confirm(null, deadlineNs()), (none, doubt) -> then.accept(doubt));
        else then.accept(failure instanceof OutcomeUnknownException unknown ? roots.confirmLater(unknown) : failure);
    }

    /** The way of an attempt's changes to the loop, and of their outcome back. */
    private final class Commit extends CallFuture<long[]> {
        private final ChangeSet changes;

        // What the body gave.
        private final @Nullable T result;
        private final @Nullable Throwable thrown;

        private final @Nullable RootChecks roots;

        Commit(ChangeSet changes, @Nullable T result, @Nullable Throwable thrown, @Nullable RootChecks roots) {
            this.changes = changes;
            this.result = result;
            this.thrown = thrown;
            this.roots = roots;
        }

        void send() {
            wanted = changes;
            if (committing != engine.first && changes.usesChannels()) commitOnFirstLoop();
            if (committing != engine) holder = owner.forCommitOnFirstLoop(borrowed);
            if (!takeRoom(committing.openCalls, changes.writtenBytes(), !changes.onlyReads(), changes::way))
                failed(OpenCalls.FULL);
            else committing.start(CallListener.Kind.COMMIT, this::begin, this);
        }

        @Override
        public int prefetch() {
            int sum = owner.prefetch() + scope.prefetch() + changes.writes().size();
            return sum + outcome.getNumberOfDependents() + (int) leases.waitedNs();
        }

        private void begin() {
            // One that will not run again can't wait for a turn, so it takes its chance.
            CallFailure queued = retries ? committing.program.outOfTurn(changes, contender) : null;
            if (contender != null) contender.commits(holder == owner ? Attempt.this : null);
            if (queued != null) failed(queued);
            else if (!holder.holdAll(borrowed)) failed(HandleOwner.CLOSED);
            else
                holder.engine.program.commit(
                        changes, holder.rootSet, retries, contender, deadlineNs(), owner.trace, this);
        }

        @Override
        public boolean done(long @Nullable [] made) {
            giveBackRoom();
            long[] ids = Objects.requireNonNull(made);
            if (holder != owner) owner.copyAll(holder, ids);
            owner.name(ids);
            return super.done(null);
        }

        @Override
        public void failed(CallFailure failure) {
            if (failure.obstacle() instanceof Obstacle.Misfit met) misfit = met;
            super.failed(failure);
        }

        @Override
        void deliver(long @Nullable [] none, @Nullable DriftwoodException failure) {
            try {
                if (roots == null) ended(failure);
                else confirmRoots(roots, failure, this::ended);
            } catch (Throwable unforeseen) {
                settle(outcome, null, unforeseen);
            }
            // Last, since only the application's listener waits for this, and that may block.
            if (engine.hasListener()) super.deliver(none, failure);
            else strikeOff();
        }

        void ended(@Nullable Throwable failure) {
            committed(changes, result, thrown, failure);
        }
    }

    /** Step 3. */
    private void committed(
            ChangeSet changes, @Nullable T value, @Nullable Throwable thrown, @Nullable Throwable failure) {
        Conflicts.noteEnd(this, changes, failure);
        Conditions expected = conditions;
        if (failure instanceof ConflictException && expected != null && expected.withdraw()) {
            // X14. Only a conflict over something else is worth another attempt.
            then(expected.probeAll(), (none, mismatch) -> {
                if (mismatch == null) settle(outcome, null, failure);
                else bodyEnded(null, mismatch);
            });
        } else if (thrown == null
                && (failure instanceof BadArgumentException || failure instanceof WrongTypeException)) {
            // A guard on an object of the wrong type would hide that mistake.
            if (expected != null) expected.withdraw();
            // X8. One shard can refuse a write before another has found the stale reading that led to it.
            if (misfit == null || validation().reads().isEmpty()) bodyEnded(null, failure);
            else proveMisfit(changes, misfit.object(), failure);
        } else if (failure instanceof OutOfBoundsException refusal) {
            proveOutOfBounds(changes, refusal.bounds());
        } else if (failure == null && changes.onlyReads()) {
            settleReadings(value, thrown);
        } else if (failure instanceof LeaseEndedException && canLeaseAgain()) {
            leases.releaseAll();
            settle(outcome, null, new ConflictException(String.valueOf(failure.getMessage())));
        } else if (!(failure instanceof OutcomeUnknownException unknown)) {
            seeksRoom = maySeekRoom(failure);
            settle(outcome, value, failure != null ? failure : thrown);
        } else if (changes.onlyReads()) {
            settle(
                    outcome,
                    null,
                    new RefusedException("the transaction's deadline passed before its reads had been validated"));
        } else {
            ResultHandles ofLate = new ResultHandles(scope);
            ofLate.becomeLate();
            handles = ofLate;
            CompletableFuture<T> late = new CompletableFuture<>();
            Steps.after(
                    unknown.outcome(),
                    unforeseen -> settle(late, null, unforeseen),
                    (none, refusal) -> settle(late, value, asRefusal(unwrap(refusal))));
            outcome.completeExceptionally(
                    new OutcomeUnknownException(String.valueOf(unknown.getMessage()), late, ofLate::handOver));
        }
    }

    /** X8. The object may have had the field both when the attempt read, and when its readings are validated. */
    private void proveMisfit(ChangeSet changes, long object, Throwable refusal) {
        List<Access> edits = changes.writes().stream()
                .filter(write -> write.isOnFields() && write.object() == object)
                .toList();
        PathRead read = new PathRead(owner, owner.copy(holder, object), PathRead.ITSELF, ReadPath.NONE, deadlineNs());
        read.start();
        then(read, (view, failure) -> {
            if (failure != null) {
                settle(outcome, null, failure);
            } else if (view.isImmutable() || view.type() == ObjectLayout.CHANNEL) {
                bodyEnded(null, refusal);
            } else if (Images.isMisfit(edits, view.image())) {
                addUnproven(List.of(view.expectation()));
                bodyEnded(null, refusal);
            } else {
                settle(outcome, null, new ConflictException("an object had lost a field for a while"));
            }
        });
    }

    /** X10. The vessel may be full only because of a commit that has also changed what this attempt read. */
    private void proveOutOfBounds(ChangeSet changes, Obstacle.Bounds bounds) {
        Access.Add add = Adds.refused(changes.writes(), bounds);
        if (add == null) {
            settle(outcome, null, new DriftwoodException("a shard refused an add that was never made"));
            return;
        }
        guards.add(Adds.stillRefused(add, bounds.value()));
        bodyEnded(null, Adds.refusal(add, bounds.value()));
    }

    /** It is too late for another attempt. */
    private @Nullable Throwable asRefusal(@Nullable Throwable failure) {
        // X10. Nor is there time to prove this, so the caller learns only that nothing has happened.
        if (failure instanceof OutOfBoundsException)
            return new RefusedException("the transaction ran out of time: " + failure.getMessage());
        boolean isLostRace =
                failure instanceof ConflictException || (failure instanceof LeaseEndedException && canLeaseAgain());
        return failure != null && retries && isLostRace
                ? new RefusedException("the transaction ran out of time: " + failure.getMessage())
                : failure;
    }

    private @Nullable Throwable unwrap(@Nullable Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** Step 4. */
    private void settle(CompletableFuture<T> future, @Nullable T value, @Nullable Throwable failure) {
        // What goes wrong while a commit is being reported does not undo it.
        if (hasSucceeded) return;
        try {
            // After a conflict the claim stands, and so keeps its place.
            if (!(failure instanceof ConflictException)) withdrawClaim();
            else prepareForNext();
            if (!retries) leases.releaseAll();
            // X17. Its guards have shown that what it followed has committed, though that reply may be yet to come.
            if (failure == null) owner.unconfirmed = null;
            if (failure != null) owner.fail();
            // An attempt holds all that it has read, which should not wait for the JVM's collector without need.
            else if (!ResultHandles.mayBeIn(value)) scope.adopt(owner);
            else if (handles == null) scope.adoptResult(owner);
            else handles.add(owner);
            if (failure == null) tellDeferredOfCommit();
        } finally {
            if (failure == null) future.complete(value);
            else future.completeExceptionally(failure);
            hasSucceeded = failure == null;
        }
    }

    /** While it still holds what it has read. */
    private void prepareForNext() {
        tellDeferredOfConflict();
        if (!retries || heir != null) return;
        heir = scope.forAttempt();
        forHeir = worthReadingAhead();
        if (!forHeir.isEmpty())
            heir.copyAll(owner, forHeir.stream().mapToLong(Answer::object).toArray());
    }

    /** Step 5. Null if the failure, which is this attempt's, is the transaction's too. */
    @Nullable
    CallFuture<Void> awaitRetry(Throwable failure) {
        if (failure instanceof ConflictException conflict) return retries ? awaitTurn(conflict) : null;
        return seeksRoom ? awaitRoom() : null;
    }

    /**
     * A commit that takes locks cannot wait at a full shard or channel (X5), so it waits here, with none. The shard's limit may be about
     * to rise. And the body runs again, since it may have chosen what to grow by a map from before the shard filled.
     */
    private CallFuture<Void> awaitRoom() {
        roomPauseNs = Math.min(engine.roomWaits.nextPauseNs(roomPauseNs), timeLeftForRoomNs());
        return engine.roomWaits.pause(engine, Math.max(0, roomPauseNs));
    }

    private boolean maySeekRoom(@Nullable Throwable failure) {
        boolean mayCome = failure instanceof ChannelFullException
                || (failure instanceof HeapFullException && engine.topology().hasRoom);
        return retries && mayCome && timeLeftForRoomNs() > 0;
    }

    /** Until a quarter before the deadline. A commit that takes no locks spends the first half waiting at the full shard. */
    private long timeLeftForRoomNs() {
        return timeLeftNs() - leases.timeoutNs / 4;
    }

    private CallFuture<Void> awaitTurn(ConflictException conflict) {
        if (contender == null) contender = committing.program.contender(leases::deadlineNs);
        Contender loser = contender;
        tookNs = Math.max(0, nowNs() - startNs);
        String why = String.valueOf(conflict.getMessage());
        CallFuture<Void> turn = new CallFuture<>() {
            @Override
            public boolean done(@Nullable Void none) {
                SentCommit followed = loser.followed();
                if (followed != null && heir != null && committing == engine) inherit(followed, heir);
                return super.done(null);
            }
        };
        committing.start(() -> committing.program.awaitTurn(loser, wanted, conflict.obstacle, tookNs, why, turn), turn);
        return turn;
    }

    /** X17, on the loop. */
    private void inherit(SentCommit followed, HandleOwner heir) {
        Attempt<?> before = (Attempt<?>) followed.readings;
        try {
            Foresight foresight = Foresight.after(followed, Objects.requireNonNull(before.answers), before.inherited);
            foresight.holdAll(heir.engine.program, heir.rootSet);
            heir.unconfirmed = foresight::isUnconfirmed;
            heirsForesight = foresight;
        } catch (DriftwoodException asTheShardWill) {
            // That commit is going to be refused, so the cluster has the right answers.
        }
    }

    private void withdrawClaim() {
        if (contender != null) committing.post(contender::leave);
    }

    private void commitOnFirstLoop() {
        withdrawClaim();
        contender = null;
        committing = engine.first;
    }
}
