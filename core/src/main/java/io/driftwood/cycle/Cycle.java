package io.driftwood.cycle;

import io.driftwood.collector.Answer;
import io.driftwood.collector.Command;
import io.driftwood.collector.Fence;
import io.driftwood.collector.Phase;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Horizon;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RootsMessage;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One cycle, from ARM to SWEEP (G1 to G7). It waits for ever for whoever it needs; only its owner gives up. */
final class Cycle {
    private static final long LEAST_POLL_GAP_NS = 2_000_000;

    enum Stage {
        ARM,
        ROOTS,
        TRACE,
        MARK,
        SWEEP
    }

    interface Owner {
        void armed(Map<Integer, Answer> answers);

        void completed(Collection<Answer> answers, long rootsNs);

        void failed(String why);
    }

    final long number;
    final Horizon horizon;
    final int[] shards;
    private final int[] openAtStart;
    private final Registry registry;
    private final Census census;
    private final Loop loop;
    private final long resendNs;
    private final Owner owner;

    Stage stage = Stage.ARM;
    long stageSinceNs;
    private long rootsNs;
    private boolean isOver;
    private @Nullable Round round;

    /** The programs that have been asked for their roots and have not answered; null until the list has been read. */
    private @Nullable TreeSet<Integer> unreported;

    private long programsAskedAtNs;
    private Map<Integer, Answer> lastPoll = Map.of();
    private final Map<Integer, Answer> swept = new TreeMap<>();

    Cycle(long number, Horizon horizon, Registry registry, Census census, Loop loop, long resendNs, Owner owner) {
        this.number = number;
        this.horizon = horizon;
        this.openAtStart = registry.openShards();
        this.shards = IntStream.of(openAtStart)
                .filter(shard -> !horizon.lacksShard(shard))
                .toArray();
        this.registry = registry;
        this.census = census;
        this.loop = loop;
        this.resendNs = resendNs;
        this.owner = owner;
    }

    boolean opensHorizon() {
        return horizon.id() == number;
    }

    void start() {
        enter(Stage.ARM);
        ask(new Command.Arm(number, horizon, shards), shards, this::armed);
    }

    private void armed(Map<Integer, Answer> answers) {
        for (Answer answer : answers.values()) if (!keepsHorizon(answer.horizon(), "shard " + answer.shard())) return;
        owner.armed(answers);
        enter(Stage.ROOTS);
        // G2: only now. A program that joins later can hold only what it reads from shards whose barrier is on.
        confirm(() -> {
            unreported = IntStream.of(registry.programs().live())
                    .filter(program -> !horizon.lacksProgram(program))
                    .boxed()
                    .collect(Collectors.toCollection(TreeSet::new));
            askPrograms(unreported);
            traceIfAllReported();
        });
    }

    private void askPrograms(Set<Integer> programs) {
        programsAskedAtNs = loop.nanoTime();
        Writer question = new RootsMessage(number, horizon, shards).frame(new Writer(), Refs.DIRECTORY);
        for (int program : programs) registry.sendToProgram(program, question);
    }

    void reported(int program, long cycle, long keptHorizon) {
        if (isOver || cycle != number || unreported == null || !unreported.remove(program)) return;
        if (keepsHorizon(keptHorizon, "program " + program)) traceIfAllReported();
    }

    /** Q4: whoever has had contact with an absent party may have shown it a new object. */
    private boolean keepsHorizon(long kept, String who) {
        if (horizon.isNone() || kept == horizon.id()) return true;
        fail(who + " has had contact with an absent party");
        return false;
    }

    /** G3: nothing is scanned until every program that will not be fenced has had its roots marked. */
    private void traceIfAllReported() {
        if (isOver || stage != Stage.ROOTS || unreported == null) return;
        Fence fence = registry.programs();
        unreported.removeIf(fence::excludes);
        if (!unreported.isEmpty()) return;
        // Q4. Those that the opening cycle fences can never see a new object, so only later departures matter.
        if (opensHorizon()) registry.forgetDepartures();
        if (!horizon.isNone() && !registry.departuresKeptHorizon()) {
            fail("a program has gone that may have had contact with an absent party");
            return;
        }
        rootsNs = loop.nanoTime() - stageSinceNs;
        enter(Stage.TRACE);
        ask(new Command.Trace(number, fence), shards, _ -> traced());
    }

