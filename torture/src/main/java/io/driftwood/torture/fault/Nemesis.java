package io.driftwood.torture.fault;

import io.driftwood.client.DriftwoodException;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deals faults from a shuffled deck, so that each kind has its turn before any has two. Over a third are aimed at the
 * coordinator, and each waits for the next phase of a cycle in rotation. The seed fixes the deck and the dice; timing does the rest.
 */
public final class Nemesis {
    private static final List<String> PHASES = List.of("BARRIER_ON", "ROOTS", "TRACE", "MARK", "SWEEP", "IDLE");
    private static final int AIM_MS = 1_500;
    private static final int READY_MS = 10_000;

    private final Testbed testbed;
    private final StatusPoller poller;
    private final ClusterAccess access;
    private final List<ProgramProcess> victims;
    private final List<Fault> kinds;
    private final SplittableRandom random;
    private final List<Fault> deck = new ArrayList<>();
    private final List<Fault> inPlay = new ArrayList<>();
    private final Set<Object> busy = new HashSet<>();
    private final Map<String, Integer> byAim = new ConcurrentSkipListMap<>();
    private int dealt;
    private boolean diskAtRisk;
    private boolean losingDisk;
    private long diskLostAtNs;

    /** @param claims what it has to itself until it ends */
    private record Deal(Fault fault, FaultContext context, String phase, List<?> claims) {}

    public Nemesis(
            Testbed testbed,
            StatusPoller poller,
            ClusterAccess access,
            List<ProgramProcess> victims,
            List<Fault> kinds,
            long seed) {
        this.testbed = testbed;
        this.poller = poller;
        this.access = access;
        this.victims = victims;
        this.kinds = kinds;
        random = new SplittableRandom(seed);
    }

    /** By the phase that the status showed just before each, and how many struck the coordinator. */
    public Map<String, Integer> faultsByAim() {
        return byAim;
    }

    /** Strikes with so many faults at a time, and returns when the last has ended. */
    public void run(Recorder recorder, int lanes, long lengthMs) {
        if (kinds.isEmpty()) return;
        BooleanSupplier going = StatusPoller.within(lengthMs);
        List<NodeProcess> before = testbed.nodes();
        CompletableFuture<Void> ended = CompletableFuture.allOf(IntStream.range(0, lanes)
                .mapToObj(_ -> fork(() -> lane(recorder, lanes == 1, going)))
                .toArray(CompletableFuture<?>[]::new));
        while (going.getAsBoolean()) hurryCycles();
        ClusterRepair.awaitEnd(ended, testbed, before, this::hasOnlyAttacks, poller, recorder);
        ended.join();
    }

    private synchronized boolean hasOnlyAttacks() {
        return inPlay.stream().allMatch(fault -> fault.target == Fault.Target.HOSTILE_CLIENT);
    }

