package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.shard.Shard;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus;
import io.driftwood.wire.RootsStatus.Change;
import io.driftwood.wire.RootsStatus.Kept;
import io.driftwood.wire.TicketLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * P1. Programs remove and replace a root that an operator has protected. The operator lists what is kept, which must be all that
 * the programs were told that they had displaced, and has some of it put back. The oracle sees to it that none of it is freed.
 */
final class ProtectedRootWorkload {
    private static final String ROOT = "a protected root";
    private static final int MAX_CALLS = 16;

    /** Fewer than a root may keep, since a shard's clock stands still in an outage, and a refusal would fail the run. */
    private static final int MAX_NEW_TARGETS = 200;

    private record Promise(long target, int program, long untilNs) {}

    private final WorkloadContext context;
    private final World world;
    private final SimulatedOperator operator;
    private final SeededRandom random;
    private final int keepMs;
    private final List<Promise> promises = new ArrayList<>();

    /** Those that may have been put back or discarded, by a command that can arrive at any later time. */
    private final Set<Long> released = new HashSet<>();

    private boolean isProtected;
    private boolean isStopped;
    private int newTargets;

    ProtectedRootWorkload(WorkloadContext context, SimulatedOperator operator, SeededRandom random) {
        this.context = context;
        this.world = context.world;
        this.operator = operator;
        this.random = random;
        keepMs = random.oneOf(100, 1000, 5000);
    }

    long nextGapNs() {
        return random.below(80 * MS);
    }

    void playInOneOf(List<SimulatedProgram> programs) {
        SimulatedProgram program = programs.isEmpty() ? null : random.pick(programs);
        if (program == null || program.id() == 0 || program.calls() >= MAX_CALLS) return;
        if (random.chance(50)) program.process().run(() -> change(program));
        else if (!isProtected) ask(RootCommand.protect(ROOT, keepMs), _ -> isProtected = true);
        else list(program);
    }

    private void change(SimulatedProgram program) {
        if (program.hasEnded()) return;
        if (random.chance(25) || newTargets++ >= MAX_NEW_TARGETS) {
            replace(program, null);
            return;
        }
        Ref shell = program.any();
        Draft draft = Draft.of().refs(shell, null).setPart(1, Draft.of());
        program.start(new WorkloadCall<>(
                        "make a target", scope -> scope.async().allocate(program.somewhere(), draft), shell)
                .whenDone(made -> replace(program, made)));
    }

    private void replace(SimulatedProgram program, @Nullable Ref next) {
        boolean isPromised = isProtected;
        // A shard's clock counts whole milliseconds.
        long untilNs = world.nowNs() + (keepMs - 1) * MS;
        int id = program.id();
        program.start(new WorkloadCall<@Nullable Ref>("replace a protected root", scope -> swap(scope, next), next)
                .whenDone(old -> {
                    if (isPromised && old != null) promises.add(new Promise(old.id(), id, untilNs));
                }));
    }

    /** A batch and a commit change a root by different paths. */
    private CompletableFuture<@Nullable Ref> swap(Scope scope, @Nullable Ref next) {
        if (random.chance(50)) return scope.async().replaceRoot(ROOT, next);
        Ref held = next == null ? null : scope.keep(next);
        return scope.async()
                .<@Nullable Ref>transactOnce(tx -> tx.getRootAsync(ROOT).<@Nullable Ref>thenApply(old -> {
                    tx.replaceRoot(ROOT, held);
                    return old;
                }));
    }

    private void list(SimulatedProgram program) {
        promises.removeIf(promise -> promise.untilNs <= world.nowNs());
        List<Promise> before = List.copyOf(promises);
        ask(RootCommand.LIST, status -> {
            List<Change> kept = status.kept().stream().map(Kept::change).toList();
            for (Promise promise : before) check(promise, kept);
            if (kept.isEmpty() || random.chance(60)) return;
            long target = random.pick(kept).former();
            released.add(target);
            if (random.chance(25)) ask(RootCommand.discard(ROOT, target), _ -> world.count("roots: discarded"));
            else putBack(program, target);
        });
    }

    private void check(Promise promise, List<Change> kept) {
        if (world.nowNs() >= promise.untilNs || released.contains(promise.target)) return;
        world.count("roots: a former target must be kept");
        if (kept.stream().noneMatch(change -> change.former() == promise.target && change.program() == promise.program))
            world.fail("a protected root's former target was not kept", Refs.format(promise.target));
    }

    private void putBack(SimulatedProgram program, long target) {
        long number = random.nextLong() | 1;
        ClusterMap map = context.cluster.map();
        byte[] ticket = TicketLayout.of(map.cluster(), map.rootShard(), number);
        var redeem = new WorkloadCall<>(
                        "take a former target", scope -> scope.async().redeem(ticket))
                .whenDone(ref -> {
                    if (ref.id() != target) world.fail("a ticket gave another object", ref.toString());
                    program.received(ref);
                    replace(program, ref);
                });
        ask(RootCommand.issueTicket(ROOT, target, number), _ -> {
            if (!isStopped) program.process().run(() -> program.start(redeem));
        });
    }

    private void ask(RootCommand command, Consumer<RootsStatus> whenDone) {
        int shard = context.cluster.map().rootShard();
        Machine leader = shard == 0 ? null : context.cluster.leaderOf(shard);
        if (leader == null || isStopped) return;
        operator.ask(leader.host().address(), AdminCommand.ROOTS, shard + " " + command.word(), answer -> {
            if (answer.ok()) whenDone.accept(RootsStatus.read(Reader.of(answer.bytes())));
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Its present target may, and one that may have a ticket. Any other former target must go in time. */
    boolean mayBePinned(long ref) {
        Shard roots = context.shadows.shard(context.cluster.map().rootShard());
        return released.contains(ref) || (roots != null && roots.root(ROOT) == ref);
    }
}
