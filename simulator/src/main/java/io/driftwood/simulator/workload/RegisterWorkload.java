package io.driftwood.simulator.workload;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.simulator.check.RegisterHistory;
import io.driftwood.simulator.check.RegisterHistory.Kind;
import io.driftwood.simulator.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A few numbers that every program fights over while they migrate. No two writes or additions use the same value, so
 * one that runs twice, or after being refused, leaves a history that no order explains.
 */
final class RegisterWorkload {
    /** The search for an order is exponential in the calls that overlap. */
    private static final int MAX_UNANSWERED = 6;

    private static final List<Kind> KINDS =
            List.of(Kind.GET, Kind.GET, Kind.GET, Kind.SET, Kind.SWAP, Kind.COMPARE_AND_SET, Kind.ADD, Kind.ADD);

    private final World world;
    private final RootedFixtures fixtures;
    private final int migratePercent;
    private final List<Register> registers = List.of(new Register("register 1"), new Register("register 2"));

    /** It never migrates, and is only for a {@link StaleReadScenario}. */
    private final Register spare = new Register("register 3");

    private final List<Register> all = List.of(registers.getFirst(), registers.getLast(), spare);

    private static final class Register {
        final String root;
        final RegisterHistory history = new RegisterHistory();
        long latest;
        int unanswered;
        boolean audited;

        Register(String root) {
            this.root = root;
        }
    }

    RegisterWorkload(World world, RootedFixtures fixtures, int migratePercent) {
        this.world = world;
        this.fixtures = fixtures;
        this.migratePercent = migratePercent;
    }

    void play(SimulatedProgram program) {
        Register register = program.random.pick(registers);
        Ref ref = find(program, register);
        if (ref == null) return;
        if (program.random.chance(migratePercent)) {
            program.start(new WorkloadCall<>("migrate a register", scope -> program.migrate(scope, ref), ref));
        } else {
            call(
                    program,
                    register,
                    ref,
                    register.unanswered < MAX_UNANSWERED ? program.random.pick(KINDS) : Kind.GET,
                    () -> {});
        }
    }

    /** Makes the call, or else begins to find the register. */
    void playSpare(SimulatedProgram program, Kind kind) {
        Ref ref = find(program, spare);
        if (ref == null) return;
        // It must be at hand before the scenario's last read.
        if (kind == Kind.GET) pointer(program, spare, ref);
        call(program, spare, ref, kind, () -> {});
    }

    @Nullable
    Ref spare(SimulatedProgram program) {
        return program.fixture(spare.root);
    }

    private @Nullable Ref find(SimulatedProgram program, Register register) {
        return fixtures.find(
                program,
                register.root,
                scope -> scope.async().allocate(program.somewhere(), Draft.of().longs(0)));
    }

    private void call(SimulatedProgram program, Register register, Ref ref, Kind kind, Runnable done) {
        long expected = register.latest;
        long value = program.random.nextInt(1, 1_000_000_000);
        RegisterHistory.Call entry = register.history.begin(program.toString(), kind, expected, value);
        int writes = kind == Kind.GET ? 0 : 1;
        register.unanswered += writes;
        Ref hinted = kind == Kind.GET ? hintedStart(program, register, ref) : null;
        Function<Scope, CompletableFuture<Long>> start = scope -> hinted == null
                ? send(scope.async(), ref, kind, expected, value)
                : readHinted(scope.async(), hinted, ref);
        program.start(new WorkloadCall<>("register " + kind, start, ref, hinted)
                .whenDone(old -> {
                    entry.answered(kind == Kind.SET ? 0 : old);
                    register.unanswered -= writes;
                    register.latest = kind == Kind.SET || kind == Kind.SWAP ? value : old;
                    done.run();
                })
                .whenRefused(_ -> {
                    entry.refused();
                    register.unanswered -= writes;
                }));
    }

    /**
     * I2: some reads wrongly say that all they touch is immutable. Such a one starts at the register, or at an immutable
     * object beside it that points to it. Returns that start, or null for a plain read.
     */
    private @Nullable Ref hintedStart(SimulatedProgram program, Register register, Ref ref) {
        return switch (program.random.nextInt(4)) {
            case 0 -> ref;
            case 1 -> pointer(program, register, ref);
            default -> null;
        };
    }

    private @Nullable Ref pointer(SimulatedProgram program, Register register, Ref ref) {
        return fixtures.find(
                program,
                "pointer to " + register.root,
                scope -> scope.async()
                        .allocate(Place.near(ref), Draft.of().refs(ref).immutable()));
    }

    private static CompletableFuture<Long> readHinted(AsyncScope heap, Ref start, Ref ref) {
        if (start == ref) return heap.read(ref, ReadPath.NONE.immutable()).thenApply(view -> view.getLong(0));
        return heap.read(start, ReadPath.edge(0).immutable())
                .thenApply(view -> Objects.requireNonNull(view.follow(0)).getLong(0));
    }

    private static CompletableFuture<Long> send(AsyncScope heap, Ref ref, Kind kind, long expected, long value) {
        return switch (kind) {
            case GET -> heap.getLong(ref, 0);
            case SET -> heap.setLong(ref, 0, value).thenApply(_ -> 0L);
            case SWAP -> heap.swapLong(ref, 0, value);
            case COMPARE_AND_SET -> heap.compareAndExchangeLong(ref, 0, expected, value);
            case ADD -> heap.getAndAdd(ref, 0, value);
        };
    }

    /** Takes a step towards a last read of each, which shows any write that was lost. True if all are done. */
    boolean audit(SimulatedProgram auditor) {
        for (Register register : all) {
            if (register.audited || register.history.size() == 0) continue;
            Ref ref = find(auditor, register);
            if (ref != null) call(auditor, register, ref, Kind.GET, () -> register.audited = true);
            return false;
        }
        return true;
    }

    void check() {
        for (Register register : all) {
            if (!register.history.isLinearizable())
                world.fail(
                        register.history.verdict("a register is not linearizable"),
                        register.root + register.history.whereItFails());
        }
    }
}
