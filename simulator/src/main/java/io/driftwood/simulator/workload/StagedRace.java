package io.driftwood.simulator.workload;

import static io.driftwood.simulator.workload.WorkloadCall.blind;
import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.workload.ScriptedProgram.NotStaged;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Races that need more coincidences than a storm makes. One program plays each, step by step, once all the others have
 * gone, since their marks and their contact with an absent shard would hide a mistake. The oracle judges what is freed.
 */
public final class StagedRace {
    private static final String WIDE = "staged: a wide object is emptied before its scan";
    private static final String OLD = "staged: only an absent shard leads to a young object";
    private static final String DELIVERY = "staged: a delivery tells an absent shard of a young object";
    private static final String LOOPS = "staged: several loops commit their first transactions at once";

    /** Each is counted when its race has been played. */
    public static final List<String> EVENTS = List.of(WIDE, OLD, DELIVERY, LOOPS);

    private static final int RIVALS = 4;

    private final World world;
    private final SimulatedNetwork net;
    private final SeededRandom random;
    private final Cluster cluster;
    private final ShadowShards shadows;
    private final Workload workload;

    public StagedRace(SimulatedNetwork net, SeededRandom random, ShadowShards shadows, Workload workload) {
        this.world = workload.world;
        this.net = net;
        this.random = random;
        this.cluster = workload.cluster;
        this.shadows = shadows;
        this.workload = workload;
    }

    /** @param leaveOnlyDeliveries makes a shard absent, though deliveries still reach it, until the caller heals it */
    public void playOne(IntConsumer leaveOnlyDeliveries) {
        world.log("A RACE IS STAGED");
        try {
            var script = new ScriptedProgram(workload);
            switch (random.nextInt(3)) {
                case 0 -> emptyAWideObject(script);
                case 1 -> hideBehindAnAbsentShard(script, leaveOnlyDeliveries);
                default -> commitOnSeveralLoops(script);
            }
        } catch (NotStaged why) {
            world.count("not staged: " + why.getMessage());
        }
    }

    /**
     * G11. After its report, the program takes a reference from the end of a wide object, and empties that. The object's
     * own mark is the last that its shard gets, and comes while the cuts are still unsorted.
     */
    private void emptyAWideObject(ScriptedProgram script) {
        int home = someShard(_ -> true);
        int other = someShard(shard -> shard != home);
        Ref[] fields = new Ref[random.oneOf(257, 300, 700)];
        Arrays.fill(fields, script.allocate("filler", other));
        fields[fields.length - 1] = script.allocate("last", other);
        Ref made = script.allocate("wide", home, fields);
        long id = made.id();
        Ref holder = script.allocate("holder", other, made);
        script.drop("filler", "last", "wide");
        passCycles(script, 1);

        boolean[] isHeldUp = {false};
        Runnable letGo = net.stall(frame -> {
            boolean matches = isMarkOf(id, frame);
            isHeldUp[0] |= matches;
            return matches;
        });
        try {
            script.await("a mark", () -> isHeldUp[0]);
            world.runFor(random.below(200 * MS));
            Ref wide = script.getRef("wide", holder, 0);
            long last = script.getRef("last", wide, fields.length - 1).id();
            script.start(List.of(
                    blind("write props", tx -> tx.setFields(tx.keep(wide), Draft.of(0, fields.length, 1, 0)), wide)));
            script.await("a write", () -> LongStream.of(shadows.edges(id)).noneMatch(edge -> edge == last));
        } finally {
            letGo.run();
        }
        passCycles(script, 1);
        world.count(WIDE);
    }

    private static boolean isMarkOf(long ref, FrameInFlight frame) {
        byte[] bytes = frame.bytes();
        return frame.isOfKind(MessageType.SHARD_MARK)
                && IntStream.rangeClosed(0, bytes.length - Long.BYTES).anyMatch(at -> Bytes.i64(bytes, at) == ref);
    }

