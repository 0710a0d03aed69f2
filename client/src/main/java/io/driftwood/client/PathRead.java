package io.driftwood.client;

import io.driftwood.client.program.Failure;
import io.driftwood.client.program.Program;
import io.driftwood.client.program.Request;
import io.driftwood.wire.Image;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A read that follows a {@link Path}: one request for each stretch that lies together on a shard.
 *
 * <p>It goes on to the next stretch on the strength of a preview, so the shards confirm their leaders side by side rather
 * than one after another. The caller sees nothing until all have. If a preview turns out stale, the read starts again. */
final class PathRead implements Runnable {
    /** In place of a field: the path starts at the object itself. */
    static final int ITSELF = -1;

    final Promise<View> promise;
    private final Owner owner;
    private final Program program;
    private final Ref start;
    private final Stretch first;
    private final long timeoutNs;
    private long deadlineNs;
    private int unanswered = 1;
    private @Nullable View root;
    private boolean trustsPreviews = true;
    private boolean hasUsedPreview;
    private boolean isAbandoned;

    PathRead(Owner owner, Ref start, int field, Path path, long timeoutNs) {
        this(new Promise<>(), owner, start, field, path, timeoutNs);
    }

    private PathRead(Promise<View> promise, Owner owner, Ref start, int field, Path path, long timeoutNs) {
        this.promise = promise;
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = start;
        this.timeoutNs = timeoutNs;
        first = new Stretch(start.id(), field, path, null, 0);
    }

    @Override
    public void run() {
        if (start.owner.hand.isReleased() || owner.hand.isReleased()) {
            promise.failed(Owner.CLOSED);
            return;
        }
        deadlineNs = program.now() + timeoutNs;
        program.hold(owner.hand, start.id);
        program.submit(first, deadlineNs);
    }

    private void startAgain() {
        if (isAbandoned || promise.isDone()) return;
        isAbandoned = true;
        if (owner.hand.isReleased()) {
            promise.failed(Owner.CLOSED);
            return;
        }
        PathRead again = new PathRead(promise, owner, start, first.field, first.path, timeoutNs);
        again.trustsPreviews = false;
        again.deadlineNs = deadlineNs;
        program.submit(again.first, deadlineNs);
    }

    private final class Stretch extends Request {
        private final long id;
        private final int field;
        private final Path path;
        private final @Nullable View parent;
        private final int edgeOfParent;
        private boolean isPreviewed;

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
        protected boolean wantsPreview() {
            return trustsPreviews && (path.edges > 0 || field != ITSELF);
        }

        @Override
        protected void onPreview(Reader in) {
            if (!wantsPreview()) return;
            isPreviewed = true;
            hasUsedPreview = true;
            take(in);
        }

        @Override
        protected void onPreviewVoid() {
            if (isPreviewed) startAgain();
        }

        @Override
        protected void onReply(Reader in) {
            if (!isPreviewed) take(in);
            if (--unanswered == 0 && !isAbandoned && !promise.isDone()) promise.done(root);
        }

        private void take(Reader in) {
            if (isAbandoned) return;
            // A closed scope holds nothing, so the references in this reply could not safely be followed.
            if (owner.hand.isReleased() && (path.edges > 0 || field != ITSELF)) promise.failed(Owner.CLOSED);
            if (promise.isDone()) return;
            byte[] reply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            in.wrap(reply, 0, reply.length);
            View view = field == ITSELF ? visit(id, path, in) : followField(in);
            if (parent == null) root = view;
            else parent.followed[edgeOfParent] = view;
        }

        private @Nullable View followField(Reader in) {
            long target = in.i64();
            if (target == Refs.NULL) return null;
            program.hold(owner.hand, target);
            if (in.bool()) return visit(target, path, in);
            unanswered++;
            program.submit(new Stretch(target, ITSELF, path, null, 0), deadlineNs);
            return null;
        }

        private View visit(long object, Path from, Reader in) {
            int at = in.position();
            Image.skip(in);
            program.holdEdges(owner.hand, in.array(), at);
            View view = new View(owner, object, shardOr(0), in.array(), at, from);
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
        protected void onFailure(Failure failure) {
            // A deposed leader's preview may lead to an object that has been freed since.
            if (hasUsedPreview && failure.kind() == Failure.Kind.FREED) startAgain();
            else if (!isAbandoned) promise.failed(failure);
        }
    }
}
