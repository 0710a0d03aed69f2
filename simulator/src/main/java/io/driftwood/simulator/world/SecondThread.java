package io.driftwood.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs what a loop offloads. Each step has an instant of its own, so the loop's frames and turns come before, between and after
 * them. The whole takes a while, now and then a long one, so that elections, copies and new cycles meet offloaded work.
 */
final class SecondThread {
    private final World world;
    private final SeededRandom luck;
    private final List<Job> waiting = new ArrayList<>();

    SecondThread(World world, SeededRandom luck) {
        this.world = world;
        this.luck = luck;
    }

    void submit(BooleanSupplier step, Runnable then) {
        long takesNs = luck.nextLong(luck.nextInt(50) == 0 ? 50 * World.MS : 500 * World.US);
        new Job(step, then, world.nowNs() + takesNs).await();
    }

    /** The process is ending. As in a real one, what has been submitted still runs, so that its memory can be freed. */
    void finish() {
        while (!waiting.isEmpty()) {
            Job job = waiting.removeFirst();
            if (job.step.getAsBoolean()) waiting.add(job);
        }
    }

    private final class Job implements Runnable {
        final BooleanSupplier step;
        final Runnable then;
        final long endsNs;

        Job(BooleanSupplier step, Runnable then, long endsNs) {
            this.step = step;
            this.then = then;
            this.endsNs = endsNs;
        }

        void await() {
            waiting.add(this);
            world.after(luck.nextLong(1 + (endsNs - world.nowNs()) / 2), this);
        }

        @Override
        public void run() {
            if (!waiting.remove(this)) return;
            if (step.getAsBoolean()) await();
            else world.after(endsNs - world.nowNs(), then);
        }
    }
}
