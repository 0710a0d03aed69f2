package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Utf8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request made of handles. The caller's thread encodes it; the loop sends it and decodes its results. */
class ClientCall extends Request implements Runnable {
    static final byte[] NO_BYTES = {};

    /** Of the results. */
    final HandleOwner owner;

    /** Null unless its results may reach the caller only after its scope has closed. */
    private @Nullable ResultHandles handles;

    /** What holds them meanwhile. Null until one has a reference. */
    private @Nullable HandleOwner holder;

    final long timeoutNs;
    private long dueNs;
    private boolean isDueFixed;
    private @Nullable NamedWrite under;
    private @Nullable CallFuture<?> promise;
    private @Nullable Result<?> firstResult;
    private @Nullable Result<?> lastResult;
    /** Publishes the results to other threads. */
    private volatile boolean answered;

    /** The other owners of the handles in it. Pointing to them also stops the JVM from releasing them too soon. */
    private @Nullable List<HandleOwner> lenders;

    private @Nullable List<Mention> mentions;

    /** The one handle that {@link Refs#FOUND} stands for just now. */
    private @Nullable Ref found;

    /** A place where the request speaks of an object that it creates, whose name may not be settled yet. */
    private record Mention(int at, Ref ref) {}

    ClientCall(HandleOwner owner, long timeoutNs, int capacity) {
        super(capacity);
        this.owner = owner;
        this.timeoutNs = timeoutNs;
        traceBy(owner.trace);
    }

    /** In place of its timeout, which counts from when it is sent. */
    final void endBy(long deadlineNs) {
        dueNs = deadlineNs;
        isDueFixed = true;
    }

    final ClientCall partOf(@Nullable NamedWrite call) {
        under = call;
        return this;
    }

    final ClientCall begin(Op op) {
        if (promise != null) throw new IllegalStateException("the batch has been sent already");
        op(op);
        return this;
    }

    final ClientCall onRoot(Op op, String name) {
        begin(op).where(Where.ROOTS);
        ops.bytes(Utf8.encode(name, BadArgumentException::new));
        return this;
    }

    final ClientCall target(Ref ref) {
        return put(ref, Use.TARGET);
    }

    final ClientCall value(@Nullable Ref ref) {
        return put(ref, Use.VALUE);
    }

    final ClientCall compared(@Nullable Ref ref) {
        return put(ref, Use.MENTION);
    }

    final ClientCall field(int field) {
        ops.i32(field);
        return this;
    }

    private ClientCall put(@Nullable Ref ref, Use use) {
        if (ref == null) {
            ops.i64(Refs.NULL);
        } else if (ref.isPending()) {
            ref.owner.checkOpen();
            // The shard would take it for the latest look-up's value, and change the wrong object.
            if (ref.id == Refs.FOUND && ref != found)
                throw new BadArgumentException("a looked-up handle works only until its batch's next look-up");
            if (mentions == null) mentions = new ArrayList<>();
            mentions.add(new Mention(ops.reserve(8), ref));
        } else {
            borrow(ref);
            ref(ref.id, use);
        }
        return this;
    }

    final Ref lookedUp() {
        found = new Ref(owner.forNext(), Refs.FOUND);
        return found;
    }

    private void borrow(Ref ref) {
        HandleOwner lender = ref.owner;
        lender.checkOpen();
        // X17: a peek has its attempt's handles for its own.
        lender.checkConfirmed(ref.id);
        if (lender == owner) return;
        owner.engine.checkOwns(ref);
        if (lenders == null) lenders = new ArrayList<>(2);
        if (lenders.isEmpty() || lenders.get(lenders.size() - 1) != lender) lenders.add(lender);
    }

    /** Writes in the names of the objects that the request creates, given in order. */
    final void settleNames(List<Ref> created) {
        if (mentions == null) return;
        for (Mention mention : mentions) {
            long name = mention.ref.id;
            int index = Refs.slot(name);
            boolean isCreated = Refs.isName(name) && index < created.size() && created.get(index) == mention.ref;
            if (!isCreated && name != Refs.FOUND)
                throw new BadArgumentException("a handle names an object that no committed batch, nor this one, makes");
            Bytes.putI64(ops.array(), mention.at, name);
        }
        mentions = null;
    }

