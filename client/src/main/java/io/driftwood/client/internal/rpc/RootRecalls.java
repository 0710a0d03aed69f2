package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * D2: recalls the delegated roots that this loop's requests would change (see {@link RootDelegations}). Those requests are simply tried
 * again meanwhile, and so begin another recall if one has come to nothing.
 */
final class RootRecalls {
    private static final long MAX_HOLD_MS = 60_000;

    private final ProgramLoop loop;
    private final ObjLongConsumer<Request> submit;
    private final Map<String, Recall> running = new HashMap<>();

    RootRecalls(ProgramLoop loop, ObjLongConsumer<Request> submit) {
        this.loop = loop;
        this.submit = submit;
    }

    /** Begins a recall, unless one is under way. Returns what to tell a caller who can't wait for it. */
    String recall(String name, long deadlineNs) {
        Recall recall = running.get(name);
        if (recall == null) {
            recall = new Recall(name, deadlineNs);
            running.put(name, recall);
            recall.new Beginning().send();
        }
        String why = "every shard must be told before the root of the collection '" + name + "' changes";
        return recall.untold.isEmpty() ? why : why + ", and shard " + recall.untold.nextSetBit(0) + " has not answered";
    }

    private final class Recall {
        private final String name;
        private final long dueNs;
        private BitSet untold = new BitSet();
        private long number;
        private byte[] news = {};

        Recall(String name, long dueNs) {
            this.name = name;
            this.dueNs = dueNs;
        }

        private void end() {
            running.remove(name, this);
        }

        private abstract class Step extends Request {
            Step(RequestKind kind) {
                super(64);
                where(Where.ROOTS);
                beginWrite().code(kind);
            }

            final void send() {
                submit.accept(this, dueNs);
            }

            @Override
            protected final void onFailure(CallFailure failure) {
                end();
            }

            @Override
            protected final void onOverdue(String why) {
                end();
            }
        }

        private final class Beginning extends Step {
            Beginning() {
                super(RequestKind.BEGIN_RECALL);
                ops.string(name).u16((int) Math.max(0, Math.min(MAX_HOLD_MS, (dueNs - loop.now()) / MS)));
            }

            @Override
            protected void onReply(Reader in) {
                number = in.i64();
                untold = BitSet.valueOf(in.longs());
                news = in.rest();
                if (number == 0) end();
                else for (int shard : untold.stream().toArray()) new Note(shard).send();
            }
        }

        private final class Note extends Step {
            Note(int shard) {
                super(RequestKind.NOTE_RECALLS);
                onlyAt(shard);
                ops.raw(news, 0, news.length);
            }

            @Override
            protected void onReply(Reader in) {
                if (in.bool()) untold.clear(onlyAt);
                else new Note(onlyAt).send();
                if (untold.isEmpty()) new Ending().send();
            }
        }

        private final class Ending extends Step {
            Ending() {
                super(RequestKind.END_RECALL);
                ops.string(name).i64(number);
            }

            @Override
            protected void onReply(Reader in) {
                end();
            }
        }
    }
}
