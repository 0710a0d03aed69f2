package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Has every shard's leader take a sample or make a scan, all at once. A shard that can't is named, with the reason, and the others still count. */
final class ShardSurvey {
    private static final Duration ANSWER_TIME = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(100);

    /** Longer than a failover takes. */
    private static final long PATIENCE_NS = 5_000_000_000L;

    private static final long STATUS_LIFE_NS = 500_000_000;

    /** Each new leader begins again. */
    private static final int MAX_LEADERS = 3;

    private final Operator operator;
    private final AdminCommand command;
    private final Duration span;
    private final String number = String.valueOf(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
    private final Semaphore openQuestions = new Semaphore(256);
    private volatile ClusterStatus status;
    private long statusAtNs = System.nanoTime();

    record Answer<T>(int shard, int node, T value) {}

    record Findings<T>(List<Answer<T>> answers, List<MissingShards> missing) {}

    private record Outcome(int shard, int node, byte @Nullable [] answer, String whyNone) {}

    /** @param span how long a leader is to take, or zero for as long as it needs */
    ShardSurvey(Operator operator, AdminCommand command, Duration span) {
        this.operator = operator;
        this.command = command;
        this.span = span;
        this.status = operator.status();
    }

    /** @param only the shards to ask, or none for all that are open */
    <T> Findings<T> run(List<Integer> only, Function<Reader, T> read) throws InterruptedException {
        List<Integer> open = status.shards().stream()
                .filter(ClusterStatus.Group::open)
                .map(ClusterStatus.Group::id)
                .toList();
        if (open.isEmpty()) throw new CommandException("the cluster has no open shard. See `driftwood status`");
        for (int shard : only) if (!open.contains(shard)) throw new CommandException("there is no shard " + shard);
        List<Callable<Outcome>> questions = open.stream()
                .filter(shard -> only.isEmpty() || only.contains(shard))
                .<Callable<Outcome>>map(shard -> () -> follow(shard))
                .toList();

        List<Answer<T>> answers = new ArrayList<>();
        Map<String, List<Integer>> missing = new TreeMap<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Outcome> each : threads.invokeAll(questions)) {
                Outcome outcome = each.get();
                if (outcome.answer != null)
                    answers.add(new Answer<>(outcome.shard, outcome.node, read.apply(Reader.of(outcome.answer))));
                else
                    missing.computeIfAbsent(outcome.whyNone, _ -> new ArrayList<>())
                            .add(outcome.shard);
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
        return new Findings<>(
                answers,
                missing.entrySet().stream()
                        .map(each -> new MissingShards(each.getValue(), each.getKey()))
                        .toList());
    }

    private Outcome follow(int shard) throws InterruptedException {
        Set<String> terms = new HashSet<>();
        for (long heardNs = System.nanoTime(); ; Thread.sleep(POLL)) {
            ClusterStatus known = status;
            ClusterStatus.Node leader = Leaders.of(known, shard);
            String why = "no leader is known. See `driftwood status`";
            try {
                if (leader != null) {
                    byte[] answer = ask(leader, shard);
                    if (answer.length > 0) return new Outcome(shard, leader.id(), answer, "");
                    if (terms.add(leader.id() + " " + leader.incarnation())) {
                        if (terms.size() > MAX_LEADERS) return new Outcome(shard, 0, null, "the leader keeps changing");
                        Thread.sleep(span);
                    }
                    heardNs = System.nanoTime();
                    continue;
                }
            } catch (BadArgumentException refusal) {
                why = reasonFor(refusal, leader);
                if (!String.valueOf(refusal.getMessage()).contains(AdminCommand.NOT_THE_LEADER))
                    return new Outcome(shard, 0, null, why);
            } catch (TimeoutException | DriftwoodException silence) {
                why = nameOf(leader) + " was last known to lead, and does not answer. See `driftwood status`";
            }
            if (System.nanoTime() - heardNs > PATIENCE_NS) return new Outcome(shard, 0, null, why);
            refreshStatus();
        }
    }

    private static String reasonFor(BadArgumentException refusal, ClusterStatus.@Nullable Node leader) {
        String words = String.valueOf(refusal.getMessage());
        if (words.contains(AdminCommand.NOT_THE_LEADER)) return "no leader is known. See `driftwood status`";
        if (leader == null || !words.contains(AdminCommand.UNKNOWN))
            return nameOf(leader) + " says: " + words.replaceFirst("\\.$", "");
        return nameOf(leader) + " runs an earlier release, " + leader.build().version()
                + ", which lacks this command. See docs/operating/upgrading.md";
    }

    private static String nameOf(ClusterStatus.@Nullable Node node) {
        return node == null ? "a node" : "node " + node.id() + " (" + node.address() + ")";
    }

    private byte[] ask(ClusterStatus.Node leader, int shard) throws InterruptedException, TimeoutException {
        openQuestions.acquire();
        try {
            return operator.askNodeAsync(leader.address(), command, "" + shard, number, "" + span.toMillis())
                    .get(ANSWER_TIME.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } finally {
            openQuestions.release();
        }
    }

    private synchronized void refreshStatus() {
        if (System.nanoTime() - statusAtNs < STATUS_LIFE_NS) return;
        try {
            status = operator.status();
        } catch (DriftwoodException outOfReach) {
            // The leaders that it knew may still answer.
        }
        statusAtNs = System.nanoTime();
    }

    ClusterStatus status() {
        return status;
    }
}
