package io.driftwood.simulator.workload;

import io.driftwood.client.Draft;
import io.driftwood.client.Followed;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * I2, I3: plans of immutable objects on several shards, which programs put on a shelf, take off it, move and read
 * without confirmation. A plan is a head with a list of legs, which are also a chain that may end in a ring. A reader then
 * lets go of all but one leg and reads on from that, so only its loan keeps the leg alive.
 */
final class ImmutablePlanWorkload {
    private static final String SHELF = "shelf";
    private static final int PLACES_ON_SHELF = 2;
    private static final int MAX_LEGS = 6;

    /** A head's list, and a leg's next. */
    private static final int LINK = 0;

    // A leg's longs. A head has the first two.
    private static final int STAMP = 0;
    private static final int LEGS = 1;
    private static final int INDEX = 2;

    private static final ReadPath WHOLE =
            ReadPath.edge(LINK, ReadPath.each(ReadPath.edge(LINK))).immutable();

    /** All its edges are plain, so a home can answer it from one bundle of copies (X15). */
    private static final ReadPath FIRST_LEGS =
            ReadPath.edge(LINK, ReadPath.edge(0, ReadPath.edge(LINK))).immutable();

    private final World world;
    private final RootedFixtures fixtures;

    ImmutablePlanWorkload(World world, RootedFixtures fixtures) {
        this.world = world;
        this.fixtures = fixtures;
    }

    void play(SimulatedProgram program) {
        Ref shelf = fixtures.find(
                program,
                SHELF,
                scope -> scope.async().allocate(program.somewhere(), Draft.of(0, PLACES_ON_SHELF, 0, 0)));
        if (shelf == null) return;
        int place = program.random.nextInt(PLACES_ON_SHELF);
        switch (program.random.nextInt(6)) {
            case 0, 1 -> publish(program, shelf, place);
            case 2 ->
                program.start(new WorkloadCall<@Nullable View>(
                                WorkloadCall.PATH_READ, scope -> scope.async().follow(shelf, place, WHOLE), shelf)
                        .whenDone(head -> inspect(program, head)));
            case 5 ->
                program.start(new WorkloadCall<@Nullable View>(
                                WorkloadCall.PATH_READ, scope -> scope.async().follow(shelf, place, FIRST_LEGS), shelf)
                        .whenDone(head -> inspectFirstLegs(program, head)));
            case 3 ->
                program.start(new WorkloadCall<@Nullable Ref>(
                                "get a plan", scope -> scope.async().getRef(shelf, place), shelf)
                        .whenDone(head -> read(program, head)));
            default ->
                program.start(new WorkloadCall<@Nullable Ref>(
                                "take a plan", scope -> scope.async().swapRef(shelf, place, null), shelf)
                        .whenDone(head -> read(program, head)));
        }
    }

    private void publish(SimulatedProgram program, Ref shelf, int place) {
        long stamp = program.random.nextLong();
        WorkloadCall<Ref> call = new WorkloadCall<>(
                "publish a plan",
                scope -> scope.async().transactOnce(tx -> {
                    Ref head = build(program, tx, stamp);
                    tx.setRef(shelf, place, head);
                    return CompletableFuture.completedFuture(head);
                }),
                shelf);
        call.attempts = 1;
        call.stamps.add(stamp);
        program.start(call.whenRefused(_ -> program.abandoned(call)).whenDone(head -> {
            // Its objects may not have been delivered yet.
            if (program.random.chance(30)) read(program, head);
        }));
    }

    private static Ref build(SimulatedProgram program, Transaction tx, long stamp) {
        SeededRandom random = program.random;
        int count = random.nextInt(1, MAX_LEGS + 1);
        Place usual = program.somewhere();
        List<Ref> legs = new ArrayList<>();
        for (int i = 0; i < count; i++) legs.add(tx.declare(random.chance(60) ? usual : program.somewhere()));
        Ref afterLast = random.chance(50) ? null : random.pick(legs);
        // One that is too large for a blank is written before the commit, not delivered after it.
        byte[] cargo = new byte[random.oneOf(0, 0, 600)];
        for (int i = 0; i < count; i++) {
            Ref next = i + 1 < count ? legs.get(i + 1) : afterLast;
            tx.define(
                    legs.get(i),
                    Draft.of().refs(next).longs(stamp, count, i).bytes(cargo).immutable());
        }
        Draft list = Draft.of().refs(legs.toArray(Ref[]::new)).longs(stamp).immutable();
        Place place = random.chance(60) ? usual : program.somewhere();
        return tx.create(
                place,
                Draft.of(0, 1, 0, 0).setPart(LINK, list).longs(stamp, count).immutable());
    }

