package io.driftwood.cycle;

import io.driftwood.collector.Answer;
import io.driftwood.collector.CollectorSettings;
import io.driftwood.collector.Command;
import io.driftwood.platform.Loop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the shards last said of themselves, and who has been silent. */
final class Census {
    private static final int SHARDS_PER_PATIENCE = 200;

    private final Registry registry;
    private final Relay relay;
    private final Loop loop;
    private final CollectorSettings settings;
    private final Map<Integer, Answer> latest = new TreeMap<>();

    /** For each shard that owes an answer, when it was first asked. */
    private final Map<Integer, Long> unansweredSinceNs = new TreeMap<>();

    private @Nullable Round round;
    private long askedAtNs;
    private long lastTickNs;
    private long awakeSinceNs;

    Census(Registry registry, Relay relay, Loop loop, CollectorSettings settings) {
        this.registry = registry;
        this.relay = relay;
        this.loop = loop;
        this.settings = settings;
        this.lastTickNs = loop.nanoTime();
        this.awakeSinceNs = lastTickNs;
    }

    /** Starts a round, and counts silence from it. */
    Round ask(Command command, int[] shards, IntToLongFunction verdictTerms, Consumer<Map<Integer, Answer>> done) {
        Round started = new Round(relay, command, this::asked, this::heard, done);
        started.start(shards, verdictTerms, loop.nanoTime());
        return started;
    }

    private void asked(int shard) {
        unansweredSinceNs.putIfAbsent(shard, loop.nanoTime());
    }

    private void heard(Answer answer) {
        latest.put(answer.shard(), answer);
        unansweredSinceNs.remove(answer.shard());
    }

    /** Polls these shards if the last poll is older than the period. */
    void tick(int[] shards, long periodNs) {
        long nowNs = loop.nanoTime();
        // A coordinator that was itself paused must not take everyone else for absent.
        if (nowNs - lastTickNs > settings.absentNs() / 2 + settings.resendNs()) awakeSinceNs = nowNs;
        lastTickNs = nowNs;
        if (round != null) round.repeatIfOlder(settings.resendNs(), nowNs);
        // Never so often that the silent ones are not asked again, at their other members.
        long leastAgeNs =
                round != null && round.waitingFor().length > 0 ? Math.max(periodNs, 2 * settings.resendNs()) : periodNs;
        if (shards.length > 0 && (round == null || nowNs - askedAtNs >= leastAgeNs)) {
            askedAtNs = nowNs;
            round = ask(new Command.Poll(), shards, _ -> 0, _ -> {});
        }
    }

    List<Answer> latest(int[] shards) {
        return IntStream.of(shards)
                .mapToObj(latest::get)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean isShardAbsent(int shard) {
        Long sinceNs = unansweredSinceNs.get(shard);
        return sinceNs != null && isTooLong(loop.nanoTime() - sinceNs);
    }

    boolean isProgramAbsent(int program) {
        return isTooLong(registry.silenceNs(program));
    }

    /** Among very many shards, one is always slow. Each absence abandons a cycle, so then none would ever end. */
    private boolean isTooLong(long silenceNs) {
        long patienceNs = settings.absentNs() * (1 + latest.size() / SHARDS_PER_PATIENCE);
        return Math.min(silenceNs, loop.nanoTime() - awakeSinceNs) > patienceNs;
    }
}
