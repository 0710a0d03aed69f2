package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ExternalRoots;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The programs of one run. Each that ends is replaced. */
public final class Workload implements ExternalRoots, AutoCloseable {
    private static final long ROLL_CALL_NS = 200 * MS;
    private static final int PLANS_PERCENT = 30;
    public static final int LONG_LEASE_MS = 600_000;

    /** In place of a time: the program asks for no lease in particular. */
    public static final int DEFAULT_LEASE = 0;

    final World world;
    final Cluster cluster;
    private final WorkloadMix mix;
    private final WorkloadContext context;
    private final SimulatedNetwork net;
    private final SeededRandom random;
    private final RootedFixtures fixtures;
    private final RegisterWorkload registers;
    private final LedgerWorkload ledgers;
    private final ChannelWorkload channels;
    private final TicketWorkload tickets;
    private final ShellGameWorkload shellGame;
    private final ImmutablePlanWorkload plans;
    private final List<SimulatedProgram> programs = new ArrayList<>();
    private final Map<SimulatedHost, CallPacer> pacers = new LinkedHashMap<>();
    /** In some runs, as calls on top of the games' own. */
    private final boolean playsPlans;

    private Consumer<SimulatedProgram> onJoin = _ -> {};
    private @Nullable ProtectedRootWorkload protectedRoot;
    private boolean stopped;
    private boolean audited;

    public Workload(
            World world,
            SimulatedNetwork net,
            SeededRandom random,
            Cluster cluster,
            ShadowShards shadows,
            WorkloadMix mix) {
        this.world = world;
        this.net = net;
        this.random = random;
        this.cluster = cluster;
        this.context = new WorkloadContext(world, cluster, shadows, mix);
        this.mix = mix;
        this.playsPlans = mix.plans() && random.chance(40);
        this.fixtures = new RootedFixtures(world);
        this.registers = new RegisterWorkload(world, fixtures, mix.migratePercent());
        this.ledgers = new LedgerWorkload(world, fixtures, mix.migratePercent(), mix.watches() && random.chance(50));
        this.channels = new ChannelWorkload(world, fixtures);
        this.tickets = new TicketWorkload(world);
        this.shellGame = new ShellGameWorkload(context, channels, tickets);
        this.plans = new ImmutablePlanWorkload(world, fixtures);
        net.tapArrivals(this::burstAtReports);
        net.tapArrivals(_ -> context.moves.look());
        world.after(0, this::replaceTheEnded);
    }

    private void replaceTheEnded() {
        if (stopped) return;
        for (int missing = mix.programs() - programs().size(); missing > 0; missing--) {
            launch(random.oneOf(1200, DEFAULT_LEASE, LONG_LEASE_MS), mix.deadlineMs(), program -> {
                if (!stopped) pacers.put(program.host(), new CallPacer(program, mix, this::play));
            });
        }
        world.after(ROLL_CALL_NS, this::replaceTheEnded);
    }

    public void launch(int leaseMs, long deadlineMs, Consumer<SimulatedProgram> connected) {
        SimulatedHost host = net.addHost("p" + (programs.size() + 1), Link.Role.PROGRAM);
        Options options = Options.seeds(cluster.seeds())
                .cluster(cluster.nameOrId())
                .name(host.toString())
                .deadline(Duration.ofMillis(deadlineMs));
        if (leaseMs != DEFAULT_LEASE) options = options.lease(Duration.ofMillis(leaseMs));
        programs.add(new SimulatedProgram(
                context, host, random.split(), options, leaseMs == LONG_LEASE_MS, onJoin.andThen(connected)));
    }

    /** The programs that are launched from now on have several loops each. */
    public void useSeveralLoops(SeededRandom luck) {
        onJoin = new FurtherLoops(world, luck)::giveTo;
    }

    void useOneLoop() {
        onJoin = _ -> {};
    }

    /** From now on the programs also relink long-lived trees, on top of the games. */
    public void beginRelinking() {
        var relinking = new RelinkingWorkload(fixtures, random.split());
        keepPlaying(relinking::nextGapNs, relinking::playInOneOf);
    }

    /** From now on the programs also rewrite an object with hundreds of references. */
    public void beginRewritingAWideObject(SeededRandom luck) {
        var wide = new WideObjectWorkload(fixtures, luck);
        keepPlaying(wide::nextGapNs, wide::playInOneOf);
    }

    /** From now on crowds of each program's transactions also push onto one stack. */
    public void beginStacking(SeededRandom luck) {
        var stack = new StackWorkload(world, fixtures, luck);
        keepPlaying(stack::nextGapNs, stack::playInOneOf);
    }

    private void keepPlaying(LongSupplier gapNs, Consumer<List<SimulatedProgram>> game) {
        world.after(gapNs.getAsLong(), () -> {
            if (stopped) return;
            game.accept(programs());
            keepPlaying(gapNs, game);
        });
    }