    /**
     * Q2: a young object hangs from an old one, to which only the absent shard points. Q3: then another hangs from a
     * new object that is delivered to the absent shard, whose acknowledgement is the only contact.
     */
    private void hideBehindAnAbsentShard(ScriptedProgram script, IntConsumer leaveOnlyDeliveries) {
        int absent = someShard(shard -> cluster.leaderOf(shard) != cluster.leaderOf(Refs.DIRECTORY));
        int present = someShard(shard -> cluster.leaderOf(shard) != cluster.leaderOf(absent));
        Ref order = script.allocate("order", present, (Ref) null);
        Ref old = script.allocate("old", present, (Ref) null);
        script.allocate("holder", absent, old);
        script.program.process().run(() -> keepBlanks(script.program, absent, order));
        world.runFor(500 * MS);

        leaveOnlyDeliveries.accept(absent);
        awaitCycle(
                script,
                "an outage boundary",
                cycle -> cycle.boundary().lacksShard(absent)
                        && cycle.cycle() > cycle.boundary().id());
        Ref young = script.allocate("young", present);
        script.complete(new WorkloadCall<>("link props", scope -> scope.async().setRef(old, 0, young), old, young));
        script.drop("old", "young");
        passCycles(script, 2);
        world.count(OLD);

        Ref told = script.allocate("told", present);
        script.complete(blind("deliver a prop", tx -> linkThrough(tx, absent, order, told), order, told));
        script.drop("told");
        world.count(DELIVERY);
        passCycles(script, 3);
    }

    /** Makes one object lead to another, by way of a new one on this shard. */
    private static void linkThrough(Transaction tx, int shard, Ref from, Ref to) {
        tx.setRef(tx.keep(from), 0, tx.create(Place.onShard(shard), Draft.of().refs(tx.keep(to))));
    }

    /** An absent shard leases no blanks, and a pool lets its own go after an idle second. A refused commit keeps it in use. */
    private static void keepBlanks(SimulatedProgram program, int shard, Ref object) {
        WorkloadCall<Boolean> doomed = blind(
                "keep blanks",
                tx -> {
                    tx.expectType(tx.keep(object), Shells.TYPE);
                    linkThrough(tx, shard, object, object);
                },
                object);
        doomed.isDoomed = true;
        program.start(doomed);
        program.process().schedule(800 * MS, () -> keepBlanks(program, shard, object));
    }

    /** X5. Each loop counts its own transactions, so only a new program's loops are at the same count. */
    private void commitOnSeveralLoops(ScriptedProgram script) {
        int first = someShard(_ -> true);
        int second = someShard(shard -> shard != first);
        var loops = new FurtherLoops(world, random);
        for (int i = 1; i < RIVALS; i++) script.program.process().run(() -> loops.add(script.program));
        List<WorkloadCall<?>> writes = new ArrayList<>();
        List<WorkloadCall<?>> reads = new ArrayList<>();
        for (int i = 0; i < RIVALS; i++) {
            List<Ref> cells = List.of(script.allocate("left " + i, first), script.allocate("right " + i, second));
            writes.add(blind(
                            "write props",
                            tx -> cells.forEach(cell -> tx.setLong(tx.keep(cell), 0, 1)),
                            cells.toArray(Ref[]::new))
                    .whenDone(_ -> cells.forEach(cell -> reads.add(expect(cell, 1))))
                    .whenRefused(_ -> cells.forEach(cell -> reads.add(expect(cell, 0)))));
        }
        script.start(writes);
        script.awaitOutcomes();
        reads.forEach(script::complete);
        world.count(LOOPS);
    }

    private WorkloadCall<Long> expect(Ref cell, long expected) {
        return new WorkloadCall<>("read a prop", scope -> scope.async().getLong(cell, 0), cell).whenDone(value -> {
            if (value != expected) world.fail("a transaction's effect belies its outcome", cell + " holds " + value);
        });
    }

    private int someShard(IntPredicate suits) {
        int[] shards = IntStream.of(cluster.openShards()).filter(suits).toArray();
        if (shards.length == 0) throw new NotStaged("no shard suits it");
        return random.oneOf(shards);
    }

    /** Waits until so many more have begun, and so until those before them are over. */
    private void passCycles(ScriptedProgram script, int count) {
        CycleStatus first = cluster.cycle();
        if (first == null) throw new NotStaged("there is no coordinator");
        awaitCycle(script, "cycles", cycle -> cycle.cycle() >= first.cycle() + count);
    }

    private void awaitCycle(ScriptedProgram script, String what, Predicate<CycleStatus> goal) {
        script.poll(what, () -> {
            CycleStatus cycle = cluster.cycle();
            return cycle != null && goal.test(cycle);
        });
    }
}
