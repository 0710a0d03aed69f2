package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * X17 and X18: crowds of one program's transactions push onto one stack, so that each follows the commit before it, and lose to other
 * programs, to faults and to migrations. A link has its depth, and a stamp that no other attempt uses. So whoever is given an answer must
 * have seen the very link that was committed at that depth, and no shallower one than had been confirmed when it began.
 */
final class StackWorkload {
    private static final int MAX_CALLS = 16;

    /** Links point down only so far, so that the heap stays small. */
    private static final int LINKS_KEPT = 3;

    /** The depth of an empty stack. The books know a link by its depth, which no other object's first long may equal. */
    private static final long BOTTOM = (long) LINKS_KEPT << 56;

    private static final int TOP = 0;
    private static final int DEPTH = 0;
    private static final int STAMP = 1;

    private final World world;
    private final RootedFixtures fixtures;
    private final SeededRandom random;
    private final long longestGapNs;
    private final int oddPercent;

    /** By depth. */
    private final Map<Long, Long> stamps = new HashMap<>();

    private final Set<Long> neverCommitted = new HashSet<>();
    private long lastStamp;
    private long confirmedDepth = BOTTOM;

    private static final class Objection extends RuntimeException {}

    StackWorkload(World world, RootedFixtures fixtures, SeededRandom random) {
        this.world = world;
        this.fixtures = fixtures;
        this.random = random;
        longestGapNs = random.oneOf(100, 400) * MS;
        oddPercent = random.oneOf(0, 5, 20);
    }

    long nextGapNs() {
        return random.below(longestGapNs);
    }

    void playInOneOf(List<SimulatedProgram> programs) {
        for (SimulatedProgram program : programs)
            if (program.id() != 0 && random.chance(60)) program.process().run(() -> play(program));
    }

    private void play(SimulatedProgram program) {
        if (program.hasEnded() || program.calls() >= MAX_CALLS) return;
        Ref head = fixtures.find(program, "stack", scope -> scope.async().allocate(Draft.of(0, 1, 0, 0)));
        if (head == null) return;
        if (random.chance(oddPercent))
            program.start(new WorkloadCall<>("migrate a stack", scope -> program.migrate(scope, head), head));
        for (int left = random.oneOf(4, 8, 12); left > 0; left--) new Push(program, head).start();
    }

    private void committed(long depth, long stamp) {
        if (stamps.computeIfAbsent(depth, _ -> stamp) != stamp || neverCommitted.contains(stamp))
            world.fail("a transaction saw a link that was never committed", "stamp " + stamp + " at depth " + depth);
    }

    private final class Push {
        private final SimulatedProgram program;
        private final Ref head;
        private final long leastDepth = confirmedDepth;
        private final WorkloadCall<Boolean> call;

        // Of the latest attempt.
        private long depthSeen;
        private long stampSeen;
        private long stamp;
        private boolean hasPlacedLink;

        Push(SimulatedProgram program, Ref head) {
            this.program = program;
            this.head = head;
            call = new WorkloadCall<>("push a link", this::transact, head);
        }

        void start() {
            program.start(call.whenDone(this::answered).whenRefused(_ -> forgetAttempt()));
        }

        private CompletableFuture<Boolean> transact(Scope scope) {
            return scope.async()
                    .transact(this::attempt)
                    .exceptionallyCompose(thrown -> thrown instanceof Objection
                            ? completedFuture(false)
                            : CompletableFuture.failedFuture(thrown));
        }

        /** Until the call ends, it may hold its own link, the top, and what the attempt that it follows had come to (X17). */
        private void noteHeld() {
            for (long depth = depthSeen - LINKS_KEPT; depth <= depthSeen + 1; depth++) call.stamps.add(depth);
        }

        private void forgetAttempt() {
            if (stamp != 0 && stamps.containsValue(stamp))
                world.fail("a transaction saw a link that was never committed", "stamp " + stamp);
            if (stamp != 0) neverCommitted.add(stamp);
            stamp = 0;
            if (hasPlacedLink) program.abandoned(call);
            hasPlacedLink = false;
        }

        private void answered(boolean hasPushed) {
            if (depthSeen < leastDepth) world.fail("a transaction saw a stack as it had been", "depth " + depthSeen);
            if (depthSeen > BOTTOM) committed(depthSeen, stampSeen);
            if (hasPushed) committed(depthSeen + 1, stamp);
            confirmedDepth = Math.max(confirmedDepth, depthSeen + (hasPushed ? 1 : 0));
        }

        private CompletableFuture<Boolean> attempt(Transaction tx) {
            forgetAttempt();
            call.attempts++;
            CompletableFuture<@Nullable View> read = readTop(tx);
            if (read.isDone() && !read.isCompletedExceptionally()) world.count("transactions: foresaw a read");
            return read.thenCompose(top -> {
                depthSeen = top == null ? BOTTOM : top.getLong(DEPTH);
                stampSeen = top == null ? 0 : top.getLong(STAMP);
                noteHeld();
                return top == null || !random.chance(oddPercent)
                        ? completedFuture(push(tx, top))
                        : doOtherwise(tx, top);
            });
        }

        private CompletableFuture<@Nullable View> readTop(Transaction tx) {
            if (random.chance(oddPercent)) return tx.followAsync(head, TOP, ReadPath.NONE);
            return tx.readAsync(head, ReadPath.along(TOP)).<@Nullable View>thenApply(view -> view.follow(TOP));
        }

        private CompletableFuture<Boolean> doOtherwise(Transaction tx, View top) {
            return switch (random.nextInt(4)) {
                case 0 -> throw new Objection();
                case 1 -> completedFuture(false);
                case 2 ->
                    peekAt(tx, top).thenApply(peeked -> {
                        if (peeked != top.getLong(STAMP)) world.fail("a link has changed", top.toString());
                        return push(tx, top);
                    });
                // Enough for the next attempt to read ahead.
                default ->
                    CompletableFuture.allOf(random.ints(8)
                                    .mapToObj(_ -> tx.readAsync(head, ReadPath.along(TOP, 0)))
                                    .toArray(CompletableFuture[]::new))
                            .thenApply(_ -> push(tx, top));
            };
        }

        /** One that is refused has been sent, and no fault excuses that at a blank. */
        private CompletableFuture<Long> peekAt(Transaction tx, View link) {
            return tx.peek().async().getLong(link.ref(), STAMP).whenComplete((_, failure) -> {
                if (failure instanceof RefusedException && neverCommitted.contains(link.getLong(STAMP)))
                    world.fail("a peek waited for a link that was never committed", link.toString());
            });
        }

        private boolean push(Transaction tx, @Nullable View top) {
            stamp = ++lastStamp;
            Draft link = Draft.of(0, 1, 0, 0).longs(depthSeen + 1, stamp);
            if (top != null && depthSeen % LINKS_KEPT != 0) link.setRef(0, top.ref());
            if (!random.chance(oddPercent)) link = link.immutable();
            hasPlacedLink = random.chance(oddPercent);
            tx.setRef(head, TOP, hasPlacedLink ? tx.create(program.somewhere(), link) : tx.create(link));
            return true;
        }
    }
}
