package io.driftwood.gc.global;

import io.driftwood.gc.CycleState;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.Tracer;
import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.heap.SlotWords;
import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.wire.LongQueue;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ShortcutMessage;
import io.driftwood.wire.message.ShortcutMessage.Item;
import io.driftwood.wire.message.ShortcutMessage.ItemKind;
import java.util.Map;
import java.util.TreeMap;

/**
 * G12 and G13: one leader's part in one round of shortening a deep mark. It is list ranking by a sparse ruling set (Helman
 * and JáJá), made to work on any graph by letting only the first few probes through each object.
 *
 * <p>It marks nothing itself, and no rule of safety depends on it. So it needs no log and no acknowledgements, and drops
 * whatever it has no room for.
 */
final class ShortcutFinder {
    private static final int MAX_QUEUED_PROBES = 1 << 16;
    /** New probes wait while so many are under way here, so that those that arrive are not dropped. */
    private static final int BUSY_PROBES = 1 << 12;
    /** A wider object is gone through in several steps. */
    private static final int MAX_STEP_FIELDS = 64;

    private static final int HOP_BITS = 8;
    private static final int FIELD_SHIFT = HOP_BITS + Integer.SIZE;

    private static final int FRAME_BYTES = 16 << 10;
    private static final long MIN_FLUSH_GAP_NS = 250_000;
    private static final long FLUSH_GAP_NS_PER_FRAME = 50_000;
    private static final long REPORT_GAP_NS = 5_000_000;

    final int round;
    private final Heap heap;
    private final Tracer tracer;
    private final GcContext context;
    private final CycleState state;
    private final int hubShard;
    private final ShortcutHub hub;
    private final long oneIn;
    private final int minHops;
    /** For each object, 16 bits for each probe that has been there: the first four, and then four more. */
    private final SlotWords[] visitors = {new SlotWords(), new SlotWords()};
    /** Two words for each: its waypoint, and {@code | next field | slot to visit: 32 | hops: 8 |}. */
    private final LongQueue probes = new LongQueue();
    /** Those that are part of the way through an object. They wait for the others, whose queue they would flood. */
    private final LongQueue begunProbes = new LongQueue();
    /** The waypoints whose marks the hub has not been told of. */
    private final Bitmap unreported = new Bitmap();

    private final Map<Integer, Writer> frames = new TreeMap<>();

    private final int slotsToSample;
    private int sampledSlots;
    /** So many of the next slot's fields have been looked at. */
    private int sampledFields;

    private int reportedWords;
    private boolean mayHaveNewMarks;
    private long nextReportNs;
    private long nextFlushNs;
    /** When a probe last moved here. */
    long busyAtNs;

    ShortcutFinder(int round, Heap heap, Tracer tracer, CycleState state, GcContext context, ShortcutHub hub) {
        this.round = round;
        this.heap = heap;
        this.tracer = tracer;
        this.state = state;
        this.context = context;
        this.hub = hub;
        this.hubShard = state.presentShard(state.cycle() + round);
        int deepHops = context.settings().deepHops();
        // If the last round's shortcuts were too many for the hub, this one's will be fewer.
        this.oneIn = Math.max(1L, deepHops / 2) << (round - 1);
        this.minHops = Math.max(1, deepHops / 16);
        this.slotsToSample = heap.slotCount();
        this.reportedWords = heap.words();
        this.busyAtNs = context.loop().nanoTime();
        this.nextReportNs = busyAtNs;
        this.nextFlushNs = busyAtNs;
    }

    void receive(Reader items) {
        while (items.hasMore()) take(Item.read(items));
    }

    private void take(Item item) {
        switch (item.kind()) {
            case PROBE -> arrive(item.waypoint(), item.target(), item.hops());
            case PATH -> hub.addPath(item.waypoint(), item.target());
            case MARKED -> hub.reach(item.waypoint());
        }
    }

    void noteMarking() {
        mayHaveNewMarks = true;
    }

    boolean hasWork() {
        return queuedProbes() > 0 || sampledSlots < slotsToSample || hub.hasWork();
    }

