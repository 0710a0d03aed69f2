package io.driftwood.simulator.faults;

import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/** The faults in force. Each heals when its time is up, or when they all do. */
final class ActiveFaults {
    private final World world;
    private final List<Runnable> open = new ArrayList<>();

    ActiveFaults(World world) {
        this.world = world;
    }

    void add(String what, long durationNs, Runnable undo) {
        world.log("FAULT: " + what + ", for " + durationNs / World.MS + " ms");
        Runnable heal = () -> {
            world.log("no longer: " + what);
            undo.run();
        };
        open.add(heal);
        world.after(durationNs, () -> {
            if (open.remove(heal)) heal.run();
        });
    }

    int size() {
        return open.size();
    }

    void healAll() {
        while (!open.isEmpty()) open.removeFirst().run();
    }
}
