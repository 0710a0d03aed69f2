package io.driftwood.wire;

import java.util.Map;

/**
 * The versions of the protocol that a process speaks. The protocol is all that nodes and programs send, and all that groups keep in their
 * logs and checkpoints. A release that changes it also speaks the version before, so that a cluster can be upgraded while it runs.
 *
 * <ol>
 *   <li>One version is <em>in force</em>, which the map names. Every process keeps to that, whatever else it speaks. So any of them can
 *       go back to the earlier release (U1).
 *   <li>An operator finishes the upgrade. The coordinator then raises the version in the map, if every node and program speaks the
 *       next one (U2). The entry with that map is where the directory switches.
 *   <li>Each shard's leader, once it has that map, puts a record in the shard's own log. Members learn of maps at different moments, so
 *       what an entry does may depend only on that record, and never on the map (U3).
 *   <li>A node that has the map stops offering the earlier version in its hellos, and closes its connections with those that speak no
 *       other.
 *   <li>A node may go back just after step 2 has counted it, and be sent the map or the record by a peer that has yet to take step 4. It
 *       stops there, as it does on a disk that has either (U4). To its groups that is a crash.
 * </ol>
 */
public record VersionRange(int oldest, int newest) {
    /** The first with which a cluster could be upgraded while it ran. It is in force in a log until an entry says otherwise. */
    public static final int FIRST = 9;

    /** This build's. CONTRIBUTING.md says when and how to raise them. */
    public static final VersionRange SPOKEN = new VersionRange(11, 12);

    private static final Map<Integer, String> RELEASE_THAT_RAISES =
            Map.of(FIRST, "0.1.0 (commit d0293a16)", 10, "0.2.0 (commit 6d3f2db9)");

    public boolean contains(int version) {
        return oldest <= version && version <= newest;
    }

    public boolean overlaps(VersionRange other) {
        return oldest <= other.newest && other.oldest <= newest;
    }

    /**
     * What is left to offer once that version is in force.
     *
     * @throws IllegalArgumentException if it is not one of these
     */
    public VersionRange from(int inForce) {
        checkCanRun(inForce);
        return new VersionRange(inForce, newest);
    }

    /** @throws IllegalArgumentException if that version is not one of these */
    public void checkCanRun(int inForce) {
        checkCanRead(inForce);
        if (inForce < oldest) throw new IllegalArgumentException(whyTooOld(inForce));
    }

    /** What to do about a cluster whose version is earlier than these. */
    public String whyTooOld(int inForce) {
        String release = RELEASE_THAT_RAISES.get(inForce);
        String next = release == null
                ? ""
                : " First run every node on release " + release + ", and run its `driftwood finish-upgrade`."
                        + " Or give a backup, or a copy of the stopped cluster, to this release's `driftwood restore`.";
        return "This cluster uses protocol version " + inForce + ", and this build speaks " + this
                + ". Upgrade by one release at a time, and run `driftwood finish-upgrade` after each." + next;
    }

    /**
     * What is stored may be of any earlier version, since an idle shard keeps its checkpoint for ever.
     *
     * @throws IllegalArgumentException if that version is later than these
     */
    public void checkCanRead(int stored) {
        if (stored > newest)
            throw new IllegalArgumentException(
                    "This cluster's data is in protocol version " + stored + ", and this build speaks " + this
                            + ". An upgrade can't be taken back once it has been finished: run the later release.");
    }

    public void write(Writer out) {
        out.u16(oldest).u16(newest);
    }

    public static VersionRange read(Reader in) {
        return new VersionRange(in.u16(), in.u16());
    }

    @Override
    public String toString() {
        return oldest == newest ? String.valueOf(oldest) : oldest + " to " + newest;
    }
}
