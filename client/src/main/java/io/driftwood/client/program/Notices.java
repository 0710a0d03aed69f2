package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.wire.Refs;

/** Paces the notices of L2. One scan of the roots serves every shard that is due, and an idle program makes none. */
final class Notices implements Roots.Scanner {
    private static final long POLL_NS = 100 * MS;

    /** Rest after a scan for each reference in it, which keeps scans to about a hundredth of the loop's time. */
    private static final long REST_NS = 1000;

    private final Program program;

    /** An export lasts for the object's life, and is repeated until it is acknowledged, so once is enough. */
    private final Recent exported = new Recent(13);

    private boolean polling;
    private long visited;
    private long nextScanNs;

    Notices(Program program) {
        this.program = program;
        nextScanNs = program.now();
    }

    /** The reference is in a request to another shard than its own. */
    void export(long ref) {
        Lane home = program.lanes.find(Refs.shard(ref));
        if (home != null && home.loans.mayHaveLent() && exported.add(ref)) home.loans.export(ref);
    }

    void pollSoon() {
        if (polling) return;
        polling = true;
        program.after(POLL_NS, this::poll);
    }

    private void poll() {
        polling = false;
        boolean mayScan = !program.roots.isScanning() && program.now() - nextScanNs >= 0;
        boolean scan = false;
        for (Lane lane : program.lanes.all()) {
            lane.loans.poll();
            if (lane.loans.isUnsettled()) pollSoon();
            if (!mayScan || !lane.loans.isDue()) continue;
            lane.loans.beginScan();
            scan = true;
        }
        if (!scan) return;
        visited = 0;
        program.roots.beginScan(this);
    }

    @Override
    public void visit(long ref) {
        visited++;
        Lane lane = program.lanes.find(Refs.shard(ref));
        if (lane != null) lane.loans.visit(ref);
    }

    @Override
    public void finished() {
        nextScanNs = program.now() + visited * REST_NS;
        for (Lane lane : program.lanes.all()) lane.loans.finishScan();
    }

    @Override
    public void abandoned() {
        for (Lane lane : program.lanes.all()) lane.loans.abandonScan();
    }
}
