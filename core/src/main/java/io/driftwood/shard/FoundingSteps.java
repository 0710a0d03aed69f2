package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.commit.Outbox;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Findings;
import io.driftwood.wire.Findings.Doubt;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.HoldingMessage;
import io.driftwood.wire.message.ProbeAckMessage;
import io.driftwood.wire.message.ProbeMessage;
import io.driftwood.wire.message.RelinkMessage;
import io.driftwood.wire.message.StepDoneMessage;
import io.driftwood.wire.message.StepMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in a founding: see {@code io.driftwood.founding}. It works on a step only once its log shows that the shard has
 * entered it. So even a leader that has been deposed answers from a state that has all the earlier steps.
 */
final class FoundingSteps {
    private final ShardState state;
    private final ProposalBatcher log;
    private final ShardContext context;
    private int proposedStep;
    private @Nullable FoundingScan scan;

    FoundingSteps(ShardState state, ProposalBatcher log, ShardContext context) {
        this.state = state;
        this.log = log;
        this.context = context;
    }

    private ClusterMap map() {
        return context.routes().map();
    }

    private int step() {
        return state.founding.stepIn(map().cluster());
    }

    /**
     * Whether the shard must leave alone what the former cluster had under way. A cycle or a move would go on from states that may
     * not fit together, and a decision would hide its transaction before that had been listed.
     */
    boolean isDormant() {
        return map().ancestry().isFounding() && !state.founding.hasBegunSettlingIn(map().cluster());
    }

    void asked(Link from, StepMessage asked) {
        if (!map().ancestry().isFounding()) return;
        if (asked.step() > step()) propose(asked);
        Findings findings = asked.step() == step() ? findings(asked) : null;
        if (findings == null) return;
        var done = new StepDoneMessage(state.heap.shard(), asked.step(), findings);
        Ancestry ancestry = map().ancestry();
        if (asked.phase() != FoundingPhase.SURVEY || !ancestry.hasLoss() || !ancestry.isHolding()) {
            from.send(done.frame(new Writer(), Refs.DIRECTORY));
        } else if (!state.collector.held().wouldChange(ancestry.era(), true)) {
            // H10: cycles begin after this step, so the hold must be in the log by now.
            var hold = new Salvages.Hold(true, state.heap.objects(), state.heap.bytes());
            from.send(new HoldingMessage(done, hold).frame(new Writer(), Refs.DIRECTORY));
        }
    }

    private void propose(StepMessage asked) {
        if (asked.step() <= proposedStep) return;
        // U3. The former log has been replayed in its own version. Every step is taken in the new cluster's.
        if (state.protocol < map().protocol() && !log.addProtocol(map().protocol())) return;
        BitSet shards = new BitSet();
        for (ClusterMap.ShardEntry shard : map().shards()) shards.set(shard.id(), shard.open());
        Writer body = new Writer().i64(map().cluster());
        asked.write(body);
        body.longs(shards.toLongArray());
        if (log.add(RecordKind.ENTER_STEP, Reader.of(body.toArray()), Priority.SYSTEM)) proposedStep = asked.step();
    }

    /** Null until the step is finished. */
    private @Nullable Findings findings(StepMessage asked) {
        return switch (asked.phase()) {
            case DROP -> Findings.ofDrop(FoundingState.highestProgram(state), state.collector.cycle(), doubts());
            case SETTLE -> isSettled() ? Findings.NONE : null;
            case RELINK -> mayHaveLostWrites(state.heap.shard()) ? Findings.NONE : scanned(asked);
            case RELINK_OLDER -> mayHaveLostWrites(state.heap.shard()) ? scanned(asked) : Findings.NONE;
            case PRUNE, SURVEY -> scanned(asked);
            case OPEN -> null;
        };
    }

    private @Nullable Findings scanned(StepMessage asked) {
        if (scan == null || scan.step() != asked.step()) scan = new FoundingScan(asked, state, log, context);
        return scan.findings();
    }

    /** A late inquiry may yet add an abort to the outbox. Once its participant is settled too, that finds nothing prepared (X7). */
    private boolean isSettled() {
        return state.outbox.bytes() == 0
                && state.locks.prepared().isEmpty()
                && state.outgoing.all().isEmpty();
    }

    /** With no loss, the home's outbox or its silence decides each transaction rightly (X7). */
    private List<Doubt> doubts() {
        int shard = state.heap.shard();
        List<Doubt> doubts = new ArrayList<>();
        for (LockTable.Prepared prepared : state.locks.prepared()) {
            // The home may have lost its commit, or have forgotten it because this shard had once applied it.
            if (!mayHaveLostWrites(shard) && !mayHaveLostWrites(prepared.home)) continue;
            prepared.effects.targets().forEach(object -> doubts.add(new Doubt(prepared.home, shard, object)));
        }
        for (Outbox.Queue queue : state.outbox.queues()) {
            // The participant may have lost its prepare, and then the commit will find nothing to keep.
            if (!mayHaveLostWrites(queue.destination)) continue;
            Outbox.forEach(DeliveryKind.COMMIT, queue, _ -> doubts.add(new Doubt(shard, queue.destination, Refs.NULL)));
        }
        return doubts;
    }

    private boolean mayHaveLostWrites(int shard) {
        Ancestry ancestry = map().ancestry();
        return ancestry.mayHaveLostWrites(shard) || map().shard(shard) == null;
    }

    /** A shard that is a step behind may have yet to free a forwarder which the asker should find gone. */
    void probed(Link from, ProbeMessage probe) {
        if (step() < probe.step()) return;
        long[] unproven = state.incoming.unproven(probe.refs());
        if (state.founding.isPruning() && unproven.length > 0) {
            // Only forwarders' targets are probed in this phase. The probe is answered when it is repeated.
            log.add(RecordKind.FORWARDED, Reader.of(new Writer().longs(unproven).toArray()), Priority.SYSTEM);
            return;
        }
        long[] absent = LongStream.of(probe.refs())
                .filter(ref -> !state.heap.contains(ref))
                .toArray();
        from.send(new ProbeAckMessage(state.heap.shard(), probe.token(), absent).frame(new Writer(), probe.source()));
    }

    void relink(Link from, RelinkMessage found) {
        if (!map().ancestry().isFounding() || step() != found.step() || !log.admitsWaiter(Priority.SYSTEM)) return;
        int shard = state.heap.shard();
        Writer body = new Writer().bool(mayHaveLostWrites(shard));
        found.write(body);
        if (!log.add(RecordKind.RELINK, Reader.of(body.toArray()), Priority.SYSTEM)) return;
        log.afterApply(() -> {
            long[] refused = IntStream.range(0, found.ids().length)
                    .filter(i -> state.forwarders.targetOf(found.ids()[i]) != found.copies()[i])
                    .mapToLong(i -> found.ids()[i])
                    .toArray();
            from.send(new ProbeAckMessage(shard, found.token(), refused).frame(new Writer(), found.source()));
        });
    }

    void answered(ProbeAckMessage ack) {
        if (scan != null) scan.answered(ack);
    }

    /** Returns whether it did anything. */
    boolean slice() {
        if (scan != null && (scan.step() != step() || !map().ancestry().isFounding())) scan = null;
        return scan != null && scan.slice();
    }
}
