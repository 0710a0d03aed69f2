package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.FreedException;
import io.driftwood.client.LeaseEndedException;
import io.driftwood.client.NoTicketException;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.simulator.world.BlockingCallers;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A process with the production client in it, and the books of what it holds. Expired, it goes on until it is told. */
public final class SimulatedProgram {
    final SeededRandom random;

    /** What it plays the shell game with. Each has a scope of its own, so that it can be dropped alone. */
    private final List<Handle> hand = new ArrayList<>();

    /** Registers and channels, by the name of their root. */
    private final Map<String, Handle> fixtures = new TreeMap<>();

    private final List<WorkloadCall<?>> calls = new ArrayList<>();
    private final WorkloadContext context;
    private final World world;
    private final SimulatedHost host;
    private final SimulatedProcess process;
    private final BlockingCallers callers;
    private final boolean patient;
    private @Nullable Driftwood heap;
    private boolean ended;
    private Runnable onOutcome = () -> {};

    private record Handle(Scope scope, Ref ref) {}

    SimulatedProgram(
            WorkloadContext context,
            SimulatedHost host,
            SeededRandom random,
            Options options,
            boolean patient,
            Consumer<SimulatedProgram> connected) {
        this.context = context;
        this.world = context.world;
        this.host = host;
        this.random = random;
        this.patient = patient;
        this.process = host.start(random);
        this.callers = new BlockingCallers(world, process);
        var embedded = Driftwood.embed(options, process, process, process::wake, callers::block);
        process.begin(embedded.actor(), () -> {});
        when(
                embedded.connected(),
                client -> {
                    heap = client;
                    world.log(this + " has joined as program " + client.programId());
                    connected.accept(this);
                },
                _ -> die(false));
    }

    /** A future would swallow what its callbacks throw. */
    <T extends @Nullable Object> void when(CompletableFuture<T> future, Consumer<T> done, Consumer<Throwable> failed) {
        var _ = future.whenComplete((value, thrown) -> {
            try {
                if (thrown == null) done.accept(value);
                else
                    failed.accept(
                            thrown instanceof CompletionException && thrown.getCause() != null
                                    ? thrown.getCause()
                                    : thrown);
            } catch (RuntimeException | Error crash) {
                world.crashed(crash);
            }
        });
    }

    <T extends @Nullable Object> void start(WorkloadCall<T> call) {
        if (ended) return;
        if (world.logging()) world.log(this + " calls " + call);
        Scope scope = heap().scope();
        call.startNs = world.nowNs();
        calls.add(call);
        await(call, scope, call.start.apply(scope));
    }

    /** An array's own text is its address, which differs from run to run. */
    private static String told(@Nullable Object value) {
        if (value == null) return "";
        return ": " + (value instanceof byte[] bytes ? bytes.length + " bytes" : value);
    }

    private <T extends @Nullable Object> void await(WorkloadCall<T> call, Scope scope, CompletableFuture<T> future) {
        when(
                future,
                value -> {
                    if (ended) return;
                    if (world.logging()) world.log(this + " has done " + call + told(value));
                    world.count("done: " + call.what);
                    if (hasExpired()) world.count("done: by a program that had expired");
                    if (call.overdue) world.count("calls: done after being unknown");
                    if (call.isDoomed || writesToImmutable(call))
                        world.fail("an unsound call was accepted", this + " called " + call);
                    call.done.accept(value);
                    finish(call, scope);
                },
                thrown -> {
                    if (ended) return;
                    if (world.logging()) world.log(this + " failed to " + call + ": " + thrown);
                    world.count("failed: " + thrown.getClass().getSimpleName());
                    if (thrown instanceof OutcomeUnknownException unknown) {
                        call.overdue = true;
                        await(call, scope, unknown.outcome().thenApply(value -> (T) value));
                    } else {
                        failed(call, thrown);
                        finish(call, scope);
                    }
                });
    }

    private void failed(WorkloadCall<?> call, Throwable thrown) {
        String detail = this + " called " + call + ": " + thrown.getMessage();
        switch (thrown) {
            case FreedException _ -> world.fail("a held reference was reported freed", detail);
            case WrongTypeException wrong when call.isDoomed -> call.refused.accept(wrong);
            case BadArgumentException bad
            when writesToImmutable(call) || (hasExpired() && writesToFreed(call)) -> call.refused.accept(bad);
            case BadArgumentException _, ClosedException _ -> world.fail("a sound call was rejected", detail);
            case RefusedException _, ConflictException _, NoTicketException _, LeaseEndedException _ ->
                call.refused.accept((DriftwoodException) thrown);
            case ExpiredException expiry -> {
                if (!hasExpired()) world.fail("a live program was told that it had expired", detail);
                if (!expiry.mayHaveTakenEffect()) call.refused.accept(expiry);
                world.after(random.below(20 * MS), () -> die(false));
            }
            default -> world.crashed(thrown);
        }
    }

    private boolean writesToImmutable(WorkloadCall<?> call) {
        return call.written.stream().anyMatch(context.shadows::isImmutable);
    }

    /** What an expired program wrote to may be gone by now, and then nobody can tell whether it was immutable. */
    private boolean writesToFreed(WorkloadCall<?> call) {
        return !call.written.stream().allMatch(context.shadows::contains);
    }

    /** Often no time at all, so that some bodies are quick. */
    CompletableFuture<Boolean> dawdle(long mostNs) {
        CompletableFuture<Boolean> rested = new CompletableFuture<>();
        if (random.chance(50)) rested.complete(true);
        else process.schedule(random.below(mostNs), () -> rested.complete(true));
        return rested;
    }