    /** From now on an operator also protects a root, which the programs change. */
    public void beginProtecting(SeededRandom luck) {
        protectedRoot = new ProtectedRootWorkload(
                context, new SimulatedOperator("protector", cluster, net, luck.split()), luck);
        keepPlaying(protectedRoot::nextGapNs, protectedRoot::playInOneOf);
    }

    public StaleReadScenario staleReadScenario() {
        return new StaleReadScenario(this, registers);
    }

    public StaleAttemptScenario staleAttemptScenario() {
        return new StaleAttemptScenario(this, fixtures);
    }

    /** Has a program make some calls, and runs the world until they have ended, or for a second. */
    void runUntilIdle(SimulatedProgram program, Runnable calls) {
        boolean[] begun = {false};
        program.process().schedule(0, () -> {
            calls.run();
            begun[0] = true;
        });
        world.runUntil(() -> begun[0] && program.calls() == 0, World.SECOND);
    }

    private void burstAtReports(FrameInFlight frame) {
        CallPacer pacer = frame.type() == MessageType.ROOTS ? pacers.get(frame.to()) : null;
        if (pacer != null && random.chance(50)) pacer.burst();
    }

    private void play(SimulatedProgram program) {
        if (playsPlans && program.random.chance(PLANS_PERCENT)) plans.play(program);
        switch (program.random.weighted(mix.games())) {
            case 0 -> registers.play(program);
            case 1 -> channels.play(program);
            case 2 -> shellGame.play(program);
            default -> ledgers.play(program);
        }
    }

    /** Those that have not ended. */
    public List<SimulatedProgram> programs() {
        return programs.stream().filter(program -> !program.hasEnded()).toList();
    }

    @Override
    public void forEachHeld(ObjLongConsumer<Object> holder) {
        for (SimulatedProgram program : programs) program.forEachHeld(holder);
        tickets.forEachHeld(holder);
    }

    @Override
    public LongArrayList heldByTransactions() {
        List<WorkloadCall<?>> transactions = new ArrayList<>(context.abandoned);
        for (SimulatedProgram program : programs) transactions.addAll(program.transactions());
        LongArrayList held = new LongArrayList();
        Set<Long> stamps = new HashSet<>();
        for (WorkloadCall<?> transaction : transactions) {
            for (Ref argument : transaction.arguments) held.addLong(argument.id());
            held.addAll(transaction.read);
            stamps.addAll(transaction.stamps);
        }
        if (stamps.isEmpty()) return held;
        for (long ref : context.shadows.objects())
            if (stamps.contains(context.shadows.firstLong(ref))) held.addLong(ref);
        return held;
    }

    /** While a shard is absent, a request to it is never resolved, even if its transaction has been refused. */
    public void shardIsAbsent(boolean isAbsent) {
        context.keepsAbandoned = isAbsent;
        context.abandoned.clear();
    }

    @Override
    public void onReceived(LongConsumer listener) {
        context.receiving = listener;
    }

    /** Of the calls that have ended since this was last asked. */
    public long takeLongestCallNs() {
        return context.takeLongestCallNs();
    }

    /** Ends the programs' threads, once the run is over. */
    @Override
    public void close() {
        for (SimulatedProgram program : programs) program.callers().close();
    }

    /** No more calls are begun, and no more programs. */
    public void stop() {
        stopped = true;
        if (protectedRoot != null) protectedRoot.stop();
        pacers.values().forEach(CallPacer::stop);
    }

    /** Whether every call of every program that is left has its outcome. */
    public boolean isIdle() {
        for (SimulatedProgram program : programs) if (!program.hasEnded() && program.calls() > 0) return false;
        return true;
    }

    /** A new program reads every register and ledger, and empties every channel. */
    public void audit() {
        launch(LONG_LEASE_MS, 2000, auditor -> {
            Runnable step = () -> {
                if (auditor.calls() == 0 && !audited)
                    audited = registers.audit(auditor) && ledgers.audit(auditor) && channels.audit(auditor);
            };
            auditor.onOutcome(() -> auditor.process().schedule(0, step));
            step.run();
        });
    }

    public boolean isAudited() {
        return audited;
    }

    public boolean areWatchersUpToDate() {
        return ledgers.areWatchersUpToDate();
    }

    public void checkHistories() {
        registers.check();
        ledgers.check();
        channels.check();
    }

    /** Whether a root or a ticket of this workload could still pin the object. */
    public boolean mayBePinned(long ref) {
        if (protectedRoot != null && protectedRoot.mayBePinned(ref)) return true;
        return fixtures.includes(ref) || ledgers.mayBePinned(ref) || shellGame.mayBePinned(ref);
    }

    public String describe() {
        StringBuilder text = new StringBuilder();
        for (SimulatedProgram program : programs()) text.append("\n  ").append(program.describe());
        return text.toString();
    }
}
