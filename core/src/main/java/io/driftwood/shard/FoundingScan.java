package io.driftwood.shard;

import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Findings;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProbeAckMessage;
import io.driftwood.wire.message.ProbeMessage;
import io.driftwood.wire.message.RelinkMessage;
import io.driftwood.wire.message.StepMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a shard, to relink, prune or survey. It takes a batch of references, asks their shards which of them lead nowhere,
 * and waits for all the answers before it takes the next. Nothing of it is replicated, so a new leader begins again.
 */
final class FoundingScan {
    /** So many objects and references make a slice. */
    private static final int SLICE_WORK = 4096;

    /** So many references to other shards make a batch, and so many objects a record. */
    private static final int BATCH = 16_384;

    private final StepMessage step;
    private final ShardState state;
    private final Heap heap;
    private final ProposalBatcher log;
    private final Routes routes;
    private final Loop loop;
    private final Alarm alarm;
    private final long resendNs;

    private final ArrayDeque<Referrer> pins = new ArrayDeque<>();
    private int slot;
    private int field;

    /** The batch's references, by the shard that has yet to answer for them. */
    private final TreeMap<Integer, List<Referrer>> unanswered = new TreeMap<>();

    private int batchSize;

    /** Tells this batch's answers from any others, an earlier leader's too. It is 0 until the batch has been sent. */
    private long token;

    private long resendAtNs;
    private final LongArrayList toPrune = new LongArrayList();
    private int unappliedRecords;
    private int typesInUse;
    private long lostReferences;
    private final List<Referrer> listed = new ArrayList<>();

    FoundingScan(StepMessage step, ShardState state, ProposalBatcher log, ShardContext context) {
        this.step = step;
        this.state = state;
        this.log = log;
        heap = state.heap;
        routes = context.routes();
        loop = context.loop();
        alarm = new Alarm(loop);
        resendNs = context.settings().resendNs() / 2;
        if (step.phase() != FoundingPhase.SURVEY || !routes.map().ancestry().hasLoss()) return;
        state.pins.forEachRoot((name, ref) -> pins.add(Referrer.root(ref, Referrer.Kind.ROOT, 0, name)));
        state.pins.forEachFormerTarget((name, ref) -> pins.add(Referrer.root(ref, Referrer.Kind.FORMER_ROOT, 0, name)));
        // A ticket's number is all that it takes to redeem it, so that is not shown.
        state.pins.forEachTicket(ticket -> pins.add(Referrer.root(ticket.ref(), Referrer.Kind.TICKET, 0, "")));
    }

    int step() {
        return step.step();
    }

    private boolean isPruning() {
        return step.phase() == FoundingPhase.PRUNE;
    }

    private boolean isRelinking() {
        return step.phase() == FoundingPhase.RELINK || step.phase() == FoundingPhase.RELINK_OLDER;
    }

    private boolean hasSeenAll() {
        return pins.isEmpty() && slot == heap.slotCount();
    }

    /** Null until the pass is over, and all that it has pruned is applied. */
    @Nullable
    Findings findings() {
        if (!hasSeenAll() || !unanswered.isEmpty() || !toPrune.isEmpty() || unappliedRecords > 0) return null;
        if (isRelinking()) return Findings.ofRelink(listed);
        return isPruning()
                ? Findings.ofPrune(state.founding.pruned())
                : Findings.ofSurvey(typesInUse, lostReferences, listed);
    }

    /** Returns whether it did anything. */
    boolean slice() {
        if (!toPrune.isEmpty()) return proposePruning();
        if (batchSize < BATCH && !hasSeenAll()) {
            for (int work = 0; work < SLICE_WORK && !hasSeenAll(); work++) lookAtNext();
            return true;
        }
        if (unanswered.isEmpty()) return false;
        long nowNs = loop.nanoTime();
        if (token == 0 || nowNs - resendAtNs >= 0) probe(nowNs);
        alarm.ringWithin(resendAtNs - nowNs, nowNs);
        return false;
    }

    private void lookAtNext() {
        if (!pins.isEmpty()) {
            check(pins.remove());
            return;
        }
        if (isRelinking()) {
            long id = heap.origin(slot);
            if (id != Refs.NULL)
                check(new Referrer(id, Referrer.Kind.OBJECT, heap.refAt(slot), 0, heap.type(slot), ""));
        } else if (heap.live().get(slot)) {
            int type = heap.type(slot);
            if (field == 0) noteObject(type);
            boolean followsEdges = isPruning()
                    ? type == ObjectLayout.FORWARDER
                    : routes.map().ancestry().hasLoss();
            if (followsEdges && field < ObjectLayout.refs(heap.header(slot))) {
                long target = heap.getRef(slot, field);
                if (target != Refs.NULL && !heap.contains(target))
                    check(new Referrer(
                            target,
                            Referrer.Kind.OBJECT,
                            ForwarderLayout.holderOf(heap, slot, field),
                            field,
                            type,
                            ""));
                field++;
                return;
            }
        }
        slot++;
        field = 0;
    }

