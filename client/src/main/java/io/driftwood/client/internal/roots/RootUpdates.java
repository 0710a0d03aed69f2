package io.driftwood.client.internal.roots;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.common.RefFilter;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.wire.Refs;

/** Paces the root updates of L2. One scan of the roots serves every shard that is due, and an idle program makes none. */
public final class RootUpdates implements RootTable.Scanner {
    private static final long POLL_NS = 100 * MS;

    /** Rest after a scan for each reference in it, which keeps scans to about a hundredth of the loop's time. */
    private static final long REST_NS = 1000;

    /**
     * Shards that have lent little are told in rounds, which are so far apart for each shard in use. Among hundreds one would be due
     * at every poll, and each would be sent a list for every few requests (journal/planner-among-shards.md).
     */
    private static final long ROUND_NS_PER_SHARD = 5 * MS;

    // A shard that has answered so many requests need not wait for a round. The more a scan visits, the more it takes
    // to earn one.
    private static final int MIN_BUSY_REQUESTS = 256;
    static final int MAX_BUSY_REQUESTS = 4096;
    private static final int REFS_PER_BUSY_REQUEST = 32;

    private final ProgramLoop loop;
    private final RootTable table;
    private final ByShard<BorrowedRefs> borrowed = new ByShard<>();

    /** An export lasts for the object's life, and is repeated until it is acknowledged, so once is enough. */
    private final RefFilter exported = new RefFilter(13);

    private boolean polling;
    private long visited;
    private long nextScanNs;
    private long nextRoundNs;
    private int busyRequests = MIN_BUSY_REQUESTS;

    RootUpdates(ProgramLoop loop, MessageEncoder encoder, RootTable table, ShardSessions sessions) {
        this.loop = loop;
        this.table = table;
        sessions.listen(session -> borrowed.add(session.shard, new BorrowedRefs(loop, encoder, this, session)));
        nextScanNs = loop.now();
        nextRoundNs = loop.now();
    }

    /** The reference is in a request to another shard than its own. */
    void export(long ref) {
        BorrowedRefs home = borrowed.find(Refs.shard(ref));
        if (home != null && home.mayHaveLent() && exported.add(ref)) home.export(ref);
    }

    /** The same for one that is no repeat. In the filter it would only push out those that are. */
    void exportNew(long ref) {
        BorrowedRefs home = borrowed.find(Refs.shard(ref));
        if (home != null && home.mayHaveLent()) home.export(ref);
    }

    public void acknowledged(int shard, long sequence) {
        borrowed.get(shard).acknowledged(sequence);
    }

    /** Changes whenever the program lets go of something. */
    long releases() {
        return table.releases();
    }

    int busyRequests() {
        return busyRequests;
    }

    void pollSoon() {
        if (polling) return;
        polling = true;
        loop.after(POLL_NS, this::poll);
    }

    private void poll() {
        polling = false;
        boolean mayScan = !table.isScanning() && loop.now() - nextScanNs >= 0;
        boolean isRound = mayScan && loop.now() - nextRoundNs >= 0;
        if (isRound) nextRoundNs = loop.now() + borrowed.all().size() * ROUND_NS_PER_SHARD;
        boolean scan = false;
        for (BorrowedRefs refs : borrowed.all()) {
            refs.poll();
            if (refs.isUnsettled()) pollSoon();
            if (!mayScan || !refs.isDue(isRound)) continue;
            refs.beginScan();
            scan = true;
        }
        if (!scan) return;
        visited = 0;
        table.beginScan(this);
    }

    @Override
    public void visit(long ref) {
        visited++;
        BorrowedRefs refs = borrowed.find(Refs.shard(ref));
        if (refs != null) refs.visit(ref);
    }

    @Override
    public void finished() {
        nextScanNs = loop.now() + visited * REST_NS;
        busyRequests = (int) Math.max(MIN_BUSY_REQUESTS, Math.min(MAX_BUSY_REQUESTS, visited / REFS_PER_BUSY_REQUEST));
        for (BorrowedRefs refs : borrowed.all()) refs.finishScan();
    }

    @Override
    public void abandoned() {
        for (BorrowedRefs refs : borrowed.all()) refs.abandonScan();
    }
}