    private static CompletableFuture<Void> fork(Runnable work) {
        return CompletableFuture.runAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    /** The more cycles, the more chances for the shell game, and the sooner each phase comes round. */
    private void hurryCycles() {
        try {
            poller.operator().collect();
            Clock.sleepMs(100);
        } catch (DriftwoodException noCoordinator) {
            Clock.sleepMs(500);
        }
    }

    private void lane(Recorder recorder, boolean alone, BooleanSupplier going) {
        while (going.getAsBoolean()) {
            Deal deal = deal(recorder);
            if (deal == null) {
                Clock.sleepMs(100);
                continue;
            }
            try {
                strike(deal);
            } finally {
                release(deal);
            }
            // Overlapping faults leave gaps too: a cluster that is down all the time has nothing to get wrong.
            deal.context().lastFor(500, alone ? 1_000 : 5_000);
            if (alone) poller.await(StatusPoller::isWhole, going);
            else if (deal.context().random().nextBoolean()) poller.await(ClusterStatus::ready, READY_MS);
        }
    }

    private void strike(Deal deal) {
        FaultContext context = deal.context();
        Optional<ClusterStatus> seen = aim(deal.phase());
        String phase = seen.map(status -> status.cycle().phase()).orElse("no coordinator");
        boolean ofProgram = deal.fault().target == Fault.Target.PROGRAM;
        boolean atCoordinator = !ofProgram
                && seen.flatMap(this::coordinator)
                        .filter(context.node()::equals)
                        .isPresent();
        context.details().add("in " + phase + (atCoordinator ? ", at the coordinator" : ""));
        byAim.merge(phase, 1, Integer::sum);
        if (atCoordinator) byAim.merge("coordinator", 1, Integer::sum);

        // A fault that restarts a node must not hide that it had crashed.
        for (Object claim : deal.claims()) {
            if (claim instanceof NodeProcess node) ClusterRepair.reviveIfDead(node, context.recorder());
        }
        String victim = ofProgram ? context.program().name() : context.node().name();
        Recorder.Entry entry =
                context.recorder().begin(LoadNames.FAULT, deal.fault().word(), victim);
        deal.fault().inflict(context);
        entry.note(String.join("; ", context.details())).done(0);
    }

    /** Asks as fast as it can until the phase shows, or the time is up. */
    private Optional<ClusterStatus> aim(String phase) {
        for (BooleanSupplier going = StatusPoller.within(AIM_MS); ; ) {
            Optional<ClusterStatus> status = poller.ask();
            if (status.isEmpty() || status.get().cycle().phase().equals(phase) || !going.getAsBoolean()) return status;
        }
    }

    private Optional<NodeProcess> coordinator(ClusterStatus status) {
        return FaultContext.find(testbed, status, status.coordinator()).findFirst();
    }

    /** The first card whose victims are free. The others stay on top for later. */
    private synchronized @Nullable Deal deal(Recorder recorder) {
        if (deck.isEmpty()) {
            deck.addAll(kinds);
            Collections.shuffle(deck, random);
        }
        for (Fault fault : deck) {
            List<NodeProcess> nodes = testbed.nodes();
            NodeProcess node = nodes.get(random.nextInt(nodes.size()));
            if (random.nextInt(4) == 0) node = coordinator(poller.last()).orElse(node);
            ProgramProcess program = victims.get(random.nextInt(victims.size()));
            List<?> claims = switch (fault.target) {
                case NODE, DISK -> List.of(node);
                case ALL_NODES, DISK_AND_ALL_NODES -> nodes;
                case PROGRAM -> List.of(program);
                case SIZE, HOSTILE_CLIENT -> List.of(node, fault.target);
                case NETWORK -> List.of();
            };
            if (!Collections.disjoint(busy, claims)) continue;
            // New nodes are given the first ones' seeds, so one of those must last.
            if ((fault.destroysNode() || fault == Fault.SHRINK) && node == nodes.getFirst()) continue;
            if (fault.losesDisk() && !claimDisk()) continue;
            deck.remove(fault);
            inPlay.add(fault);
            busy.addAll(claims);
            FaultContext context = new FaultContext(
                    testbed, poller, access, recorder, random.split(), node, program, new ArrayList<>());
            return new Deal(fault, context, PHASES.get(dealt++ % PHASES.size()), claims);
        }
        // Cards that can't be played for now must not hold up all the others.
        if (deck.size() < kinds.size() / 2)
            kinds.stream().filter(kind -> !deck.contains(kind)).toList().forEach(deck::add);
        return null;
    }

    /** No promise covers a shard that loses a second disk before it has made up for the first. */
    private boolean claimDisk() {
        if (losingDisk) return false;
        boolean heartbeatsAreNewer = System.nanoTime() - diskLostAtNs > 2_000_000_000L;
        if (diskAtRisk && !(heartbeatsAreNewer && ClusterRepair.isRepaired(testbed, poller))) return false;
        diskAtRisk = true;
        losingDisk = true;
        return true;
    }

    private synchronized void release(Deal deal) {
        inPlay.remove(deal.fault());
        deal.claims().forEach(busy::remove);
        if (!deal.fault().losesDisk()) return;
        losingDisk = false;
        diskLostAtNs = System.nanoTime();
    }
}