    private long queuedProbes() {
        return (probes.size() + begunProbes.size()) / 2;
    }

    /** Returns whether it did a slice. */
    boolean slice(int budget, long nowNs, Alarm alarm) {
        boolean worked = hasWork();
        if (worked) busyAtNs = nowNs;
        if (hub.hasWork()) hub.follow(budget);
        else if (sampledSlots < slotsToSample && queuedProbes() < BUSY_PROBES) sample(budget);
        else advance(budget);
        worked |= reportMarks(budget, nowNs, alarm);
        flush(nowNs, alarm);
        return worked;
    }

    /** G12. Only objects with an edge to another shard, so that waypoints are so many hops apart whatever lies between. */
    private void sample(int budget) {
        for (int left = 4 * budget; left > 0 && sampledSlots < slotsToSample; left--) {
            int slot = sampledSlots;
            if (heap.live().get(slot) && !tracer.marked().get(slot) && isDrawn(slot)) {
                if (hasRemoteEdge(slot, sampledFields)) {
                    beginProbe(slot);
                } else if (sampledFields + MAX_STEP_FIELDS < fields(slot)) {
                    sampledFields += MAX_STEP_FIELDS;
                    left -= MAX_STEP_FIELDS;
                    continue;
                }
            }
            sampledSlots++;
            sampledFields = 0;
        }
    }

    private void beginProbe(int slot) {
        unreported.set(slot);
        long waypoint = heap.refAt(slot);
        enter(slot, waypoint);
        enqueue(probes, waypoint, slot, 0, 0);
    }

    private boolean isDrawn(int slot) {
        long place = (long) heap.shard() << 32 | slot;
        return Long.remainderUnsigned(mix(place + mix(state.cycle() + ((long) round << 56))), oneIn) == 0;
    }

    /** Among one step's fields. */
    private boolean hasRemoteEdge(int slot, int from) {
        for (int field = Math.min(from + MAX_STEP_FIELDS, fields(slot)) - 1; field >= from; field--) {
            long ref = heap.getRef(slot, field);
            if (ref != Refs.NULL && !heap.isLocal(ref)) return true;
        }
        return false;
    }

    private int fields(int slot) {
        return ObjectLayout.refs(heap.header(slot));
    }

    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    private void advance(int budget) {
        while (budget > 0 && queuedProbes() > 0) {
            LongQueue queue = probes.size() > 0 ? probes : begunProbes;
            long waypoint = queue.get(queue.start());
            long place = queue.get(queue.start() + 1);
            queue.dropBefore(queue.start() + 2);
            int hops = (int) place & ((1 << HOP_BITS) - 1);
            budget -= 2 * (1 + step(waypoint, (int) (place >>> HOP_BITS), (int) (place >>> FIELD_SHIFT), hops));
        }
    }

    /** Returns how many fields it took. */
    private int step(long waypoint, int slot, int from, int hops) {
        // G13. If the object was freed locally while this waited, whatever has its slot now was allocated black.
        int fields = tracer.marked().get(slot) ? 0 : fields(slot);
        if (from >= fields) return 0;
        int to = Math.min(from + MAX_STEP_FIELDS, fields);
        // A wide object may only now turn out to be a waypoint. Its first fields were looked at on arrival.
        if (from > 0 && endsAt(slot, from, hops)) {
            send(hubShard, new Item(ItemKind.PATH, 0, waypoint, heap.refAt(slot)));
            return to - from;
        }
        if (to < fields) enqueue(begunProbes, waypoint, slot, to, hops);
        for (int field = from; field < to; field++) {
            long ref = heap.getRef(slot, field);
            if (heap.isLocal(ref)) arrive(waypoint, ref, hops);
            else if (ref != Refs.NULL && state.takesPart(Refs.shard(ref)))
                send(Refs.shard(ref), new Item(ItemKind.PROBE, Math.min(255, hops + 1), waypoint, ref));
        }
        return to - from;
    }

