package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.Delegation.Grant;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a named root still points to a collection, as a rule without asking. The roots' shard delegates that question to
 * programs, and recalls it before the root changes, much as an NFSv4 server does for a file. But a program may be paused, so the recall
 * goes to the shards, of which every call must hear from one. No answer depends on a clock.
 *
 * <ol>
 *   <li>D1. The roots' shard counts recalls. When it delegates a root, it promises that the root stays as it is until each shard that it
 *       names has noted a higher count than the present one.
 *   <li>D2. It refuses to change a delegated root. The program that wanted to then takes the next number, has every shard log it, and
 *       says that they have ({@link RootRecalls}). If it stops half way, nothing has been deleted.
 *   <li>D3. Every reply says how many recalls its shard has noted. While a program has heard no higher count, and from no other shard,
 *       than its promise names, all its calls so far have taken effect before the root could change.
 *   <li>D4. Each shard remembers which roots the latest recalls were of. So it can extend a promise past the recalls of other roots, and
 *       can refuse a write from a program that has yet to hear of its own.
 *   <li>A program that has no promise asks the roots' shard after each call ({@link RootCheck}), and now and then for a new promise.
 * </ol>
 */
public final class RootDelegations {
    public static final long NONE = -1;

    private static final long RENEWAL_NS = 2000 * MS;

    /** To ask for a promise is a write, so one that has been denied is not asked for again at once. */
    private static final long REST_NS = 250 * MS;

    public final OpenRoots open;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final RecallsSeen seen;

    /** What is to be done when each root's renewal has ended. */
    private final Map<Delegation, List<Runnable>> renewing = new HashMap<>();

    private final Set<Delegation> resting = new HashSet<>();

    /** The latest shard to show this loop the highest count, and that count. It is the likeliest to be within reach. */
    private int witness;

    private long witnessed;

    /** @param first that of the program's first loop, or null if this is it */
    public RootDelegations(ProgramLoop loop, Dispatcher dispatcher, @Nullable RootDelegations first) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        open = new OpenRoots(loop, dispatcher);
        seen = first == null ? new RecallsSeen() : first.seen;
    }

    /** D3: before any caller is given what the reply says. */
    public void replied(int shard, long recalls) {
        seen.saw(shard, recalls);
        if (recalls < witnessed) return;
        witness = shard;
        witnessed = recalls;
    }

    /** D3: the count of recalls up to which the root is promised, if that covers every reply so far, or else NONE. Any thread may ask. */
    public long promisedThrough(Delegation root) {
        Grant grant = grantFor(root);
        return grant != null && grant.recalls() >= seen.recalls() ? grant.recalls() : NONE;
    }

    private @Nullable Grant grantFor(Delegation root) {
        Grant grant = root.grant;
        return grant != null && grant.program() == seen && seen.areAllAmong(grant.shards()) ? grant : null;
    }

    /** Any thread may ask. */
    public boolean arePromised(List<Delegation> roots) {
        for (int i = 0; i < roots.size(); i++) if (promisedThrough(roots.get(i)) == NONE) return false;
        return true;
    }

    /** Done if the roots are as they were. It asks the roots' shard, and also renews the promises, since either may answer first. */
    public void check(List<Delegation> roots, long deadlineNs, @Nullable SpanRecorder trace, Caller<Void> caller) {
        RootCheck check = new RootCheck(roots, () -> caller.done(null), caller::failed);
        check.traceBy(trace);
        dispatcher.submit(check, deadlineNs);
        for (Delegation root : roots)
            renew(root, loop.now() + RENEWAL_NS, () -> {
                if (arePromised(roots)) caller.done(null);
            });
    }

    /** Tries for a promise, unless it has one, and then runs the task whatever has come of it. */
    public void renew(Delegation root, long deadlineNs, Runnable then) {
        if (promisedThrough(root) != NONE || resting.contains(root)) {
            then.run();
            return;
        }
        List<Runnable> waiting = renewing.computeIfAbsent(root, none -> new ArrayList<>());
        waiting.add(then);
        if (waiting.size() > 1) return;
        Grant grant = grantFor(root);
        if (grant != null && witnessed > grant.recalls()) dispatcher.submit(new Extension(root, grant), deadlineNs);
        else dispatcher.submit(new Application(root), deadlineNs);
    }

    private void renewed(Delegation root) {
        List<Runnable> waiting = renewing.remove(root);
        if (waiting != null) waiting.forEach(Runnable::run);
    }

    private void denied(Delegation root) {
        resting.add(root);
        loop.after(REST_NS, () -> resting.remove(root));
        renewed(root);
    }

    /** D4. */
    private final class Extension extends Request {
        private final Delegation root;
        private final Grant extended;

        Extension(Delegation root, Grant grant) {
            super(32);
            this.root = root;
            extended = new Grant(seen, witnessed, grant.shards());
            onlyAt(witness);
            CommitWriter.expectDelegated(ops, root.key, grant.recalls());
        }

        @Override
        protected void onReply(Reader in) {
            root.grant = extended;
            renewed(root);
        }

        @Override
        protected void onFailure(CallFailure failure) {
            dispatcher.submit(new Application(root), loop.now() + RENEWAL_NS);
        }
    }

    /** D1. */
    private final class Application extends Request {
        private final Delegation root;

        Application(Delegation root) {
            super(32 + root.utf8.length);
            this.root = root;
            where(Where.ROOTS);
            beginWrite()
                    .code(RequestKind.DELEGATE_ROOT)
                    .bytes(root.utf8)
                    .i64(root.object)
                    .i64(seen.recalls());
        }

        @Override
        protected void onReply(Reader in) {
            root.grant = new Grant(seen, in.i64(), BitSet.valueOf(in.longs()));
            if (!overdue) renewed(root);
        }

        @Override
        protected void onFailure(CallFailure failure) {
            if (!overdue) denied(root);
        }

        @Override
        protected void onOverdue(String why) {
            denied(root);
        }
    }
}
