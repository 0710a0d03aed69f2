package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A read that follows a {@link ReadPath}: one request for each stretch that lies together on a shard, all in parallel. It is its own
 * future.
 */
class PathRead extends CallFuture<View> {
    /** In place of a field: the path starts at the object itself. */
    static final int ITSELF = -1;

    private static final int MAX_OBJECTS = Limit.PATH_OBJECTS.max();

    /** A guess, which leaves room for what a commit adds. */
    private static final int BYTES_PER_REFERENCE = 16;

    private final HandleOwner owner;
    private final ProgramProtocol program;
    private final Ref start;
    private final Stretch first;
    private final long deadlineNs;
    private int unanswered;
    /** I4: whether shards are to pass the read on to each other, where it is all immutable. */
    private boolean passesOn;
    /** Those that have been read or asked for, besides the start. */
    private int objects = -1;

    private @Nullable View root;

    /** A1: whether it is a step of a call that has been let in already. */
    boolean continuesWork;

    /** How many of the objects that it has read are mutable. */
    int mutableObjects;

    /** Of all its replies so far. */
    long replyBytes;

    /** The one that the start's own fields came in. */
    byte[] firstReply = ClientCall.NO_BYTES;

    /** X11: who gave that reply, if it may be stale. */
    @Nullable
    ShardTerm unconfirmed;

    PathRead(HandleOwner owner, Ref start, int field, ReadPath path, long deadlineNs) {
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = start;
        this.deadlineNs = deadlineNs;
        first = field == ITSELF ? new FromObject(start.id(), path, null, 0) : new FromField(field, path);
    }

    /** X10: leaves out the object's pending adds, and so does not wait for them. */
    PathRead(HandleOwner owner, Ref object, ReadPath path, long deadlineNs) {
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = object;
        this.deadlineNs = deadlineNs;
        first = new Estimate(path);
    }

    /** Looks up a key. The read is of its value, unless the path is null. */
    PathRead(HandleOwner owner, Ref table, byte[] key, @Nullable ReadPath path, long deadlineNs) {
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = table;
        this.deadlineNs = deadlineNs;
        first = new FromEntry(key, path);
    }

    /** Reads only some fields of the object. */
    PathRead(HandleOwner owner, Ref object, SomeFields fields, long deadlineNs) {
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = object;
        this.deadlineNs = deadlineNs;
        first = new OfFields(fields);
    }

    /** X11. The later stretches are confirmed as usual, but most of them are immutable. */
    void allowStale() {
        first.allowStale();
    }

    Lookup lookup(@Nullable View view) {
        FromEntry entry = (FromEntry) first;
        Ref value = entry.value == Refs.NULL ? null : owner.handle(entry.value);
        return new Lookup(owner.handle(start.id), entry.tag, entry.entries, value, view);
    }

    final long startId() {
        return start.id;
    }

    Answer.Slot slot() {
        FromEntry entry = (FromEntry) first;
        return new Answer.Slot(entry.tag, entry.entries, entry.value);
    }

    Access entryAsRead(byte[] key) {
        FromEntry entry = (FromEntry) first;
        return new Access.ExpectEntry(start.id, entry.tag, key, entry.value);
    }

    /** On the caller's thread. */
    final void start() {
        owner.engine.start(CallListener.Kind.READ, first, this);
    }

    private void begin() {
        if (owner.engine.isReleased(start.owner) || owner.rootSet.isReleased()) {
            failed(HandleOwner.CLOSED);
            return;
        }
        passesOn = !(first instanceof FromEntry) && program.isWorthPassingOn(start.id);
        submit(first);
    }

    private void submit(Stretch stretch) {
        if (!countObject()) return;
        unanswered++;
        stretch.setFlags();
        if (stretch == first && !continuesWork) owner.submitFirst(stretch, deadlineNs);
        else program.submit(stretch, deadlineNs);
    }

    /** False if that is one too many. */
    private boolean countObject() {
        if (++objects == MAX_OBJECTS + 1) failed(CallFailure.badArgument(Limit.PATH_OBJECTS.reached()));
        return objects <= MAX_OBJECTS;
    }

    /** One request. Its reply is laid out as {@link Op#FOLLOW} says. */
    private abstract class Stretch extends Request implements Runnable {
        final long id;
        private final boolean hasEdges;

