package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.RequestListener;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one of the program's loops holds, as the layers above see it. {@link RootTable} lists it all, {@link RootReport} tells the
 * global mark, and {@link RootUpdates} tells each shard's local collector.
 */
public final class ProgramRoots implements RequestListener {
    private final RootTable table = new RootTable();
    private final RootReport report;
    private final RootUpdates updates;

    private final JointReport joint;
    private final LentSets lent;

    /** @param first those of the program's first loop, unless this is it */
    public ProgramRoots(
            ProgramLoop loop, MessageEncoder encoder, ShardSessions sessions, @Nullable ProgramRoots first) {
        joint = first == null ? new JointReport(encoder) : first.joint;
        updates = new RootUpdates(loop, encoder, table, sessions);
        report = new RootReport(loop, encoder, table, sessions, joint);
        lent = new LentSets(loop, joint::loop, this::release, updates);
        joint.add(report);
    }

    /** Only the first loop may use it. */
    public JointReport jointReport() {
        return joint;
    }

    public RootReport report() {
        return report;
    }

    public RootUpdates updates() {
        return updates;
    }

    /** The reference must be held already, or be from the reply that is being read. A released set holds nothing. */
    public void hold(RootSet rootSet, long ref) {
        if (rootSet.released) return;
        table.hold(rootSet, ref);
        report.acquired(ref);
    }

    /** Holds all that an image points to. */
    public void holdEdges(RootSet rootSet, byte[] bytes, int imageAt) {
        if (rootSet.released) return;
        int from = imageAt + ObjectLayout.refOffset(0);
        int to = imageAt + ObjectLayout.refOffset(ObjectLayout.refs(Bytes.i64(bytes, imageAt)));
        if (!report.isMarkingReply() && table.holdIfRoom(rootSet, bytes, from, to)) return;
        for (int at = from; at < to; at += Long.BYTES) {
            long ref = Bytes.i64(bytes, at);
            if (ref != Refs.NULL) hold(rootSet, ref);
        }
    }

    /** Releases a scope's set, which other loops may have borrowed from. */
    public void close(RootSet rootSet) {
        lent.close(rootSet);
    }

    public void release(RootHolder holder) {
        table.release(holder);
        if (holder.listed) updates.pollSoon();
    }

    /** From now on, all that is in the holder is held. */
    void list(RootHolder holder) {
        table.add(holder);
    }

    /** A listed holder has been given a reference from the reply that is being read. */
    void acquired(long ref) {
        report.acquired(ref);
    }

    /** The reference has just been taken out of one holder, and goes in a root set. */
    void move(long ref, RootHolder from, RootSet to) {
        table.removed(from, ref);
        hold(to, ref);
    }

    /** How many references the program's scopes hold. */
    public long handles() {
        return table.handles();
    }

    /** Does a slice of the scan, if there is one. True if more remains. */
    public boolean scanSome() {
        // T6: a lent set may be the last that can tell the mark of a reference, so it must last until this loop's
        // instant.
        report.catchUp();
        boolean more = lent.releaseSome();
        return table.step() || more;
    }

    /** Every request that has not ended, wherever it is waiting. */
    public List<Request> requests() {
        List<Request> requests = new ArrayList<>();
        for (RootHolder holder : table.holders()) if (holder instanceof HeldRequest held) requests.add(held.request);
        return requests;
    }

    @Override
    public Request.Hold submitted(Request request) {
        HeldRequest held = new HeldRequest(request);
        table.add(held);
        return held;
    }

    @Override
    public void exporting(long ref, boolean isNew) {
        if (isNew) updates.exportNew(ref);
        else updates.export(ref);
    }

    private final class HeldRequest extends RootHolder implements Request.Hold {
        final Request request;

        HeldRequest(Request request) {
            this.request = request;
        }

        @Override
        int size() {
            return request.refCount();
        }

        @Override
        long get(int index) {
            return request.heldRef(index);
        }

        @Override
        public void release() {
            table.release(this);
            updates.pollSoon();
        }
    }
}
