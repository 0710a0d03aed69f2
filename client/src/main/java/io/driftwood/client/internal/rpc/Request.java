package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.Way;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.Culprit;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Operations for one shard. From when it is submitted until it is resolved, it holds every reference in it, however
 * long ago its caller gave up (T1). It ends with one call of {@link #onReply} or {@link #onFailure}.
 */
public abstract class Request {
    public static final int MAX_BYTES = Limit.REQUEST_BYTES.max();

    private static final Use[] USES = Use.values();
    private static final int[] NONE = {};

    public final Writer ops;

    /** For each reference, its offset in {@link #ops} and its use. */
    private int[] uses = NONE;

    private int count;

    /** No later reference is a target. In a commit most are not. */
    int targetsEnd;

    private int ascendsFrom = Integer.MAX_VALUE;

    /** The references themselves, once a hint has taken the place of any in {@link #ops}. */
    private long @Nullable [] homes;

    Where where = Where.ANYWHERE;
    /** The one shard that it may go to, or 0. */
    int onlyAt;

    /** It begins with a VISIT that it can do without. */
    boolean mayLeaveNeighbour;

    boolean writes;
    /** I2: it goes unconfirmed, until a shard says that it can't. */
    boolean expectsImmutable;

    /** X11: a deposed leader's answer will do. It is cleared if the answer has been confirmed after all. */
    boolean mayBeStale;

    private @Nullable ShardTerm answeredBy;

    long startNs;
    /** When its latest try joined a session's queue. */
    long queuedNs;

    long deadlineNs;
    long nextHintSearchNs;
    int retries;
    private byte claimsIgnored;

    /** The rank of the first lock that it has met, or 0. */
    long firstLockRank;

    /** No call has asked for it, so it is not counted among the program's requests. */
    boolean isUpkeep;

    boolean overdue;
    boolean withdrawn;

    /** A1: it is the first of a call or a transaction, and has not been sent. Nothing else is held back or refused for an overload. */
    boolean isNewWork;

    private boolean sends;

    /** It is in a frame that has not been answered. */
    boolean sent;

    /** Whether its targets have been looked up since they last seemed to be on different shards. */
    boolean located;

    /** What it last conflicted on, or waited for. */
    protected @Nullable Culprit culprit;

    /** The latest location that it was sent to in vain, or null. */
    long lastMissing;

    boolean ended;

    /** Null until it is submitted. */
    @Nullable
    Hold hold;

    @Nullable
    Sequencer sequencer;

    /** T2: the request that it must not overtake, or null. */
    private @Nullable Request ahead;

    /** Where it is, while it is {@link #sent}, if it has a sequencer. */
    private RequestPlace place = RequestPlace.NOWHERE;

    /** What its present try says that it is behind, or null. */
    @Nullable
    RequestPlace behind;

    @Nullable
    SpanRecorder trace;

    /** D4: the root whose guard is its last operation, and how long that is. */
    private @Nullable Delegation guardedBy;

    private int guardBytes;

    /** What keeps a request's references alive. */
    public interface Hold {
        void release();
    }

    /** Decides when a request is dispatched, to keep it in order with others. */
    public interface Sequencer {
        /** It has been submitted. */
        void admit();

        /** It was turned down, and may go again after the delay. */
        void retryAfter(long delayNs, CallFailure ifTooLate);

        void ended(boolean ran);
    }

    /** What a reference is doing in a request. */
    public enum Use {
        /** It is worked on. It decides the shard, and a location hint may stand in for it. */
        TARGET,
        /** It may be stored, which on another shard than its own exports it (L2). */
        VALUE,
        /** The same, for a blank that the request fills. No other request has exported it. */
        PUT,

        /** It is only compared or named. */
        MENTION;

        boolean isStored() {
            return this == VALUE || this == PUT;
        }
    }

    protected Request(int capacity) {
        ops = new Writer(capacity);
    }

    /**
     * Reads a word of each object that {@link #onReply} will need, and returns their sum. They have left the cache since it was sent, and
     * the processor fetches those of a whole frame at once if it is asked in a short loop.
     */
    protected int prefetch() {
        return 0;
    }

    /** The results of its operations. Any references in them must be held before this returns. */
    protected abstract void onReply(Reader in);

    protected abstract void onFailure(CallFailure failure);

    /** It is a write that has been sent, and its deadline has passed. It will still end as usual. */
    protected void onOverdue(String why) {}

    /** Whether it is to be tried again when it finds an object in use, or no room. */
    protected boolean mayWait() {
        return true;
    }

    /** X5: whether others may be waiting for locks that it holds elsewhere. */
    public final boolean holdsOthersUp() {
        return !mayWait();
    }

    /** A1: a decision or an abort needs no credit, unless it must keep its place. Its prepares have paid, and others wait for it. */
    final boolean endsLocks() {
        if (sequencer != null || ops.length() == 0) return false;
        int first = ops.array()[0] & 0xFF;
        return first == RequestKind.DECIDE.code() || first == RequestKind.ABORT.code();
    }

    /** A1: whether it may pass the writes that wait for credit. There must be few such, and others must be waiting for them. */
    protected boolean needsNoCredit() {
        return endsLocks();
    }

    /** Whether its sender would rather make another plan than have it wait for room on that shard. */
    protected boolean hasRoomElsewhere(int shard) {
        return false;
    }

    /** The same, for locks on one of its targets, whose holders have at most this rank. */
    protected boolean mayWaitForLocks(long rank, long object) {
        return mayWait();
    }

    /** X5: whether it is to be tried again when the shard has reached one of its limits, such as that on prepared transactions. */
    protected boolean mayWaitAtLimit() {
        return true;
    }

    /** X9: what it claims of an object that it keeps finding locked. */
    protected ClaimedUse claimedUse(long object) {
        return writes ? ClaimedUse.WRITE : ClaimedUse.READ;
    }

    /** X9: whether its sender would rather join the queue for a claimed object than have it wait for a gap. */
    protected boolean queuesForClaims() {
        return false;
    }

    /** It ends with no effect, for a reason that its sender must deal with: see {@link #onlyAt} and {@link #mayWait}. */
    protected void onDeclined(Outcome outcome) {
        onFailure(new CallFailure(CallFailure.Kind.BROKEN, "a shard gave the unexpected answer " + outcome));
    }

    /** X6: if its targets turn out to be on another shard, it is declined as MOVED rather than sent after them. */
    public final void onlyAt(int shard) {
        onlyAt = shard;
        where = Where.shard(shard);
    }

    /** Its only target is a neighbour, which its first operation visits. If that one's shard is short of room, any will do. */
    public final void mayLeaveNeighbour() {
        mayLeaveNeighbour = true;
    }

    /** Its first operation visits a neighbour, to say where it should run. If it has other targets, they say that instead. */
    public final void leaveNeighbourForOtherTargets() {
        if (IntStream.range(1, count).anyMatch(i -> use(i) == Use.TARGET)) leaveNeighbour();
    }

    /** Takes out the visit. The neighbour is still held, since a report may be part of the way through the references. */
    final void leaveNeighbour() {
        int visitBytes = 1 + Long.BYTES;
        if (homes == null)
            homes = IntStream.range(0, count).mapToLong(this::aim).toArray();
        System.arraycopy(ops.array(), visitBytes, ops.array(), 0, ops.length() - visitBytes);
        ops.truncate(ops.length() - visitBytes);
        uses[0] = Use.MENTION.ordinal();
        for (int i = 1; i < count; i++) uses[i] -= visitBytes << 2;
        where = Where.ANYWHERE;
        mayLeaveNeighbour = false;
    }

    /** X9: once for ordinary claims, and twice for firm ones too. */
    final void ignoreClaims(int times) {
        for (; claimsIgnored < times; claimsIgnored++) ignoreClaims();
    }

    /** X9: from now on it may write claimed objects. */
    protected void ignoreClaims() {
        int length = ops.length();
        ops.u8(0);
        System.arraycopy(ops.array(), 0, ops.array(), 1, length);
        ops.array()[0] = (byte) Op.IGNORE_CLAIMS.code();
        for (int i = 0; i < count; i++) uses[i] += 1 << 2;
    }

    /** D4: ends a batch, which will then do nothing at a shard that has noted a recall of the root since that count. */
    protected final void guardBy(Delegation root, long since) {
        int at = ops.length();
        CommitWriter.expectDelegated(ops, root.key, since);
        guardedBy = root;
        guardBytes = ops.length() - at;
    }

    /** Takes that guard out again, and returns its root. Null if there is none. */
    final @Nullable Delegation dropGuard() {
        Delegation root = guardedBy;
        if (root != null) ops.truncate(ops.length() - guardBytes);
        guardedBy = null;
        return root;
    }

    /** I2: a hint that it reads nothing but immutable objects, with READ and FOLLOW. */
    public final void expectImmutable() {
        expectsImmutable = true;
    }

    /** X11: for a read whose sender will find out afterwards whether the answer was up to date. */
    public final void allowStale() {
        mayBeStale = true;
    }

    /** In {@link #onReply}: whether the answer may be a deposed leader's. */
    protected final boolean mayBeStale() {
        return mayBeStale && !expectsImmutable;
    }

    /** In {@link #onReply}, unless the read expected only immutable objects. */
    protected final ShardTerm answeredBy() {
        return Objects.requireNonNull(answeredBy);
    }

    final void answeredBy(@Nullable ShardTerm leader, boolean isUnconfirmed) {
        answeredBy = leader;
        mayBeStale &= isUnconfirmed;
    }

    public final void op(Op op) {
        ops.code(op);
        writes |= op.writes();
    }

    /** For a request that is not a batch, and so must be logged. Its bytes go to the writer that is returned. */
    protected final Writer beginWrite() {
        writes = true;
        return ops;
    }

    public final void ref(long ref, Use use) {
        noteRefAt(ops.length(), use);
        ops.i64(ref);
    }

    /** For a reference that is written straight to {@link #ops}. */
    public final void noteRefAt(int offset, Use use) {
        if (count == uses.length)
            uses = Arrays.copyOf(uses, count == 0 ? Math.max(2, ops.array().length / 40) : 2 * count);
        uses[count++] = offset << 2 | use.ordinal();
        if (use == Use.TARGET) targetsEnd = count;
    }

    /** The shard requires the targets that are added from now on to ascend. If a newer hint would upset that, it is declined as MOVED. */
    public final void beginAscendingTargets() {
        ascendsFrom = count;
    }

    final boolean hasTargetsOutOfOrder() {
        long last = Long.MIN_VALUE;
        for (int i = ascendsFrom; i < count; i++) {
            if (use(i) != Use.TARGET) continue;
            if (aim(i) < last) return true;
            last = aim(i);
        }
        return false;
    }

    public final void where(Where where) {
        this.where = where;
    }

    public final void orderBy(Sequencer sequencer) {
        this.sequencer = sequencer;
    }

    /** T2: its next try is to be turned down if the other's is, which must have been dispatched to the same shard. */
    public final void stayBehind(@Nullable Request other) {
        ahead = unendedFrom(other);
    }

    /** One that has ended can be overtaken, but not what it was itself behind. */
    private static @Nullable Request unendedFrom(@Nullable Request last) {
        Request request = last;
        while (request != null && request.ended) request = request.ahead;
        return request;
    }

    /** It has been put in a frame, and says the same however often that is sent (R5). */
    final void packed(long frame, int index) {
        if (sequencer == null) return;
        place = new RequestPlace(frame, index);
        Request other = unendedFrom(ahead);
        if (other == null) behind = null;
        else if (!other.sent) behind = RequestPlace.NOWHERE;
        else if (other.place.frame() != frame) behind = other.place;
        else behind = new RequestPlace(RequestPlace.SAME_FRAME, other.place.index());
    }

    /** It lets go of the earlier ones that have ended, or an unbroken run of sends would all stay in memory. */
    final void markEnded() {
        ended = true;
        ahead = unendedFrom(ahead);
    }

    /** One that must keep its place among others is never held back. */
    public final void beginsWork() {
        isNewWork = sequencer == null;
    }

    /** It is the deciding write of a commit that sends a message. */
    public final void sendsMessage() {
        sends = true;
    }

    /** T2: it has a place among the program's sends. So even if it is new work, it is not held back for later ones to pass. */
    final boolean keepsPlace() {
        return sends || sequencer != null;
    }

    public final void traceBy(@Nullable SpanRecorder trace) {
        this.trace = trace;
    }

    public final long deadlineNs() {
        return deadlineNs;
    }

    /** How many references it holds. */
    public final int refCount() {
        return count;
    }

    public final long heldRef(int index) {
        return homes == null ? aim(index) : homes[index];
    }

    final Use use(int index) {
        return USES[uses[index] & 3];
    }

    /** What the request says in place of a target: the target itself, or a hint. */
    final long aim(int index) {
        return Bytes.i64(ops.array(), uses[index] >>> 2);
    }

    final void aim(int index, long location) {
        if (location == aim(index)) return;
        if (homes == null)
            homes = IntStream.range(0, count).mapToLong(this::aim).toArray();
        Bytes.putI64(ops.array(), uses[index] >>> 2, location);
    }

    /** The shard that its targets were found on, or the given one if it has none. */
    protected final int shardOr(int otherwise) {
        for (int i = 0; i < count; i++) if (use(i) == Use.TARGET) return Refs.shard(aim(i));
        return otherwise;
    }

    /** T8: the locations that it would leave for another shard, if they were known to be forwarders. */
    LongStream sought() {
        return IntStream.range(0, count)
                .filter(i -> sequencer == null && use(i) == Use.TARGET)
                .mapToLong(this::aim);
    }

    /** The id of the object that it seeks at one of those. */
    long soughtAt(long location) {
        return targetAimedAt(location);
    }

    /** T8: a hint says that one of those leads on. */
    void followHint(long next) {
        located = false;
    }

    protected final Way way() {
        for (int i = 0; i < count; i++) {
            if (use(i) != Use.TARGET) continue;
            return new Way(
                    Set.of(Where.shard(Refs.shard(heldRef(i)))), sequencer != null ? Set.of(heldRef(i)) : Set.of());
        }
        return new Way(Set.of(where.roughly()), Set.of());
    }

    final boolean canGoAnywhere() {
        for (int i = 0; i < count; i++) if (use(i) == Use.TARGET) return false;
        return where.kind() == Where.Kind.ANYWHERE;
    }

    /** The target for which the request names this location, or NULL. */
    final long targetAimedAt(long location) {
        for (int i = 0; i < count; i++) if (use(i) == Use.TARGET && aim(i) == location) return heldRef(i);
        return Refs.NULL;
    }

    /** Takes the end of a reply that has turned it down, which names a culprit from protocol 11 on. */
    final void blame(Reader in) {
        Culprit found = in.remaining() < Culprit.BYTES ? null : Culprit.read(in);
        if (found == null || found.object() == Refs.NULL) culprit = null;
        else {
            long home = targetAimedAt(found.object());
            culprit = home == Refs.NULL ? found : found.at(home);
        }
    }

    protected final boolean writes() {
        return writes;
    }
}