    final <T> Result<T> expect(Result.Decoder<T> decoder) {
        Result<T> result = new Result<>(this, decoder);
        if (lastResult == null) firstResult = result;
        else lastResult.next = result;
        lastResult = result;
        return result;
    }

    /** Hands the call to the loop. The promise is that of its last result. */
    final <T> CallFuture<T> send(Result<T> last) {
        return send(last.promise());
    }

    private <T> CallFuture<T> send(CallFuture<T> outcome) {
        if (promise != null) throw new IllegalStateException("the batch has been sent already");
        // Such a handle would be sent as null.
        if (mentions != null) throw new BadArgumentException("this object's transaction or batch has not committed");
        if (under != null && under.isGuarded() && writes()) guardBy(under.root.delegation, under.promisedThrough);
        if (ops.length() > MAX_BYTES) throw new BadArgumentException(Limit.REQUEST_BYTES.exceededBy(ops.length()));
        owner.checkOpen();
        if (writes()) owner.checkMayWrite();
        promise = outcome;
        if (!isDueFixed) dueNs = owner.engine.deadline(timeoutNs);
        ops.trim();
        if (!outcome.takeRoom(owner.engine.openCalls, ops.length(), writes(), this::way))
            outcome.failed(OpenCalls.FULL);
        else owner.engine.start(writes() ? CallListener.Kind.WRITE : CallListener.Kind.READ, this, outcome);
        return outcome;
    }

    /** On the loop. A scope that another thread closed after the caller's check is caught here, exactly. */
    @Override
    public void run() {
        boolean closed = false;
        if (lenders != null) for (HandleOwner lender : lenders) closed |= owner.engine.isReleased(lender);
        if (closed || owner.rootSet.isReleased()) onFailure(HandleOwner.CLOSED);
        else owner.submitFirst(this, dueNs);
        lenders = null;
    }

    @Override
    protected void onReply(Reader in) {
        if (promise != null) promise.giveBackRoom();
        if (under != null && writes()) {
            under.mayHaveWritten = true;
            if (handles == null) handles = under.handles;
        }
        if (handles == null && writes() && owner.isClosed() && promise != null && !promise.hasGivenUp()) {
            handles = new ResultHandles(owner);
            handles.handOver();
        }
        for (Result<?> result = firstResult; result != null; result = result.next) result.decode(in);
        if (handles != null && holder != null) handles.add(holder);
        answered = true;
        owner.answered();
        if (lastResult != null) lastResult.keepPromise();
    }

    final boolean isAnswered() {
        return answered;
    }

    @Override
    protected void onFailure(CallFailure failure) {
        if (promise != null) promise.failed(failure);
    }

    @Override
    protected void onOverdue(String why) {
        if (promise == null || handles != null || promise.hasGivenUp()) return;
        handles = new ResultHandles(owner);
        handles.becomeLate();
        promise.overdue(why, handles::handOver);
    }

    private HandleOwner holder() {
        if (handles == null) return owner;
        if (holder == null) holder = HandleOwner.scoped(owner.engine);
        return holder;
    }

    /** A handle for the call's result, on an object that the reply names. */
    final Ref resultOn(long id) {
        owner.engine.program.hold(holder().rootSet, id);
        return holder().handle(id);
    }

    /** The result of a call that only allocates. */
    final Ref resultOn(Ref declared) {
        return handles == null ? declared : resultOn(declared.id);
    }

    final @Nullable Ref readRef(Reader in) {
        long id = in.i64();
        return id == Refs.NULL ? null : resultOn(id);
    }

    final View readView(long id, Reader in) {
        int at = in.position();
        byte[] image = Arrays.copyOfRange(in.array(), at, at + ObjectLayout.skip(in));
        owner.engine.program.hold(holder().rootSet, id);
        owner.engine.program.holdEdges(holder().rootSet, image, 0);
        return new View(holder(), id, shardOr(Refs.shard(id)), image, 0, ReadPath.NONE);
    }
}
