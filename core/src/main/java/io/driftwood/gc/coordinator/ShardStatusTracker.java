package io.driftwood.gc.coordinator;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.platform.Loop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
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

    /** Q1. The same for what must be logged. No answer to a poll ends this silence, or a stuck log would fail every cycle. */
    private final Map<Integer, Long> unloggedSinceNs = new TreeMap<>();

    private @Nullable PollRound probe;
    private long probedAtNs;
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

    /** Whether so many are too many for one party to exchange packets with each. */
    boolean areMany(int[] shards) {
        return shards.length > settings.directShards();
    }

    /** Starts a round, and counts silence from it. */
    PollRound ask(GcCommand command, int[] shards, Consumer<Map<Integer, ShardGcStatus>> done) {
        return ask(command, shards, _ -> {}, done);
    }

    /** @param counted gets each shard's first answer, as it comes */
    PollRound ask(
            GcCommand command,
            int[] shards,
            Consumer<ShardGcStatus> counted,
            Consumer<Map<Integer, ShardGcStatus>> done) {
        long startedNs = loop.nanoTime();
        PollRound started = new PollRound(
                tree,
                command,
                shard -> asked(shard, command),
                answer -> heard(answer, command, startedNs),
                counted,
                done);
        started.start(shards, startedNs);
        return started;
    }

    private void asked(int shard, GcCommand command) {
        unansweredSinceNs.putIfAbsent(shard, loop.nanoTime());
        if (command.isLogged()) unloggedSinceNs.putIfAbsent(shard, loop.nanoTime());
    }

    private void heard(ShardGcStatus answer, GcCommand command, long askedNs) {
        latest.put(answer.shard(), answer);
        unansweredSinceNs.remove(answer.shard());
        // A log that is always too slow would otherwise come and go, and no outage boundary would last.
        if (command.isLogged() && !isOverdue(askedNs)) unloggedSinceNs.remove(answer.shard());
    }

    /** Now and then gives something to log to the suspects, and to each open shard that has long owed that, whoever asked it. */
    void probeLogs(int[] open, int[] suspects) {
        long nowNs = loop.nanoTime();
        if (probe != null) probe.repeatIfOlder(settings.resendNs(), nowNs);
        if (probe != null && nowNs - probedAtNs < Math.max(settings.absentNs() / 4, 2 * settings.resendNs())) return;
        int[] targets = IntStream.concat(
                        IntStream.of(suspects),
                        IntStream.of(open)
                                .filter(shard ->
                                        nowNs - unloggedSinceNs.getOrDefault(shard, nowNs) > settings.absentNs() / 2))
                .distinct()
                .toArray();
        probedAtNs = nowNs;
        probe = targets.length == 0 ? null : ask(new GcCommand.Open(ExpiredPrograms.NONE), targets, _ -> {});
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
            round = ask(new GcCommand.Poll(), shards, _ -> {});
        }
    }

    List<ShardGcStatus> latest(int[] shards) {
        return IntStream.of(shards)
                .mapToObj(latest::get)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean isShardAbsent(int shard) {
        return isOverdue(unansweredSinceNs.get(shard)) || isOverdue(unloggedSinceNs.get(shard));
    }

    /** Those of these shards that are absent, and for how long each has been silent. */
    Map<Integer, Long> absences(int[] shards) {
        long nowNs = loop.nanoTime();
        Map<Integer, Long> silences = new TreeMap<>();
        for (int shard : shards) {
            if (!isShardAbsent(shard)) continue;
            long unansweredNs = nowNs - unansweredSinceNs.getOrDefault(shard, nowNs);
            silences.put(shard, Math.max(unansweredNs, nowNs - unloggedSinceNs.getOrDefault(shard, nowNs)));
        }
        return silences;
    }

    private boolean isOverdue(@Nullable Long sinceNs) {
        return sinceNs != null && isTooLong(loop.nanoTime() - sinceNs);
    }

    /** Whether it has listened for so long that whoever has been silent throughout counts as such. */
    boolean knowsWhoIsSilent() {
        return isTooLong(loop.nanoTime() - awakeSinceNs - settings.resendNs());
    }

    boolean isProgramSilent(int program) {
        return isTooLong(directory.silenceNs(program));
    }

    /** Among very many shards, one is always slow. Each absence abandons a cycle, so then none would ever end. */
    private boolean isTooLong(long silenceNs) {
        long patienceNs = settings.absentNs() * (1 + latest.size() / SHARDS_PER_PATIENCE);
        return Math.min(silenceNs, loop.nanoTime() - awakeSinceNs) > patienceNs;
    }
}
