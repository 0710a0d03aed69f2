package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A read that follows a {@link Path}: one request for each stretch that lies together on a shard. */
final class PathRead implements Runnable {
    /** In place of a field: the path starts at the object itself. */
    static final int ITSELF = -1;

    final CallFuture<View> promise = new CallFuture<>();
    private final HandleOwner owner;
    private final ProgramProtocol program;
    private final Ref start;
    private final Stretch first;
    private final long deadlineNs;
    private int unanswered = 1;
    private @Nullable View root;

    PathRead(HandleOwner owner, Ref start, int field, Path path, long timeoutNs) {
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = start;
        this.deadlineNs = owner.engine.deadline(timeoutNs);
        first = new Stretch(start.id(), field, path, null, 0);
    }

    @Override
    public void run() {
        if (start.owner.rootSet.isReleased() || owner.rootSet.isReleased()) {
            promise.failed(HandleOwner.CLOSED);
            return;
        }
        program.hold(owner.rootSet, start.id);
        program.submit(first, deadlineNs);
    }

    private final class Stretch extends Request {
        private final long id;
        private final int field;
        private final Path path;
        private final @Nullable View parent;
        private final int edgeOfParent;

        Stretch(long id, int field, Path path, @Nullable View parent, int edgeOfParent) {
            super(16 + path.ops.length);
            this.field = field;
            this.id = id;
            this.path = path;
            this.parent = parent;
            this.edgeOfParent = edgeOfParent;
            op(field == ITSELF ? Op.READ : Op.VISIT);
            ref(id, Use.TARGET);
            if (field != ITSELF) ops.code(Op.FOLLOW).u16(0).i32(field);
            ops.raw(field == ITSELF ? path.ops : path.opsAfterFollow, 0, path.ops.length);
        }

        @Override
        protected void onReply(Reader in) {
            // A closed scope holds nothing, so the references in this reply could not safely be followed.
            if (owner.rootSet.isReleased() && (path.edges > 0 || field != ITSELF)) promise.failed(HandleOwner.CLOSED);
            if (promise.isDone()) return;
            byte[] reply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            in.wrap(reply, 0, reply.length);
            View view = field == ITSELF ? visit(id, path, in) : followField(in);
            if (parent == null) root = view;
            else parent.followed[edgeOfParent] = view;
            if (--unanswered == 0) promise.done(root);
        }

        private @Nullable View followField(Reader in) {
            long target = in.i64();
            if (target == Refs.NULL) return null;
            program.hold(owner.rootSet, target);
            if (in.bool()) return visit(target, path, in);
            unanswered++;
            program.submit(new Stretch(target, ITSELF, path, null, 0), deadlineNs);
            return null;
        }

        private View visit(long object, Path from, Reader in) {
            int at = in.position();
            ObjectLayout.skip(in);
            program.holdEdges(owner.rootSet, in.array(), at);
            View view = new View(owner, object, object == id ? shardOr(0) : Refs.shard(object), in.array(), at, from);
            for (int edge = 0; edge < from.fields.length; edge++) {
                long next = in.i64();
                Path rest = from.then[edge];
                if (in.bool()) {
                    view.followed[edge] = visit(next, rest, in);
                    continue;
                }
                in.skip(9 * rest.edges);
                if (next == Refs.NULL) continue;
                unanswered++;
                program.submit(new Stretch(next, ITSELF, rest, view, edge), deadlineNs);
            }
            return view;
        }

        @Override
        protected void onFailure(CallFailure failure) {
            promise.failed(failure);
        }
    }
}
