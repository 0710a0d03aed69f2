package io.driftwood.simulator.workload;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Path;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only reference to a ring of objects on several shards is passed among fields, handles, roots, channels, tickets
 * and migrating objects, and sometimes dropped. Each shell has two references and a stamp of its own.
 */
final class ShellGameWorkload {
    private static final ShellMove[] MOVES = ShellMove.values();
    private static final Path AHEAD = Path.along(0, 0).and(1);
    private static final List<String> CUPS = List.of("cup 1", "cup 2", "cup 3");
    private static final String SPINE = "spine";

    private final WorkloadContext context;
    private final WorkloadMix mix;
    private final ChannelWorkload channels;
    private final TicketWorkload tickets;
    private final Map<Long, Long> stamps = new HashMap<>();

    /** Every object that a root or a ticket may still pin at the end. */
    private final Set<Long> everPinned = new HashSet<>();

    private long lastSeen;
    private long nextSpineNs;
    private boolean hasSpine;

    ShellGameWorkload(WorkloadContext context, ChannelWorkload channels, TicketWorkload tickets) {
        this.context = context;
        this.mix = context.mix;
        this.channels = channels;
        this.tickets = tickets;
    }

    void play(SimulatedProgram program) {
        if (mix.spine() > 0 && !hasSpine && context.world.nowNs() >= nextSpineNs) {
            buildSpine(program);
            return;
        }
        SeededRandom random = program.random;
        Ref target = program.any();
        Ref other = program.any();
        Ref value = random.chance(mix.nullPercent()) || other == target && random.chance(80) ? null : other;
        ShellMove move = MOVES[random.weighted(mix.moves())];
        if (target == null) withEmptyHand(program, move);
        else play(program, move, target, value);
    }

    private void withEmptyHand(SimulatedProgram program, ShellMove move) {
        switch (move) {
            case RING -> ring(program);
            case LOCAL_RING -> localRing(program, null);
            case RECEIVE, SEND -> channels.receive(program);
            case REDEEM, ISSUE -> redeem(program);
            case ALLOCATE -> allocate(program, null, null);
            case SWAP, SWAP_ROOT -> swapRoot(program, null);
            default -> getRoot(program);
        }
    }

    private void play(SimulatedProgram program, ShellMove move, Ref target, @Nullable Ref value) {
        int field = program.random.oneOf(0, 0, 1);
        Ref passed = null;
        switch (move) {
            case ALLOCATE -> passed = allocate(program, value, program.random.chance(30) ? target : null);
            case RING -> ring(program);
            case LOCAL_RING -> passed = localRing(program, value);
            case GET ->
                program.start(new WorkloadCall<@Nullable Ref>(
                                "get", scope -> scope.async().getRef(target, field), target)
                        .whenDone(program::keep));
            case READ ->
                program.start(new WorkloadCall<>(
                                WorkloadCall.PATH_READ, scope -> scope.async().read(target, AHEAD), target)
                        .whenDone(view -> inspect(program, view)));
            case SET -> {
                program.start(
                        new WorkloadCall<>("set", scope -> scope.async().setRef(target, field, value), target, value));
                passed = value;
            }
            case SWAP -> {
                program.start(new WorkloadCall<@Nullable Ref>(
                                "swap", scope -> scope.async().swapRef(target, field, value), target, value)
                        .whenDone(program::keep));
                passed = value;
            }
            case GET_ROOT -> getRoot(program);
            case SWAP_ROOT -> passed = swapRoot(program, target);
            case SEND -> {
                channels.send(program, target);
                passed = target;
            }
            case RECEIVE -> channels.receive(program);
            case ISSUE -> {
                everPinned.add(target.id());
                tickets.issue(program, target);
                passed = target;
            }
            case REDEEM -> redeem(program);
            case MIGRATE ->
                program.start(new WorkloadCall<>(
                        "migrate", scope -> scope.async().migrate(target, program.somewhere()), target));
            case GROW -> {
                byte[] filler = new byte[program.random.oneOf(0, 10, 100, 700)];
                program.start(
                        new WorkloadCall<>("resize", scope -> scope.async().setBytes(target, 0, filler), target));
            }
            case PROBE -> probe(program, target);
            case DROP -> program.drop(target);
        }
        if (program.random.chance(mix.giveAwayPercent())) program.drop(passed);
        if (program.random.chance(mix.walkOnPercent())) program.drop(target);
    }

    private static Draft shell(long stamp, @Nullable Ref next, @Nullable Ref aside) {
        return Draft.of(1).refs(next, aside).longs(stamp).bytes(new byte[0]);
    }

    private @Nullable Ref allocate(SimulatedProgram program, @Nullable Ref next, @Nullable Ref neighbour) {
        long stamp = program.random.nextLong();
        Place place = neighbour == null ? program.somewhere() : Place.near(neighbour);
        program.start(new WorkloadCall<>(
                        "allocate", scope -> scope.async().allocate(place, shell(stamp, next, null)), next, neighbour)
                .whenDone(made -> {
                    stamps.put(made.id(), stamp);
                    program.keep(made);
                }));
        return next;
    }

