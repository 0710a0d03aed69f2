package io.driftwood.client.internal.roots;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.common.RefFilter;
import io.driftwood.client.internal.rpc.RequestFrame;
import io.driftwood.client.internal.rpc.SessionListener;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.message.RootUpdateMessage;
import org.jspecify.annotations.Nullable;

/**
 * What one shard has lent to this program, and what the program has passed on (L2). It is reference listing (Birrell et
 * al., Network Objects), but with the whole list sent now and then, in place of a message for each reference.
 *
 * <p>Every update carries every export that has not been acknowledged. If it did not, and an earlier update was lost,
 * the shard would cease to count as a root an object that another shard points to, and free it.
 */
final class BorrowedRefs implements SessionListener {
    private static final long QUIET_NS = 500 * MS;
    private static final long RIDE_NS = 300 * MS;
    private static final int EARLY_EXPORTS = MessageType.MAX_REFS / 2;
    private static final int REMEMBERED = 16;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final RootUpdates updates;

    private final ShardSession session;
    private boolean everAnswered;

    /** Exports are counted from the first. Those from {@code listedFrom} on are in the list. */
    private final LongList sent = new LongList(0);

    private long listedFrom;
    private long acknowledged;
    private long sequence;
    private final long[] carried = new long[REMEMBERED];
    private int unacknowledgedUpdates;

    private int requestsSinceScan;
    private long releasesAtScan;
    private long scannedNs;

    /** Of the held list in the latest update, and 0 if that was empty. */
    private long heldDigest;

    private Statement latest = new Statement(0);
    private @Nullable Statement preparing;
    private @Nullable Statement prepared;

    /** "Up to this frame all is resolved, and this is what I hold", both as of one instant. */
    private static final class Statement {
        final long resolved;
        final LongList held = new LongList(0);
        long digest;
        boolean isNews;

        Statement(long resolved) {
            this.resolved = resolved;
        }
    }

    BorrowedRefs(ProgramLoop loop, MessageEncoder encoder, RootUpdates updates, ShardSession session) {
        this.loop = loop;
        this.encoder = encoder;
        this.updates = updates;

        this.session = session;
    }

    @Override
    public void beginReply(RequestFrame frame) {
        if (requestsSinceScan == 0) scannedNs = loop.now();
        everAnswered = true;
        requestsSinceScan = Math.min(RootUpdates.MAX_BUSY_REQUESTS, requestsSinceScan + frame.size());
        updates.pollSoon();
    }

    /** If it has lent nothing, its references came by way of other shards, and whoever put them there exports them. */
    boolean mayHaveLent() {
        return everAnswered;
    }

    void export(long ref) {
        if (sent.size() == MessageType.MAX_REFS) {
            // The shard is not keeping up. From here on, exportAll stands in for what is dropped.
            listedFrom += sent.size();
            sent.dropFirst(sent.size());
        }
        sent.add(ref);
        updates.pollSoon();
        Link leader = sent.size() == EARLY_EXPORTS ? session.leaderUnlessSilent() : null;
        // The list is filling before a scan is due. Each update replaces the held list, so this one repeats the last.
        if (leader != null) send(latest, leader);
    }

    private long exports() {
        return listedFrom + sent.size();
    }

    void acknowledged(long update) {
        if (update > sequence || update <= sequence - REMEMBERED || update <= 0) return;
        unacknowledgedUpdates = 0;
        acknowledged = Math.max(acknowledged, carried[(int) (update % REMEMBERED)]);
        if (acknowledged <= listedFrom) return;
        sent.dropFirst((int) (acknowledged - listedFrom));
        listedFrom = acknowledged;
    }

    /** Whether the shard may have something to learn. */
    boolean isUnsettled() {
        return requestsSinceScan > 0
                || acknowledged < exports()
                || heldDigest != 0 && releasesAtScan != updates.releases()
                || preparing != null
                || prepared != null;
    }

    /** @param isRound whether this is a time for those that have lent little */
    boolean isDue(boolean isRound) {
        boolean hasWaited =
                requestsSinceScan >= updates.busyRequests() || (isRound && loop.now() - scannedNs >= QUIET_NS);
        return hasWaited && prepared == null && !session.locator.isSilent() && isUnsettled();
    }

    void beginScan() {
        preparing = new Statement(session.resolved());
        preparing.isNews = requestsSinceScan > 0;
        // Replies beyond an unresolved frame made client roots that this update cannot end, so another must follow it.
        requestsSinceScan = session.frames().isEmpty() ? 0 : 1;
        releasesAtScan = updates.releases();
        scannedNs = loop.now();
    }

    void visit(long ref) {
        if (preparing == null || preparing.held.size() > MessageType.MAX_REFS) return;
        preparing.held.add(ref);
        preparing.digest += RefFilter.mix(ref);
    }

    void abandonScan() {
        if (preparing != null) requestsSinceScan = RootUpdates.MAX_BUSY_REQUESTS;
        preparing = null;
    }

    void finishScan() {
        if (preparing == null) return;
        if (preparing.isNews || preparing.digest != heldDigest || acknowledged < exports()) prepared = preparing;
        heldDigest = preparing.digest;
        preparing = null;
    }

    /** A frame is leaving for the shard, so an update costs no packet. */
    @Override
    public void framesSent(Link leader) {
        if (prepared != null) send(prepared, leader);
        prepared = null;
    }

    /** Sends an update that has waited long enough for company. */
    void poll() {
        Link leader = prepared != null && loop.now() - scannedNs >= RIDE_NS ? session.leaderUnlessSilent() : null;
        if (leader == null) return;
        if (unacknowledgedUpdates > 0) session.locator.check();
        framesSent(leader);
    }

    private void send(Statement statement, Link leader) {
        boolean exportAll = acknowledged < listedFrom || statement.held.size() > MessageType.MAX_REFS;
        latest = statement;
        sequence++;
        carried[(int) (sequence % REMEMBERED)] = exports();
        if (acknowledged < exports()) unacknowledgedUpdates++;
        long[] held = exportAll ? new long[0] : statement.held.toArray();
        var update = RootUpdateMessage.of(sequence, statement.resolved, exportAll, held, sent.toArray());
        leader.send(encoder.frame(session.shard, update));
    }
}