    private void traced() {
        if (opensHorizon()) {
            sweep();
            return;
        }
        enter(Stage.MARK);
        poll();
    }

    private void poll() {
        ask(new Command.Poll(), shards, this::polled);
    }

    /**
     * G5. One quiet round is not enough: a shard that has answered can be woken by a mark from one that answers later,
     * once that mark is acknowledged. If no shard worked between two quiet answers, there was an instant between the
     * rounds when all were quiet at once. Work is counted by each leader for itself, hence the terms.
     */
    private void polled(Map<Integer, Answer> answers) {
        boolean allQuiet = answers.values().stream().allMatch(Answer::quiet);
        boolean unchanged =
                answers.values().stream().allMatch(answer -> isUnchanged(lastPoll.get(answer.shard()), answer));
        lastPoll = answers;
        if (allQuiet && unchanged) sweep();
        else if (allQuiet) poll();
        else afterGap(this::poll);
    }

    private static boolean isUnchanged(@Nullable Answer before, Answer now) {
        return before != null && before.quiet() && before.term() == now.term() && before.work() == now.work();
    }

    private void sweep() {
        // G6: a later coordinator may have opened a shard that this cycle never armed.
        confirm(() -> {
            if (!Arrays.equals(openAtStart, registry.openShards())) {
                fail("the set of shards has changed");
                return;
            }
            enter(Stage.SWEEP);
            askToSweep();
        });
    }

    private void askToSweep() {
        int[] unswept =
                IntStream.of(shards).filter(shard -> !swept.containsKey(shard)).toArray();
        ask(new Command.Sweep(number), unswept, answers -> {
            for (Answer answer : answers.values()) if (answer.phase().isOver()) swept.put(answer.shard(), answer);
            if (swept.size() < shards.length) {
                afterGap(this::askToSweep);
            } else if (swept.values().stream().anyMatch(answer -> answer.phase() == Phase.GAVE_UP)) {
                fail("a shard changed its leader before it had swept");
            } else {
                abandon();
                owner.completed(swept.values(), rootsNs);
            }
        });
    }

    private void ask(Command command, int[] targets, Consumer<Map<Integer, Answer>> done) {
        round = census.ask(command, targets, this::verdictTerm, answers -> {
            for (Answer answer : answers.values()) {
                // G7. During the sweep the others go on, since their marks are as good as before.
                if (answer.cycle() != number || answer.phase() == Phase.GAVE_UP && stage != Stage.SWEEP) {
                    fail("shard " + answer.shard() + " has left the cycle");
                    return;
                }
            }
            done.accept(answers);
        });
    }

    private long verdictTerm(int shard) {
        Answer answer = lastPoll.get(shard);
        return answer == null ? 0 : answer.term();
    }

    /** Asks less often as a stage drags on: that wastes a twentieth of its time at most. */
    private void afterGap(Runnable task) {
        long gapNs = Math.max(LEAST_POLL_GAP_NS, Math.min(resendNs, (loop.nanoTime() - stageSinceNs) / 20));
        loop.schedule(gapNs, () -> {
            if (!isOver) task.run();
        });
    }

    private void confirm(Runnable task) {
        registry.confirm(() -> {
            if (!isOver) task.run();
        });
    }

    private void enter(Stage next) {
        stage = next;
        stageSinceNs = loop.nanoTime();
    }

    void tick() {
        long nowNs = loop.nanoTime();
        if (round != null) round.repeatIfOlder(resendNs, nowNs);
        if (unreported != null && nowNs - programsAskedAtNs >= resendNs) askPrograms(unreported);
        traceIfAllReported();
    }

    int[] waitingForShards() {
        int[] silent = round == null ? new int[0] : round.waitingFor();
        if (stage == Stage.SWEEP)
            return IntStream.of(shards)
                    .filter(shard -> !swept.containsKey(shard))
                    .toArray();
        if (silent.length > 0 || stage != Stage.MARK) return silent;
        return lastPoll.values().stream()
                .filter(answer -> !answer.quiet())
                .mapToInt(Answer::shard)
                .toArray();
    }

    int[] waitingForPrograms() {
        return unreported == null
                ? new int[0]
                : unreported.stream().mapToInt(Integer::intValue).toArray();
    }

    private void fail(String why) {
        abandon();
        owner.failed(why);
    }

    /** G7: always safe, and nobody need be told. The next ARM clears what is left. */
    void abandon() {
        isOver = true;
        if (round != null) round.cancel();
    }
}