        Stretch(Op op, long id, int operandBytes) {
            super(1 + Long.BYTES + operandBytes);
            this.id = id;
            hasEdges = op != Op.READ;
            traceBy(owner.trace);
            op(op);
            ref(id, Use.TARGET);
        }

        /** For one that writes all its own operations. */
        Stretch(long id) {
            super(32);
            this.id = id;
            hasEdges = false;
            traceBy(owner.trace);
        }

        Stretch(long id, int edges, boolean showsTarget) {
            this(edges > 0 ? Op.FOLLOW : Op.READ, id, 3 + PathLayout.EDGE_BYTES * edges);
            if (hasEdges) ops.bool(showsTarget).u16(edges);
        }

        Stretch(long id, ReadPath path) {
            this(id, path.size(), true);
            path.writeEdges(ops);
            if (path.isImmutable) expectImmutable();
        }

        abstract void read(Reader in);

        @Override
        protected final int prefetch() {
            int sum = (owner.rootSet.isReleased() ? 1 : 0) + PathRead.this.prefetch();
            return root == null ? sum : sum + root.shard() + firstReply.length;
        }

        /** The first stretch carries the read to the loop. */
        @Override
        public final void run() {
            begin();
        }

        final void setFlags() {
            if (hasEdges && passesOn) ops.array()[1 + Long.BYTES] |= PathLayout.PASS_ON;
        }

        /** Goes on from an edge that this request's shard did not follow. */
        final void goOn(long next, ReadPath then, @Nullable View from, int index) {
            FromObject rest = new FromObject(next, then, from, index);
            if (!passesOn || !then.isImmutable || Refs.shard(next) == shardOr(0)) {
                submit(rest);
            } else if (countObject()) {
                unanswered++;
                rest.setFlags();
                program.awaitPassedOn(rest, deadlineNs);
            }
        }

        @Override
        protected final void onReply(Reader in) {
            // A closed scope holds nothing, so the references in this reply could not safely be followed.
            if (owner.rootSet.isReleased() && hasEdges) failed(HandleOwner.CLOSED);
            if (hasGivenUp()) return;
            byte[] reply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            replyBytes += reply.length;
            if (this == first) holdStart(reply);
            if (mayBeStale()) unconfirmed = answeredBy();
            owner.answered();
            read(in.wrap(reply, 0, reply.length));
            if (--unanswered == 0) done(root);
        }

        /** Until now the request has held it (T1). So a set that was empty is first written here, and need not be fetched. */
        private void holdStart(byte[] reply) {
            firstReply = reply;
            owner.rootSet.expect(reply.length / BYTES_PER_REFERENCE);
            program.hold(owner.rootSet, id);
        }

        @Override
        protected final void onFailure(CallFailure failure) {
            failed(failure);
        }

        /** Reads an image, and what a path found from it. */
        final View visit(long object, ReadPath path, Reader in) {
            int at = in.position();
            ObjectLayout.skip(in);
            program.holdEdges(owner.rootSet, in.array(), at);
            View view = new View(owner, object, object == id ? shardOr(0) : Refs.shard(object), in.array(), at, path);
            if (!view.isImmutable()) mutableObjects++;
            for (int index = 0; index < path.edges.length; index++) {
                ReadPath.Edge edge = path.edges[index];
                switch (edge.reach()) {
                    case ONE -> readOne(view, index, edge.then(), in);
                    case EACH -> readEach(view, view.beginEach(index), in.u16(), edge.then(), in);
                    case CHAIN -> readLinks(view.beginChain(index), edge.times(), in);
                }
            }
            return view;
        }

        private void readOne(View from, int index, ReadPath then, Reader in) {
            long next = in.i64();
            if (isPresent(in)) from.found(index, visit(next, then, in));
            else if (next != Refs.NULL) goOn(next, then, from, index);
        }

        private void readEach(View from, Followed<@Nullable View> elements, int count, ReadPath then, Reader in) {
            for (int i = 0; i < count; i++) {
                long next = in.i64();
                boolean isPresent = isPresent(in);
                elements.found.add(isPresent ? visit(next, then, in) : null);

                if (!isPresent && next != Refs.NULL) goOn(next, then, from, ~i);
            }
        }

        /** @param asked how many links this request could have brought */
        final void readLinks(Chain chain, int asked, Reader in) {
            for (int left = asked; left > 0; left--) {
                long next = in.i64();
                if (!isPresent(in)) break;
                // A ring that has come back from another shard is new to this one.
                if (next == chain.next()) chain.add(visit(next, chain.edge.then(), in));
                else skipObject(chain.edge.then(), in);
            }
            long next = chain.next();
            if (next != Refs.NULL) submit(new FromLink(next, chain));
        }

