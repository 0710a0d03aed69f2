package io.driftwood.gc.coordinator;

import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** One command to a set of shards, repeated to the silent ones until each has answered once. */
final class PollRound {
    private static final int SHARDS_AT_ONCE = 64;
    private static final int MAX_PATIENCE = 4;

    private final BroadcastTree tree;
    private final GcCommand command;
    private final Map<Integer, CycleMessage.Target> waiting = new TreeMap<>();
    private final IntConsumer asked;
    private final Consumer<ShardGcStatus> heard;
    private final Consumer<ShardGcStatus> counted;
    private final Consumer<Map<Integer, ShardGcStatus>> done;
    private final Map<Integer, ShardGcStatus> answers = new TreeMap<>();
    private long askedAtNs;
    private boolean isCancelled;

    /**
     * @param asked gets each shard whenever it is asked
     * @param heard gets every answer as it comes
     * @param counted gets the first answer of each shard as it comes
     * @param done gets those again, once all have come
     */
    PollRound(
            BroadcastTree tree,
            GcCommand command,
            IntConsumer asked,
            Consumer<ShardGcStatus> heard,
            Consumer<ShardGcStatus> counted,
            Consumer<Map<Integer, ShardGcStatus>> done) {
        this.tree = tree;
        this.command = command;
        this.asked = asked;
        this.heard = heard;
        this.counted = counted;
        this.done = done;
    }

    void start(int[] shards, long nowNs) {
        for (int shard : shards)
            waiting.put(shard, new CycleMessage.Target(shard, tree.routes().leader(shard)));
        askedAtNs = nowNs;
        waiting.keySet().forEach(asked::accept);
        tree.ask(command, List.copyOf(waiting.values()), this::accept);
    }

    void repeatIfOlder(long ageNs, long nowNs) {
        // When many are silent, it is likelier that the network is slow, and asking them all again would not help it.
        long patienceNs = ageNs * Math.min(MAX_PATIENCE, 1 + waiting.size() / SHARDS_AT_ONCE);
        if (waiting.isEmpty() || isCancelled || nowNs - askedAtNs < patienceNs) return;
        askedAtNs = nowNs;
        // Q1: a late answer to another round may have ended its silence, which must be counted afresh.
        waiting.keySet().forEach(asked::accept);
        tree.askAgain(command, List.copyOf(waiting.values()), this::accept);
    }

    private void accept(ShardGcStatus answer) {
        heard.accept(answer);
        // G5: an answer counts only for the round that asked for it, so all of one round come before all of the next.
        if (isCancelled || waiting.remove(answer.shard()) == null) return;
        answers.put(answer.shard(), answer);
        counted.accept(answer);
        if (waiting.isEmpty()) done.accept(answers);
    }

    int[] waitingFor() {
        return isCancelled
                ? new int[0]
                : waiting.keySet().stream().mapToInt(Integer::intValue).toArray();
    }

    void cancel() {
        isCancelled = true;
    }
}
