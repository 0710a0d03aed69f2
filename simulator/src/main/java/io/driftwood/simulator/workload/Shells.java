package io.driftwood.simulator.workload;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The books of the shell game. Each shell has two references, a stamp of its own, and a flag that is set when it is touched. */
final class Shells {
    static final int TYPE = 1;
    static final int TOUCHED = 1;

    private final WorkloadContext context;
    private final World world;
    private final Map<Long, Long> stampsById = new HashMap<>();
    private final Set<Long> seenStamps = new HashSet<>();
    private final Set<Long> refusedStamps = new HashSet<>();
    private final Map<Long, Long> touchOrder = new HashMap<>();

    /** Every object that a root or a ticket may still pin at the end. A new one is known only by its stamp. */
    private final Set<Long> pinnedIds = new HashSet<>();

    private final Set<Long> pinnedStamps = new HashSet<>();

    Shells(WorkloadContext context) {
        this.context = context;
        this.world = context.world;
    }

    static Draft draft(long stamp, @Nullable Ref next, @Nullable Ref aside) {
        return Draft.of(TYPE).refs(next, aside).longs(stamp, 0).bytes(new byte[0]);
    }

    void made(Ref shell, long stamp) {
        identify(shell.id(), stamp);
    }

    void refused(long stamp) {
        refusedStamps.add(stamp);
        checkExists(stamp);
    }

    void touched(Ref shell) {
        touchOrder.putIfAbsent(shell.id(), touches());
    }

    /** Stands for the time. */
    long touches() {
        return touchOrder.size();
    }

    /** Checks what came of a read that began after so many touches. */
    void seen(View view, long began) {
        if (view.type() != TYPE) {
            world.fail("a read gave a blank, or some object of the runtime's", view.toString());
            return;
        }
        identify(view.id(), view.getLong(0));
        if (touchOrder.getOrDefault(view.id(), Long.MAX_VALUE) < began && view.getLong(TOUCHED) == 0)
            world.fail("a read missed a write to a new object", view.toString());
    }

    private void identify(long id, long stamp) {
        if (stampsById.computeIfAbsent(id, _ -> stamp) != stamp)
            world.fail("a read gave another object's bytes", Refs.format(id));
        seenStamps.add(stamp);
        checkExists(stamp);
    }

    private void checkExists(long stamp) {
        if (seenStamps.contains(stamp) && refusedStamps.contains(stamp))
            world.fail("an object of a refused transaction was seen", "stamp " + stamp);
    }

    void pinning(Ref shell) {
        pinnedIds.add(shell.id());
    }

    void pinningNew(long stamp) {
        pinnedStamps.add(stamp);
    }

    boolean mayBePinned(long ref) {
        return pinnedIds.contains(ref) || pinnedStamps.contains(context.shadows.firstLong(ref));
    }
}
