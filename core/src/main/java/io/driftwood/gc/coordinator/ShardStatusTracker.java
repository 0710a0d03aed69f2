package io.driftwood.gc.coordinator;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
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
final class ShardStatusTracker {
    private static final int SHARDS_PER_PATIENCE = 200;

    private final DirectoryView directory;
    private final BroadcastTree tree;
    private final Loop loop;
    private final CollectorSettings settings;
    private final Map<Integer, ShardGcStatus> latest = new TreeMap<>();

    /** For each shard that owes an answer, when it was first asked. */
    private final Map<Integer, Long> unansweredSinceNs = new TreeMap<>();

    private @Nullable PollRound round;
    private long askedAtNs;
    private long lastTickNs;
    private long awakeSinceNs;

    ShardStatusTracker(DirectoryView directory, BroadcastTree tree, Loop loop, CollectorSettings settings) {
        this.directory = directory;
        this.tree = tree;
        this.loop = loop;
        this.settings = settings;
        this.lastTickNs = loop.nanoTime();
        this.awakeSinceNs = lastTickNs;
    }

    /** Starts a round, and counts silence from it. */
    PollRound ask(
            GcCommand command,
            int[] shards,
            IntToLongFunction verdictTerms,
            Consumer<Map<Integer, ShardGcStatus>> done) {
        PollRound started = new PollRound(tree, command, this::asked, this::heard, done);
        started.start(shards, verdictTerms, loop.nanoTime());
        return started;
    }

    private void asked(int shard) {
        unansweredSinceNs.putIfAbsent(shard, loop.nanoTime());
    }

    private void heard(ShardGcStatus answer) {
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
        long minAgeNs =
                round != null && round.waitingFor().length > 0 ? Math.max(periodNs, 2 * settings.resendNs()) : periodNs;
        if (shards.length > 0 && (round == null || nowNs - askedAtNs >= minAgeNs)) {
            askedAtNs = nowNs;
            round = ask(new GcCommand.Poll(), shards, _ -> 0, _ -> {});
        }
    }

    List<ShardGcStatus> latest(int[] shards) {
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
        return isTooLong(directory.silenceNs(program));
    }

    /** Among very many shards, one is always slow. Each absence abandons a cycle, so then none would ever end. */
    private boolean isTooLong(long silenceNs) {
        long patienceNs = settings.absentNs() * (1 + latest.size() / SHARDS_PER_PATIENCE);
        return Math.min(silenceNs, loop.nanoTime() - awakeSinceNs) > patienceNs;
    }
}