    /** An attempt has failed. A request of its first round may be unresolved still, and hold what it names (T1). */
    void abandoned(WorkloadCall<?> transaction) {
        if (context.keepsAbandoned) context.abandoned.add(transaction);
    }

    /** The transactions of the shell game that have no outcome yet. */
    List<WorkloadCall<?>> transactions() {
        return ended
                ? List.of()
                : calls.stream().filter(call -> call.attempts > 0).toList();
    }

    private void finish(WorkloadCall<?> call, Scope scope) {
        context.callTook(world.nowNs() - call.startNs);
        calls.remove(call);
        world.callEnded();
        scope.close();
        onOutcome.run();
    }

    void onOutcome(Runnable task) {
        onOutcome = task;
    }

    /** The reads of paths that have no outcome yet, each with its first object. */
    public Map<Object, Long> pathReads() {
        Map<Object, Long> reads = new LinkedHashMap<>();
        for (WorkloadCall<?> call : calls)
            if (call.what.equals(WorkloadCall.PATH_READ) && !ended)
                reads.put(call, call.arguments.getFirst().id());
        return reads;
    }

    /** How many calls have no outcome yet. */
    int calls() {
        return calls.size();
    }

    /** Checks a reference that has come in a reply: the oracle could not see it on its way. */
    void received(Ref ref) {
        if (hasExpired()) return;
        if (!context.shadows.contains(ref.id())) world.fail("a reply brought a freed object", this + " got " + ref);
        context.receiving.accept(ref.id());
    }

    /** The same for one that a call holds until it has ended. */
    void read(WorkloadCall<?> call, @Nullable Ref ref) {
        if (ref == null) return;
        received(ref);
        call.read.add(ref.id());
    }

    private Handle hold(Ref ref) {
        received(ref);
        Scope own = heap().scope();
        return new Handle(own, own.keep(ref));
    }

    /** Takes a reference into the hand, which drops another if it is full. */
    void keep(@Nullable Ref ref) {
        if (ref == null) return;
        if (hand.size() >= context.mix.handLimit()) drop(any());
        hand.add(hold(ref));
    }

    void drop(@Nullable Ref ref) {
        for (Handle handle : hand) {
            if (handle.ref != ref) continue;
            if (world.logging()) world.log(this + " drops " + ref);
            hand.remove(handle);
            handle.scope.close();
            return;
        }
    }

    /** One from the hand, or null if it is empty. */
    @Nullable
    Ref any() {
        return hand.isEmpty() ? null : random.pick(hand).ref;
    }

    @Nullable
    Ref fixture(String root) {
        Handle handle = fixtures.get(root);
        return handle == null ? null : handle.ref;
    }

    void keepFixture(String root, Ref ref) {
        fixtures.computeIfAbsent(root, _ -> hold(ref));
    }

    void dropFixture(String root) {
        Objects.requireNonNull(fixtures.remove(root)).scope.close();
    }

    /** Some shard that this program has heard of, or anywhere. */
    public Place somewhere() {
        return placeOn(someShard());
    }

    private int someShard() {
        List<Integer> shards = random.pick(heap().nodes()).shards();
        return shards.isEmpty() ? 0 : random.pick(shards);
    }

    private static Place placeOn(int shard) {
        return shard == 0 ? Place.anywhere() : Place.onShard(shard);
    }

    /** Moves an object {@link #somewhere}, and checks what the call says of that. */
    public CompletableFuture<Void> migrate(Scope scope, Ref object) {
        int shard = someShard();
        CompletableFuture<Void> move = scope.async().migrate(object, placeOn(shard));
        if (shard != 0) context.moves.follow(object.id(), shard, move, () -> ended || hasExpired());
        return move;
    }

    void forEachHeld(ObjLongConsumer<Object> holder) {
        if (ended || heap == null || hasExpired()) return;
        for (Handle handle : hand) holder.accept(this, handle.ref.id());
        for (Handle handle : fixtures.values()) holder.accept(this, handle.ref.id());
        for (WorkloadCall<?> call : calls) for (Ref ref : call.arguments) holder.accept(call, ref.id());
    }

    /** Ends the process with no word to the cluster. */
    public void die(boolean silently) {
        if (!ended) world.log(this + " ends");
        ended = true;
        process.kill(silently);
    }

    /** Leaves the cluster in good order, whatever calls are outstanding. */
    public void close() {
        process.run(() -> {
            if (ended || heap == null) return;
            world.log(this + " closes");
            ended = true;
            when(heap.closeAsync(), _ -> world.after(0, () -> die(false)), _ -> die(false));
        });
    }

    /** Its threads, of which it has none unless a workload starts some. */
    public BlockingCallers callers() {
        return callers;
    }

    public Driftwood heap() {
        return Objects.requireNonNull(heap);
    }

    /** 0 until it has joined. */
    public int id() {
        return heap == null ? 0 : heap.programId();
    }

    /** Whether its map has all these nodes. */
    public boolean knows(ClusterMap map) {
        return heap != null
                && map.nodes().stream()
                        .allMatch(node -> heap().nodes().stream().anyMatch(known -> known.id() == node.id()));
    }

    /** By the directory's account, which the program may not have heard. */
    public boolean hasExpired() {
        return heap != null && context.cluster.hasExpired(id());
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Whether its lease is too long to run out in a run. */
    public boolean isPatient() {
        return patient;
    }

    public SimulatedHost host() {
        return host;
    }

    public SimulatedProcess process() {
        return process;
    }

    String describe() {
        return this + " is program " + id() + (hasExpired() ? ", expired," : "") + " and waits for " + calls;
    }

    @Override
    public String toString() {
        return host.toString();
    }
}
