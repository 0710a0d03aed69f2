package io.driftwood.simulator;

import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.workload.SimulatedProgram;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.LongArrayList;

/**
 * A read of a path that is stuck halfway holds what it has come to, for several cycles, which the workload's books don't
 * show. So while such a read is open, whatever its first object has led to since it began is not counted as garbage.
 */
final class OpenReads {
    private final ShadowShards shadows;
    private final Map<Object, Set<Long>> reached = new LinkedHashMap<>();

    OpenReads(ShadowShards shadows) {
        this.shadows = shadows;
    }

    /** Call it whenever a frame is sent. */
    void follow(List<SimulatedProgram> programs) {
        Map<Object, Long> open = new LinkedHashMap<>();
        for (SimulatedProgram program : programs) open.putAll(program.pathReads());
        reached.keySet().retainAll(open.keySet());
        open.forEach((read, first) -> {
            Set<Long> objects = reached.computeIfAbsent(read, _ -> new TreeSet<>(Set.of(first)));
            for (var queue = new ArrayDeque<>(objects); !queue.isEmpty(); )
                for (long edge : shadows.edges(queue.remove())) if (edge != 0 && objects.add(edge)) queue.add(edge);
        });
    }

    LongArrayList reached() {
        LongArrayList all = new LongArrayList();
        reached.values().forEach(all::addAll);
        return all;
    }
}
