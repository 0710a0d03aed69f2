package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * D5: finds the deleted collections that the program still holds. Nobody calls one that has been deleted, and an idle program hears of no
 * recall. So it asks once a second, about as many roots as one request takes, and halves that until it knows which have gone.
 */
public final class OpenRoots {
    private static final long PERIOD_NS = 1000 * MS;
    private static final long TIMEOUT_NS = 5000 * MS;
    private static final int MAX_ROOTS_A_CHECK = 256;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;

    /** In the order of their turns. */
    private final ArrayDeque<Delegation> held = new ArrayDeque<>();

    private int checksInFlight;
    private boolean isTimerSet;

    OpenRoots(ProgramLoop loop, Dispatcher dispatcher) {
        this.loop = loop;
        this.dispatcher = dispatcher;
    }

    public void add(Delegation root) {
        held.add(root);
        setTimer();
    }

    private void setTimer() {
        if (isTimerSet || held.isEmpty()) return;
        isTimerSet = true;
        loop.after(PERIOD_NS, () -> {
            isTimerSet = false;
            if (checksInFlight == 0) check(nextRoots());
            setTimer();
        });
    }

    private List<Delegation> nextRoots() {
        List<Delegation> roots = new ArrayList<>();
        for (int left = held.size(); left > 0 && roots.size() < MAX_ROOTS_A_CHECK; left--) {
            Delegation root = held.remove();
            if (!root.isHeld) continue;
            roots.add(root);
            held.add(root);
        }
        return roots;
    }

    private void check(List<Delegation> roots) {
        if (roots.isEmpty()) return;
        checksInFlight++;
        dispatcher.submit(new Check(roots), loop.now() + TIMEOUT_NS);
    }

    private final class Check extends Request {
        private final List<Delegation> roots;

        Check(List<Delegation> roots) {
            super(32);
            this.roots = roots;
            isUpkeep = true;
            where(Where.ROOTS);
            for (Delegation root : roots) CommitWriter.expectRoot(ops, root.utf8, root.object);
        }

        @Override
        protected void onReply(Reader in) {
            checksInFlight--;
        }

        @Override
        protected void onFailure(CallFailure failure) {
            checksInFlight--;
            if (failure.kind() != CallFailure.Kind.CONFLICT) return;
            if (roots.size() == 1) {
                roots.get(0).onDoubt.run();
                return;
            }
            check(roots.subList(0, roots.size() / 2));
            check(roots.subList(roots.size() / 2, roots.size()));
        }
    }
}
