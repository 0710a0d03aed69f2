package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.Message;
import io.driftwood.wire.message.RootUpdateMessage;
import org.jspecify.annotations.Nullable;

/**
 * What one shard has lent to this program, and what the program has passed on (L2).
 *
 * <p>Every notice carries every export that has not been acknowledged. If it did not, and an earlier notice was lost,
 * the shard would end the loan of an object that another shard points to, and free it.
 */
final class Loans {
    private static final int BUSY_REQUESTS = 256;
    private static final long QUIET_NS = 500 * MS;
    private static final long RIDE_NS = 300 * MS;
    private static final int EARLY_EXPORTS = Message.MAX_REFS / 2;
    private static final int REMEMBERED = 16;

    private final Program program;
    private final Lane lane;
    private boolean everAnswered;

    /** Exports are counted from the first. Those from {@code listedFrom} on are in the list. */
    private final Longs sent = new Longs();

    private long listedFrom;
    private long acknowledged;
    private long sequence;
    private final long[] carried = new long[REMEMBERED];
    private int unacknowledgedNotices;

    private int requestsSinceScan;
    private long releasesAtScan;
    private long scannedNs;

    /** Of the held list in the latest notice, and 0 if that was empty. */
    private long heldDigest;

    private Statement latest = new Statement(0);
    private @Nullable Statement preparing;
    private @Nullable Statement prepared;

    /** "Up to this frame all is resolved, and this is what I hold", both as of one instant. */
    private static final class Statement {
        final long resolved;
        final Longs held = new Longs();
        long digest;
        boolean isNews;

        Statement(long resolved) {
            this.resolved = resolved;
        }
    }

    Loans(Program program, Lane lane) {
        this.program = program;
        this.lane = lane;
    }

    void answered(int requests) {
        if (requestsSinceScan == 0) scannedNs = program.now();
        everAnswered = true;
        requestsSinceScan = Math.min(BUSY_REQUESTS, requestsSinceScan + requests);
        program.notices.pollSoon();
    }

    /** If it has lent nothing, its references came by way of other shards, and whoever put them there exports them. */
    boolean mayHaveLent() {
        return everAnswered;
    }

    void export(long ref) {
        if (sent.size() == Message.MAX_REFS) {
            // The shard is not keeping up. From here on, exportAll stands in for what is dropped.
            listedFrom += sent.size();
            sent.dropFirst(sent.size());
        }
        sent.add(ref);
        program.notices.pollSoon();
        Link leader = sent.size() == EARLY_EXPORTS ? lane.leaderUnlessSilent() : null;
        // The list is filling before a scan is due. Each notice replaces the held list, so this one repeats the last.
        if (leader != null) send(latest, leader);
    }

    private long exports() {
        return listedFrom + sent.size();
    }

    void acknowledged(long notice) {
        if (notice > sequence || notice <= sequence - REMEMBERED || notice <= 0) return;
        unacknowledgedNotices = 0;
        acknowledged = Math.max(acknowledged, carried[(int) (notice % REMEMBERED)]);
        if (acknowledged <= listedFrom) return;
        sent.dropFirst((int) (acknowledged - listedFrom));
        listedFrom = acknowledged;
    }

    /** Whether the shard may have something to learn. */
    boolean isUnsettled() {
        return requestsSinceScan > 0
                || acknowledged < exports()
                || heldDigest != 0 && releasesAtScan != program.roots.releases()
                || preparing != null
                || prepared != null;
    }

    boolean isDue() {
        if (prepared != null || lane.contact.isSilent() || !isUnsettled()) return false;
        return requestsSinceScan >= BUSY_REQUESTS || program.now() - scannedNs >= QUIET_NS;
    }

    void beginScan() {
        preparing = new Statement(lane.resolved());
        preparing.isNews = requestsSinceScan > 0;
        // Replies beyond an unresolved frame made loans that this notice cannot end, so another must follow it.
        requestsSinceScan = lane.frames().isEmpty() ? 0 : 1;
        releasesAtScan = program.roots.releases();
        scannedNs = program.now();
    }

    void visit(long ref) {
        if (preparing == null || preparing.held.size() > Message.MAX_REFS) return;
        preparing.held.add(ref);
        preparing.digest += Recent.mix(ref);
    }

    void abandonScan() {
        if (preparing != null) requestsSinceScan = BUSY_REQUESTS;
        preparing = null;
    }

    void finishScan() {
        if (preparing == null) return;
        if (preparing.isNews || preparing.digest != heldDigest || acknowledged < exports()) prepared = preparing;
        heldDigest = preparing.digest;
        preparing = null;
    }

    /** A frame is leaving for the shard, so a notice costs no packet. */
    void ride(Link leader) {
        if (prepared != null) send(prepared, leader);
        prepared = null;
    }

    /** Sends a notice that has waited long enough for company. */
    void poll() {
        Link leader = prepared != null && program.now() - scannedNs >= RIDE_NS ? lane.leaderUnlessSilent() : null;
        if (leader == null) return;
        if (unacknowledgedNotices > 0) lane.contact.check();
        ride(leader);
    }

    private void send(Statement statement, Link leader) {
        boolean exportAll = acknowledged < listedFrom || statement.held.size() > Message.MAX_REFS;
        latest = statement;
        sequence++;
        carried[(int) (sequence % REMEMBERED)] = exports();
        if (acknowledged < exports()) unacknowledgedNotices++;
        long[] held = exportAll ? new long[0] : statement.held.toArray();
        var update = new RootUpdateMessage(sequence, statement.resolved, exportAll, held, sent.toArray());
        leader.send(program.frame(lane.shard, update));
    }
}
