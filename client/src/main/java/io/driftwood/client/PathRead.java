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

/** A read that follows a {@link Path}: one request for each stretch that lies together on a shard. */
final class PathRead implements Runnable {
    final Promise<View> promise = new Promise<>();
    private final Owner owner;
    private final Program program;
    private final Ref start;
    private final Stretch first;
    private final long timeoutNs;
    private long deadlineNs;
    private int unanswered = 1;
    private @Nullable View root;

    PathRead(Owner owner, Ref start, Path path, long timeoutNs) {
        this.owner = owner;
        this.program = owner.engine.program;
        this.start = start;
        this.timeoutNs = timeoutNs;
        first = new Stretch(start.id(), path, null, 0);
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

    private final class Stretch extends Request {
        private final long id;
        private final Path path;
        private final @Nullable View parent;
        private final int edgeOfParent;

        Stretch(long id, Path path, @Nullable View parent, int edgeOfParent) {
            super(9 + path.ops.length);
            this.id = id;
            this.path = path;
            this.parent = parent;
            this.edgeOfParent = edgeOfParent;
            op(Op.READ);
            ref(id, Use.TARGET);
            ops.raw(path.ops, 0, path.ops.length);
        }

        @Override
        protected void onReply(Reader in) {
            // A closed scope holds nothing, so the references in this reply could not safely be followed.
            if (owner.hand.isReleased() && path.edges > 0) promise.failed(Owner.CLOSED);
            if (promise.isDone()) return;
            byte[] reply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            View view = visit(id, path, in.wrap(reply, 0, reply.length));
            if (parent == null) root = view;
            else parent.followed[edgeOfParent] = view;
            if (--unanswered == 0) promise.done(root);
        }

        private View visit(long object, Path from, Reader in) {
            int at = in.position();
            Image.skip(in);
            program.holdEdges(owner.hand, in.array(), at);
            View view = new View(owner, object, in.array(), at, from);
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
                program.submit(new Stretch(next, rest, view, edge), deadlineNs);
            }
            return view;
        }

        @Override
        protected void onFailure(Failure failure) {
            promise.failed(failure);
        }
    }
}
