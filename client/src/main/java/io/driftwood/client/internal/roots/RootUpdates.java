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

    private final ProgramLoop loop;
    private final RootTable table;
    private final ByShard<BorrowedRefs> borrowed = new ByShard<>();

    /** An export lasts for the object's life, and is repeated until it is acknowledged, so once is enough. */
    private final RefFilter exported = new RefFilter(13);

    private boolean polling;
    private long visited;
    private long nextScanNs;

    RootUpdates(ProgramLoop loop, MessageEncoder encoder, RootTable table, ShardSessions sessions) {
        this.loop = loop;
        this.table = table;
        sessions.listen(session -> borrowed.add(session.shard, new BorrowedRefs(loop, encoder, this, session)));
        nextScanNs = loop.now();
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

    void pollSoon() {
        if (polling) return;
        polling = true;
        loop.after(POLL_NS, this::poll);
    }

    private void poll() {
        polling = false;
        boolean mayScan = !table.isScanning() && loop.now() - nextScanNs >= 0;
        boolean scan = false;
        for (BorrowedRefs refs : borrowed.all()) {
            refs.poll();
            if (refs.isUnsettled()) pollSoon();
            if (!mayScan || !refs.isDue()) continue;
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
        for (BorrowedRefs refs : borrowed.all()) refs.finishScan();
    }

    @Override
    public void abandoned() {
        for (BorrowedRefs refs : borrowed.all()) refs.abandonScan();
    }
}