    /** Garbage that no other shard need ever hear of. */
    private @Nullable Ref localRing(SimulatedProgram program, @Nullable Ref aside) {
        long stamp = program.random.nextLong();
        Ref[] first = new Ref[1];
        program.start(new WorkloadCall<Void>(
                        "make a local ring",
                        scope -> {
                            Batch batch = scope.batch(program.somewhere());
                            first[0] = batch.declare();
                            batch.allocate(
                                    first[0], shell(stamp, batch.allocate(shell(~stamp, first[0], aside)), null));
                            return batch.commitAsync();
                        },
                        aside)
                .whenDone(_ -> {
                    stamps.put(first[0].id(), stamp);
                    if (program.random.chance(50)) program.keep(first[0]);
                }));
        return aside;
    }

    /** Reserves blanks on several shards and fills them all at once. Nobody else sees the ring until it is whole. */
    private void ring(SimulatedProgram program, int size, Consumer<Ref> whole) {
        Place[] places = new Place[size];
        Arrays.setAll(places, _ -> program.somewhere());
        program.start(new WorkloadCall<>("reserve", scope -> scope.async().reserve(places)).whenDone(blanks -> {
            List<Ref> filled = new ArrayList<>();
            Ref aside = program.random.chance(mix.nullPercent()) ? null : program.any();
            for (int i = 0; i < size; i++) {
                fill(program, blanks.get(i), blanks.get((i + 1) % size), i == 0 ? aside : null, shell -> {
                    filled.add(shell);
                    if (filled.size() == size) whole.accept(shell);
                });
            }
        }));
    }

    private void fill(SimulatedProgram program, Ref blank, Ref next, @Nullable Ref aside, Consumer<Ref> done) {
        long stamp = program.random.nextLong();
        stamps.put(blank.id(), stamp);
        Ref[] kept = new Ref[1];
        program.start(new WorkloadCall<Void>(
                        "fill",
                        scope -> {
                            kept[0] = scope.keep(blank);
                            return scope.async().fill(blank, shell(stamp, next, aside));
                        },
                        blank,
                        next,
                        aside)
                .whenDone(_ -> done.accept(kept[0])));
    }

    private void ring(SimulatedProgram program) {
        ring(program, program.random.oneOf(2, 2, 3, 5), program::keep);
    }

    private void buildSpine(SimulatedProgram program) {
        nextSpineNs = context.world.nowNs() + World.SECOND;
        ring(program, mix.spine(), first -> {
            everPinned.add(first.id());
            program.start(
                    new WorkloadCall<>("set a root", scope -> scope.async().setRoot(SPINE, first), first)
                            .whenDone(_ -> hasSpine = true));
        });
    }

    private void getRoot(SimulatedProgram program) {
        String root = mix.spine() > 0 && program.random.chance(25) ? SPINE : program.random.pick(CUPS);
        program.start(new WorkloadCall<@Nullable Ref>(
                        "get a root", scope -> scope.async().getRoot(root))
                .whenDone(program::keep));
    }

    private @Nullable Ref swapRoot(SimulatedProgram program, @Nullable Ref value) {
        String cup = program.random.pick(CUPS);
        if (value != null) everPinned.add(value.id());
        program.start(new WorkloadCall<@Nullable Ref>(
                        "swap a root", scope -> scope.async().swapRoot(cup, value), value)
                .whenDone(program::keep));
        return value;
    }

    private void redeem(SimulatedProgram program) {
        if (!tickets.redeem(program)) getRoot(program);
    }

    private void inspect(SimulatedProgram program, View view) {
        long stamp = view.getLong(0);
        if (stamps.computeIfAbsent(view.id(), _ -> stamp) != stamp)
            context.world.fail("a read gave another object's bytes", view.toString());
        program.received(view.ref());
        View next = view.hasFollowed(0) ? view.follow(0) : null;
        if (next != null && program.random.chance(70)) inspect(program, next);
        else program.keep(view.getRef(program.random.nextInt(2)));
    }

    /** Asks after an object that was seen earlier, and may be garbage by now. */
    private void probe(SimulatedProgram program, Ref target) {
        long id = lastSeen == 0 ? target.id() : lastSeen;
        lastSeen = target.id();
        boolean existed = context.shadows.mayBeFound(id);
        program.start(new WorkloadCall<>("probe", scope -> scope.async().exists(id)).whenDone(exists -> {
            if (exists ? !existed : context.shadows.contains(id))
                context.world.fail("a probe was wrong", Refs.format(id) + " exists: " + exists);
            if (!exists) context.shadows.seenGone(id);
        }));
    }

    boolean mayBePinned(long ref) {
        return everPinned.contains(ref);
    }
}