    private void read(SimulatedProgram program, @Nullable Ref head) {
        if (head == null) return;
        program.received(head);
        program.start(new WorkloadCall<>(
                        WorkloadCall.PATH_READ, scope -> scope.async().read(head, WHOLE), head)
                .whenDone(view -> inspect(program, view)));
    }

    private void inspect(SimulatedProgram program, @Nullable View head) {
        if (head == null) return;
        head.forEach(view -> program.received(view.ref()));
        View list = head.follow(LINK);
        List<View> legs = new ArrayList<>();
        if (list != null) for (View leg : list.followEach()) if (leg != null) legs.add(leg);
        require(legs.size() == head.getLong(LEGS), head);
        for (int i = 0; i < legs.size(); i++) {
            View next = legs.get(i).follow(LINK);
            require(isLeg(legs.get(i), head, i), head);
            if (i + 1 < legs.size())
                require(next != null && next.id() == legs.get(i + 1).id(), head);
        }
        if (legs.isEmpty()) return;
        Ref leg = program.random.pick(legs).ref();
        if (program.random.chance(20))
            program.start(new WorkloadCall<>("migrate a leg", scope -> program.migrate(scope, leg), leg));
        else readOn(program, leg);
    }

    private void inspectFirstLegs(SimulatedProgram program, @Nullable View head) {
        if (head == null) return;
        head.forEach(view -> program.received(view.ref()));
        View list = head.follow(LINK);
        View first = list == null ? null : list.follow(0);
        require(first != null && isLeg(first, head, 0), head);
        if (first == null) return;
        View next = first.follow(LINK);
        if (head.getLong(LEGS) > 1) require(next != null && isLeg(next, head, 1), head);
        readOn(program, first.ref());
    }

    private void readOn(SimulatedProgram program, Ref leg) {
        int bound = program.random.nextInt(1, MAX_LEGS + 1);
        ReadPath rest = ReadPath.chain(LINK, bound, ReadPath.NONE).immutable();
        program.start(new WorkloadCall<>(
                        WorkloadCall.PATH_READ, scope -> scope.async().read(leg, rest), leg)
                .whenDone(first -> {
                    first.forEach(view -> program.received(view.ref()));
                    checkChain(first, bound);
                    List<View> links = first.followChain(LINK);
                    if (!links.isEmpty() && program.random.chance(50))
                        readOn(program, links.getLast().ref());
                }));
    }

    /** Each link is the one that the last pointed to, none comes twice, and it stops only where it should. */
    private void checkChain(View first, int bound) {
        Followed<View> links = first.followChain(LINK);
        List<Long> passed = new ArrayList<>(List.of(first.id()));
        View last = first;
        for (View link : links) {
            require(link.id() == last.getId(LINK) && !passed.contains(link.id()), first);
            long index = last.getLong(INDEX) + 1;
            require(isLeg(link, first, index < first.getLong(LEGS) ? index : link.getLong(INDEX)), first);
            passed.add(link.id());
            last = link;
        }
        boolean hasMore = last.getId(LINK) != 0 && !passed.contains(last.getId(LINK));
        require(links.reachedBound() == hasMore && (hasMore ? links.size() == bound : links.size() <= bound), first);
    }

    private static boolean isLeg(View leg, View ofPlan, long index) {
        return leg.getLong(STAMP) == ofPlan.getLong(STAMP) && leg.getLong(INDEX) == index;
    }

    private void require(boolean holds, View plan) {
        if (!holds) world.fail("an immutable plan was read wrongly", plan.toString());
    }
}
