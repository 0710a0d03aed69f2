package io.driftwood.simulator.workload;

import io.driftwood.client.Batch;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only reference to a ring of objects on several shards is passed among fields, handles, roots, channels, tickets
 * and migrating objects, by plain calls and by transactions, and sometimes dropped. So it passes through outboxes,
 * blanks and prepared effects too.
 */
final class ShellGameWorkload {
    private static final ShellMove[] MOVES = ShellMove.values();
    private static final ReadPath AHEAD = ReadPath.along(0, 0).and(1);
    private static final List<String> CUPS = List.of("cup 1", "cup 2", "cup 3");
    private static final String SPINE = "spine";

    private final WorkloadContext context;
    private final WorkloadMix mix;
    private final ChannelWorkload channels;
    private final TicketWorkload tickets;
    private final Shells shells;

    private long lastSeen;
    private long nextSpineNs;
    private boolean hasSpine;

    ShellGameWorkload(WorkloadContext context, ChannelWorkload channels, TicketWorkload tickets) {
        this.context = context;
        this.mix = context.mix;
        this.channels = channels;
        this.tickets = tickets;
        this.shells = new Shells(context);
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
            case SWAP, SWAP_ROOT -> replaceRoot(program, null);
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
            case READ -> read(program, target);
            case SET -> {
                program.start(
                        new WorkloadCall<>("set", scope -> scope.async().setRef(target, field, value), target, value)
                                .writing(target));
                passed = value;
            }
            case SWAP -> {
                program.start(new WorkloadCall<@Nullable Ref>(
                                "swap", scope -> scope.async().swapRef(target, field, value), target, value)
                        .writing(target)
                        .whenDone(program::keep));
                passed = value;
            }
            case GET_ROOT -> getRoot(program);
            case SWAP_ROOT -> passed = replaceRoot(program, target);
            case SEND -> {
                channels.send(program, target);
                passed = target;
            }
            case RECEIVE -> channels.receive(program);
            case ISSUE -> {
                shells.pinning(target);
                tickets.issue(program, target);
                passed = target;
            }
            case REDEEM -> redeem(program);
            case MIGRATE ->
                program.start(new WorkloadCall<>("migrate", scope -> program.migrate(scope, target), target));
            case GROW -> {
                byte[] filler = new byte[program.random.oneOf(0, 10, 100, 700)];
                program.start(
                        new WorkloadCall<>("resize", scope -> scope.async().setBytes(target, 0, filler), target)
                                .writing(target));
            }
            case PROBE -> probe(program, target);
            case DROP -> program.drop(target);
            case HANG -> passed = hang(program, target, field, value);
            case WRAP -> wrap(program, target, field);
            case EXCHANGE -> exchange(program, target, field, value);
            case FORWARD -> forward(program, target, field);
            case OVERWRITE -> passed = overwrite(program, target, field);
        }
        if (program.random.chance(mix.giveAwayPercent())) program.drop(passed);
        if (program.random.chance(mix.walkOnPercent())) program.drop(target);
    }

    private @Nullable Ref allocate(SimulatedProgram program, @Nullable Ref next, @Nullable Ref neighbour) {
        long stamp = program.random.nextLong();
        Place place = neighbour == null ? program.somewhere() : Place.near(neighbour);
        program.start(new WorkloadCall<>(
                        "allocate",
                        scope -> scope.async().allocate(place, Shells.draft(stamp, next, null)),
                        next,
                        neighbour)
                .whenDone(made -> {
                    shells.made(made, stamp);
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
                                    first[0],
                                    Shells.draft(stamp, batch.allocate(Shells.draft(~stamp, first[0], aside)), null));
                            return batch.commitAsync();
                        },
                        aside)
                .whenDone(_ -> {
                    shells.made(first[0], stamp);
                    if (program.random.chance(50)) program.keep(first[0]);
                }));
        return aside;
    }

    private void ring(SimulatedProgram program, int size, Consumer<Ref> whole) {
        Ref aside = program.random.chance(mix.nullPercent()) ? null : program.any();
        var move = new ShellTransaction(program, shells, "make a ring", aside);
        move.write(tx -> move.ring(tx, size, aside), ring -> whole.accept(program.random.pick(ring)));
    }

    private void ring(SimulatedProgram program) {
        ring(program, program.random.oneOf(2, 2, 3, 5), program::keep);
    }

    private void buildSpine(SimulatedProgram program) {
        nextSpineNs = context.world.nowNs() + World.SECOND;
        var move = new ShellTransaction(program, shells, "make the spine");
        move.write(tx -> move.setRoot(tx, SPINE, move.ring(tx, mix.spine(), null)), _ -> hasSpine = true);
    }

    private @Nullable Ref hang(SimulatedProgram program, Ref target, int field, @Nullable Ref aside) {
        SeededRandom random = program.random;
        ChannelWorkload.Sending sending = random.chance(20) ? channels.sending(program) : null;
        boolean inField = sending == null && random.chance(75);
        var move = new ShellTransaction(program, shells, "hang a ring", inField ? target : null, aside);
        move.write(
                tx -> {
                    Ref ring = move.ring(tx, random.oneOf(1, 2, 3), aside);
                    if (sending != null) sending.send(move, tx, ring);
                    else if (!inField) move.setRoot(tx, random.pick(CUPS), ring);
                    else move.set(tx, target, field, ring);
                },
                _ -> {});
        return aside;
    }

    private void wrap(SimulatedProgram program, Ref target, int field) {
        var move = new ShellTransaction(program, shells, "wrap an edge", target);
        int size = program.random.oneOf(1, 1, 2, 3);
        move.run(
                tx -> move.get(tx, target, field)
                        .thenAccept(old -> move.set(tx, target, field, move.ring(tx, size, old))),
                ring -> {
                    if (program.random.chance(30)) touch(program, ring.getFirst(), move.own(target));
                });
    }

    /** X2, X4: once a new object has been written to, neither a repeat of its delivery nor the outbox may show it as it was. */
    private void touch(SimulatedProgram program, Ref shell, Ref holder) {
        Ref[] kept = new Ref[2];
        program.start(new WorkloadCall<Void>(
                        "touch",
                        scope -> {
                            kept[0] = scope.keep(shell);
                            kept[1] = scope.keep(holder);
                            return scope.async().setLong(shell, Shells.TOUCHED, 1);
                        },
                        shell,
                        holder)
                .writing(shell)
                .whenDone(_ -> {
                    shells.touched(shell);
                    if (program.random.chance(50)) program.keep(kept[0]);
                    read(program, kept[1]);
                }));
    }

    private void exchange(SimulatedProgram program, Ref target, int field, @Nullable Ref other) {
        String cup = program.random.pick(CUPS);
        int otherField = program.random.nextInt(2);
        var move = new ShellTransaction(program, shells, "exchange", target, other);
        move.run(
                tx -> move.get(tx, target, field)
                        .thenCompose(mine -> (other == null ? move.getRoot(tx, cup) : move.get(tx, other, otherField))
                                .thenAccept(theirs -> {
                                    move.set(tx, target, field, move.perhapsWrapped(tx, theirs));
                                    if (other == null) move.setRoot(tx, cup, move.perhapsWrapped(tx, mine));
                                    else move.set(tx, other, otherField, move.perhapsWrapped(tx, mine));
                                })),
                _ -> {});
    }

    private void forward(SimulatedProgram program, Ref target, int field) {
        ChannelWorkload.Sending sending = channels.sending(program);
        if (sending == null) return;
        var move = new ShellTransaction(program, shells, "forward an edge", target);
        move.run(
                tx -> move.get(tx, target, field).thenAccept(edge -> {
                    move.set(tx, target, field, null);
                    sending.send(move, tx, move.perhapsWrapped(tx, edge));
                }),
                _ -> {});
    }

    /** What the target is to point to is then in a prepared effect, and no program need hold it. */
    private @Nullable Ref overwrite(SimulatedProgram program, Ref target, int field) {
        Ref other = program.any();
        Ref value = program.random.chance(mix.nullPercent()) ? null : program.any();
        var move = new ShellTransaction(program, shells, "overwrite", target, other, value);
        move.write(
                tx -> {
                    boolean atRoots = other == null || other == target;
                    if (atRoots) move.setRoot(tx, program.random.pick(CUPS), target);
                    else move.set(tx, Objects.requireNonNull(other), 1, target);
                    move.set(tx, target, field, move.perhapsWrapped(tx, value));
                    if (!atRoots && program.random.chance(40)) move.doom(tx, Objects.requireNonNull(other));
                },
                _ -> {});
        return value;
    }

    private void read(SimulatedProgram program, Ref target) {
        long began = shells.touches();
        program.start(new WorkloadCall<>(
                        WorkloadCall.PATH_READ, scope -> scope.async().read(target, AHEAD), target)
                .whenDone(view -> inspect(program, view, began)));
    }

    private void getRoot(SimulatedProgram program) {
        String root = mix.spine() > 0 && program.random.chance(25) ? SPINE : program.random.pick(CUPS);
        program.start(new WorkloadCall<@Nullable Ref>(
                        "get a root", scope -> scope.async().getRoot(root))
                .whenDone(program::keep));
    }

    private @Nullable Ref replaceRoot(SimulatedProgram program, @Nullable Ref value) {
        String cup = program.random.pick(CUPS);
        if (value != null) shells.pinning(value);
        program.start(new WorkloadCall<@Nullable Ref>(
                        "swap a root", scope -> scope.async().replaceRoot(cup, value), value)
                .whenDone(program::keep));
        return value;
    }

    private void redeem(SimulatedProgram program) {
        if (!tickets.redeem(program)) getRoot(program);
    }

    private void inspect(SimulatedProgram program, View view, long began) {
        shells.seen(view, began);
        program.received(view.ref());
        View next = view.hasFollowed(0) ? view.follow(0) : null;
        if (next != null && program.random.chance(70)) inspect(program, next, began);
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
        return shells.mayBePinned(ref);
    }
}