    private void arrive(long waypoint, long ref, int hops) {
        int slot = Refs.slot(ref);
        // G13: by its generation, or a stale edge of some garbage would pass for a path.
        if (!heap.contains(ref)) return;
        // G15: a probe may come during the last loan. It then finds out when it moves on.
        if ((!tracer.isLent() && tracer.marked().get(slot)) || !enter(slot, waypoint)) return;
        if (endsAt(slot, 0, hops)) send(hubShard, new Item(ItemKind.PATH, 0, waypoint, ref));
        else enqueue(probes, waypoint, slot, 0, hops);
    }

    /** A waypoint that is near is passed by. Otherwise every small ring of garbage would have shortcuts to report. */
    private boolean endsAt(int slot, int from, int hops) {
        return hops >= minHops && isDrawn(slot) && hasRemoteEdge(slot, from);
    }

    /** False if the probe has been here, or too many others have. That bounds the work, whatever the graph. */
    private boolean enter(int slot, long waypoint) {
        long print = 1 + Long.remainderUnsigned(mix(waypoint), 0xFFFF);
        for (SlotWords words : visitors) {
            long prints = words.get(slot);
            for (long rest = prints; rest != 0; rest >>>= 16) if ((rest & 0xFFFF) == print) return false;
            if (prints >>> 48 != 0) continue;
            words.set(slot, prints << 16 | print);
            return true;
        }
        return false;
    }

    private static void enqueue(LongQueue queue, long waypoint, int slot, int field, int hops) {
        if (queue.size() == 2 * MAX_QUEUED_PROBES) return;
        queue.add(waypoint);
        queue.add(((long) field << FIELD_SHIFT) | ((long) slot << HOP_BITS) | hops);
    }

    /** Compares the two bitmaps now and then, so that tracing itself does nothing for shortcuts. */
    private boolean reportMarks(int budget, long nowNs, Alarm alarm) {
        if (reportedWords >= heap.words()) {
            if (!mayHaveNewMarks) return false;
            if (nowNs - nextReportNs < 0) {
                alarm.ringWithin(nextReportNs - nowNs, nowNs);
                return false;
            }
            mayHaveNewMarks = false;
            reportedWords = 0;
            nextReportNs = nowNs + REPORT_GAP_NS + 50L * heap.words();
        }
        for (int end = Math.min(heap.words(), reportedWords + 8 * budget); reportedWords < end; reportedWords++) {
            long news = unreported.word(reportedWords) & tracer.marked().word(reportedWords);
            if (news != 0) unreported.setWord(reportedWords, unreported.word(reportedWords) & ~news);
            for (; news != 0; news &= news - 1) {
                long waypoint = heap.refAt(64 * reportedWords + Long.numberOfTrailingZeros(news));
                send(hubShard, new Item(ItemKind.MARKED, 0, waypoint, Refs.NULL));
            }
        }
        return true;
    }

    private void send(int shard, Item item) {
        if (shard == heap.shard()) {
            take(item);
            return;
        }
        Writer frame = frames.get(shard);
        if (frame == null) {
            frame = new ShortcutMessage(state.cycle(), round).frame(new Writer(256), shard);
            frames.put(shard, frame);
        }
        item.write(frame);
        if (frame.length() < FRAME_BYTES) return;
        frames.remove(shard);
        transmit(shard, frame);
    }

    private void flush(long nowNs, Alarm alarm) {
        if (frames.isEmpty()) return;
        if (nowNs - nextFlushNs < 0) {
            alarm.ringWithin(nextFlushNs - nowNs, nowNs);
            return;
        }
        nextFlushNs = nowNs + Math.max(MIN_FLUSH_GAP_NS, FLUSH_GAP_NS_PER_FRAME * frames.size());
        frames.forEach(this::transmit);
        frames.clear();
    }

    private void transmit(int shard, Writer frame) {
        Link link = context.routes().toLeader(shard);
        if (link != null) link.send(frame);
    }

    long residentBytes() {
        return visitors[0].sizeBytes() + visitors[1].sizeBytes() + unreported.sizeBytes();
    }

    void close() {
        for (SlotWords words : visitors) words.clear();
    }
}