        private boolean isPresent(Reader in) {
            if (!in.bool()) return false;
            countObject();
            return true;
        }
    }

    private static void skipObject(ReadPath path, Reader in) {
        ObjectLayout.skip(in);
        for (ReadPath.Edge edge : path.edges) {
            boolean isEach = edge.reach() == ReadPath.Reach.EACH;
            for (int left = isEach ? in.u16() : edge.times(); left > 0; left--) {
                in.skip(Long.BYTES);
                if (in.bool()) skipObject(edge.then(), in);
                else if (!isEach) break;
            }
        }
    }

    private final class FromObject extends Stretch {
        private final ReadPath path;

        /** The view that leads to it, or null if it is the result itself. */
        private final @Nullable View from;

        /** The edge by which it does, or the complement of the element. */
        private final int index;

        FromObject(long id, ReadPath path, @Nullable View from, int index) {
            super(id, path);
            this.path = path;
            this.from = from;
            this.index = index;
        }

        @Override
        void read(Reader in) {
            View view = visit(id, path, in);
            view.cameLater = from == null ? this != first : index < 0;
            if (from == null) root = view;
            else if (index < 0) from.followEach().found.set(~index, view);
            else from.found(index, view);
        }
    }

    private final class Estimate extends Stretch {
        private final ReadPath path;

        Estimate(ReadPath path) {
            super(Op.FOLLOW, start.id(), 3 + PathLayout.EDGE_BYTES * path.size());
            this.path = path;
            ops.u8(PathLayout.SHOW_TARGET | PathLayout.SKIP_ADDS).u16(path.size());
            path.writeEdges(ops);
            if (path.isImmutable) expectImmutable();
        }

        @Override
        void read(Reader in) {
            root = visit(id, path, in);
        }
    }

    private final class OfFields extends Stretch {
        private final SomeFields fields;

        OfFields(SomeFields fields) {
            super(start.id());
            this.fields = fields;
            fields.ask(id, this);
        }

        @Override
        protected ClaimedUse claimedUse(long object) {
            return fields.use();
        }

        @Override
        void read(Reader in) {
            root = visit(id, ReadPath.NONE, Reader.of(fields.imageOf(in)));
        }
    }

    /** The rest of a chain. */
    private final class FromLink extends Stretch {
        private final Chain chain;

        FromLink(long id, Chain chain) {
            super(id, chain.edge.fromLink(chain.leftAfterNext()));
            this.chain = chain;
        }

        @Override
        void read(Reader in) {
            int asked = chain.leftAfterNext();
            chain.add(visit(id, chain.edge.then(), in));
            readLinks(chain, asked, in);
        }
    }

    /** A key's value in a table. */
    private final class FromEntry extends Stretch {
        private final @Nullable ReadPath path;
        long tag;
        int entries;
        long value;

        FromEntry(byte[] key, @Nullable ReadPath path) {
            super(Op.GET_ENTRY, start.id(), 7 + key.length + (path == null ? 0 : PathLayout.EDGE_BYTES * path.size()));
            this.path = path;
            ops.bytes(key).bool(path != null).u16(path == null ? 0 : path.size());
            if (path != null) path.writeEdges(ops);
        }

        @Override
        void read(Reader in) {
            tag = in.i64();
            entries = in.u8();
            value = in.i64();
            if (value == Refs.NULL) return;
            program.hold(owner.rootSet, value);
            if (path == null) return;
            if (in.bool()) root = visit(value, path, in);
            else goOn(value, path, null, 0);
        }
    }

    /** What a field of the start points to, without the start's own image. */
    private final class FromField extends Stretch {
        private final ReadPath path;

        FromField(int field, ReadPath path) {
            super(start.id(), 1 + path.size(), false);
            this.path = path;
            PathLayout.writeEdge(ops, field, path.isImmutable ? 1 | PathLayout.IMMUTABLE : 1, path.size());
            path.writeEdges(ops);
        }

        @Override
        void read(Reader in) {
            long target = in.i64();
            if (target == Refs.NULL) return;
            program.hold(owner.rootSet, target);
            if (in.bool()) root = visit(target, path, in);
            else goOn(target, path, null, 0);
        }
    }
}
