package io.driftwood.simulator.collections;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ObjectLayout;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** The programs of a run of collections, and its verdicts. Each program that ends is replaced. */
public final class CollectionsWorkload {
    private static final long ROLL_CALL_NS = 200 * MS;

    private final World world;
    private final SeededRandom random;
    private final Workload host;
    private final CollectionsPlan plan;
    private final Books books;
    private final List<Player> players = new ArrayList<>();
    private boolean isStopped;
    private boolean isAudited;

    /** @param host starts the programs, and shows them to the faults. It must play no games of its own */
    public CollectionsWorkload(World world, SeededRandom random, Workload host, Tuning tuning) {
        this.world = world;
        this.random = random;
        this.host = host;
        plan = CollectionsPlan.draw(random);
        books = new Books(world, tuning.budgetBytes() < Tuning.PRODUCTION.budgetBytes());
        world.after(0, this::replaceTheEnded);
    }

    private void replaceTheEnded() {
        // One that makes no more calls would never be told.
        for (Player player : players)
            if (player.program.hasExpired() && player.program.callers().haveEnded()) player.program.die(false);
        for (int missing = plan.programs() - host.programs().size(); missing > 0 && !isStopped; missing--)
            host.launch(
                    random.oneOf(1200, Workload.DEFAULT_LEASE, Workload.LONG_LEASE_MS), plan.deadlineMs(), this::join);
        world.after(ROLL_CALL_NS, this::replaceTheEnded);
    }

    private void join(SimulatedProgram program) {
        Player player = add(program, random.chance(plan.olderPercent()) ? Versions.OLDER : Versions.NEWER);
        for (int thread = 0; thread < plan.threads(); thread++) {
            SeededRandom own = random.split();
            program.callers().start(random.split(), () -> player.play(own, () -> isStopped));
        }
        if (random.chance(plan.stutterPercent())) stutter(program.process());
    }

    /** Many races need a whole transaction to come between two requests of one call, which the storm's few pauses seldom allow. */
    private void stutter(SimulatedProcess process) {
        world.after(random.below(8 * MS), () -> {
            if (isStopped || !process.isAlive()) return;
            if (process.isPaused()) {
                stutter(process);
                return;
            }
            process.pause();
            world.after(random.spread(MS, 60 * MS), () -> {
                process.resume();
                stutter(process);
            });
        });
    }

    private Player add(SimulatedProgram program, Versions.Version version) {
        players.add(new Player(books, plan, program, version));
        return players.getLast();
    }

    /** No more turns are begun, and no more programs. */
    public void stop() {
        isStopped = true;
    }

    /** Whether every thread of every program that is left has returned. */
    public boolean isIdle() {
        return players.stream()
                .allMatch(player ->
                        player.program.hasEnded() || player.program.callers().haveEnded());
    }

    /** A new program reads everything, with the newer records. */
    public void audit() {
        host.launch(Workload.LONG_LEASE_MS, 8000, program -> {
            Player auditor = add(program, Versions.NEWER);
            SeededRandom own = random.split();
            program.callers().start(random.split(), () -> isAudited = auditor.audit(own));
        });
    }

    public boolean isAudited() {
        return isAudited;
    }

    public void checkHistory() {
        if (!books.history.isLinearizable())
            world.fail(books.history.verdict("no order explains the calls on collections"), books.history.whatIsLeft());
    }

    /** The programs stay, so a handle that a collection has not let go of keeps its garbage. */
    public void closeCollections() {
        for (Player player : players) player.program.process().run(player::closeCollections);
    }

    /** Whether all that no root leads to has been freed. The library keeps a stock of blanks. */
    public boolean isGarbageGone(Oracle oracle, ShadowShards shadows) {
        return oracle.garbage(new LongArrayList()).stream().allMatch(ref -> shadows.typeAt(ref) == ObjectLayout.BLANK);
    }

    /** Once the garbage has gone. A record that is left over is one that a collection still points to, though it shows it to nobody. */
    public void checkNothingElseIsKept(ShadowShards shadows) {
        long records = shadows.objects().stream()
                .map(shadows::typeAt)
                .filter(type -> type >= ObjectLayout.FIRST_DECLARED_TYPE && type <= ObjectLayout.MAX_USER_TYPE)
                .count();
        if (records != books.audited.size())
            world.fail(
                    "the heap has other records than the collections show",
                    records + ", and the last reading found " + books.audited.size());
    }

    @Override
    public String toString() {
        return plan.toString();
    }
}