    private void noteObject(int type) {
        // Every outbox is empty, so nothing will ever fill it. A call that met it would wait for ever (X4).
        if (isPruning() && type == ObjectLayout.BLANK) toPrune.addLong(heap.refAt(slot));
        int declared = type == ObjectLayout.CELL ? state.channels.typeOfMessageIn(slot) : type;
        if (declared <= ObjectLayout.MAX_USER_TYPE)
            typesInUse = Math.max(typesInUse, declared + 1 - ObjectLayout.FIRST_DECLARED_TYPE);
    }

    private void check(Referrer referrer) {
        int shard = Refs.shard(referrer.target());
        // An object may have come back to its own shard, which then asks itself.
        boolean mustAsk = isRelinking() || !heap.isLocal(referrer.target());
        if (mustAsk && (unanswered.containsKey(shard) || isOpen(shard))) {
            unanswered.computeIfAbsent(shard, _ -> new ArrayList<>()).add(referrer);
            batchSize++;
        } else if (isRelinking() && mayYetOpen(shard)) {
            if (listed.stream().noneMatch(each -> Refs.shard(each.target()) == shard)) listed.add(referrer);
        } else if (!heap.contains(referrer.target())) {
            leadsNowhere(referrer);
        }
    }

    /** T7. The driver adds a birthplace that was lost with all word of it, and then has this step repeated. */
    private boolean mayYetOpen(int shard) {
        ClusterMap map = routes.map();
        return map.protocol() >= Findings.BIRTHPLACES_SINCE_PROTOCOL
                && map.ancestry().mayHaveLostWrites(Refs.DIRECTORY)
                && shard != Refs.DIRECTORY
                && !map.hasGivenUp(shard);
    }

    private boolean isOpen(int shard) {
        var entry = routes.map().shard(shard);
        return entry != null && entry.open();
    }

    private void leadsNowhere(Referrer referrer) {
        if (isPruning() || isRelinking()) {
            toPrune.addLong(referrer.holder());
            return;
        }
        lostReferences++;
        if (listed.size() < Findings.MAX_LISTED) listed.add(referrer);
    }

    private void probe(long nowNs) {
        boolean isRepeat = token != 0;
        if (!isRepeat) token = loop.random().nextLong(1, Long.MAX_VALUE);
        resendAtNs = nowNs + resendNs;
        unanswered.forEach((shard, referrers) -> {
            Writer frame = question(referrers).frame(new Writer(), shard);
            Link leader = routes.toLeader(shard);
            if (leader != null) leader.send(frame);
            if (isRepeat) routes.sendToOthers(shard, frame);
        });
    }

    private MessageBody question(List<Referrer> referrers) {
        long[] targets = referrers.stream().mapToLong(Referrer::target).toArray();
        if (!isRelinking()) return new ProbeMessage(heap.shard(), step(), token, targets);
        long[] copies = referrers.stream().mapToLong(Referrer::holder).toArray();
        return new RelinkMessage(heap.shard(), step(), token, targets, copies);
    }

    void answered(ProbeAckMessage ack) {
        List<Referrer> asked = token == 0 || ack.token() != token ? null : unanswered.remove(ack.destination());
        if (asked == null) return;
        long[] absent = ack.absent();
        Arrays.sort(absent);
        for (Referrer referrer : asked) if (Arrays.binarySearch(absent, referrer.target()) >= 0) leadsNowhere(referrer);
        if (!unanswered.isEmpty()) return;
        batchSize = 0;
        token = 0;
    }

    /** T7: where the birthplace has lost nothing, a copy that it refuses is only garbage. Returns false if the log has no room. */
    private boolean proposeStranded() {
        ClusterMap map = routes.map();
        if (!isRelinking() || !map.ancestry().isHolding() || !state.canHold()) return true;
        long[] stranded = toPrune.longStream()
                .filter(copy -> {
                    int birthplace = Refs.shard(heap.origin(Refs.slot(copy)));
                    return !isOpen(birthplace) || map.ancestry().mayHaveLostWrites(birthplace);
                })
                .toArray();
        return stranded.length == 0
                || log.add(
                        RecordKind.STRAND,
                        Reader.of(new Writer().longs(stranded).toArray()),
                        Priority.SYSTEM);
    }

    private boolean proposePruning() {
        byte[] body = new Writer().longs(toPrune.toLongArray()).toArray();
        RecordKind kind = isPruning() ? RecordKind.PRUNE : RecordKind.DISOWN;
        if (!proposeStranded() || !log.add(kind, Reader.of(body), Priority.SYSTEM)) {
            alarm.ringWithin(resendNs, loop.nanoTime());
            return false;
        }
        toPrune.clear();
        unappliedRecords++;
        log.afterApply(() -> unappliedRecords--);
        return true;
    }
}
