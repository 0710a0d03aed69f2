package io.driftwood.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * T1: the handles in a call's result, until its caller has them. One may be an object's last reference, and the scope may close while the
 * result is on its way. So they join the scope only if that is still open once the caller has asked for them, and they have come.
 * Otherwise they last until the JVM drops them.
 */
final class ResultHandles {
    private final HandleOwner scope;
    private final List<HandleOwner> holders = new ArrayList<>();
    private boolean isLate;
    private boolean isAskedFor;

    ResultHandles(HandleOwner scope) {
        this.scope = scope;
    }

    /** The holder has all that it is to have. */
    synchronized void add(HandleOwner holder) {
        if (isAskedFor) {
            scope.adoptResult(holder);
            return;
        }
        if (isLate) holder.keepUntilDropped();
        holders.add(holder);
    }

    /** The caller has been told that the outcome is unknown, and may never ask. */
    synchronized void becomeLate() {
        isLate = true;
        holders.forEach(HandleOwner::keepUntilDropped);
        if (!scope.engine.releasesDropped()) handOver();
    }

    synchronized void handOver() {
        isAskedFor = true;
        holders.forEach(scope::adoptResult);
        holders.clear();
    }

    static boolean mayBeIn(@Nullable Object result) {
        return !(result == null || result instanceof Boolean || result instanceof Number || result instanceof String);
    }
}
