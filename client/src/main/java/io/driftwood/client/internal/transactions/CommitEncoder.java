package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.Request.Use;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Writes a plan's guards, edits and puts into its requests, in the order that {@link CommitWriter} asks for. */
final class CommitEncoder {
    private static final int NAME_BITS = 20;
    private static final int FEW = 16;

    private final NewObjects created;
    private final long[] blanks;
    private final ForwardingCache forwarding;

    /** For each new object, its shard and slot above its name. They ascend, so each shard's are together. */
    private final long[] puts;

    /** @param blanks by the name of the object that each is for */
    CommitEncoder(NewObjects created, long[] blanks, ForwardingCache forwarding) {
        this.created = created;
        this.blanks = blanks;
        this.forwarding = forwarding;
        puts = new long[blanks.length];
        for (int name = 0; name < puts.length; name++) {
            Invariants.check(blanks[name] != Refs.NULL, "X1: every new object has a blank");
            puts[name] = ((blanks[name] >>> Refs.GENERATION_BITS) << NAME_BITS) | name;
        }
        sort(puts);
    }

    /** For a few, the JDK's sort spends longer on getting its vector unit going than this does in all. */
    private static void sort(long[] values) {
        if (values.length > FEW) {
            Arrays.sort(values);
            return;
        }
        for (int sorted = 1; sorted < values.length; sorted++) {
            long next = values[sorted];
            int at = sorted;
            for (; at > 0 && values[at - 1] > next; at--) values[at] = values[at - 1];
            values[at] = next;
        }
    }

    void writeGuardsAndEdits(List<Access> guards, List<Access> edits, Request request) {
        for (int i = 0; i < guards.size(); i++) guards.get(i).addTo(request, blanks);
        if (edits.size() > 1) {
            // The sort is stable, so the edits of one object stay in the order in which they were made.
            edits = new ArrayList<>(edits);
            edits.sort(Comparator.comparingLong(edit -> forwarding.locationOf(edit.object())));
            request.beginAscendingTargets();
        }
        for (int i = 0; i < edits.size(); i++) edits.get(i).addTo(request, blanks);
    }

    /** X1: for the home, which delivers those of other shards. */
    void writeAllPuts(Request request) {
        writePuts(0, puts.length, request);
    }

    void writePutsOf(int shard, Request request) {
        writePuts(firstPutFrom(shard), firstPutFrom(shard + 1), request);
    }

    int bytesOfPutsOf(int shard) {
        return bytesOfPuts(firstPutFrom(shard), firstPutFrom(shard + 1));
    }

    int bytesOfAllPuts() {
        return 1 + Long.BYTES * puts.length + (int) created.bytes();
    }

    private int firstPutFrom(int shard) {
        int found = Arrays.binarySearch(puts, ((long) shard * Refs.MAX_SLOTS) << NAME_BITS);
        return found < 0 ? ~found : found;
    }

    private int nameOf(int put) {
        return (int) puts[put] & ((1 << NAME_BITS) - 1);
    }

    private int bytesOfPuts(int from, int to) {
        int bytes = 1;
        for (int put = from; put < to; put++) bytes += Long.BYTES + created.image(nameOf(put)).length;
        return bytes;
    }

    private void writePuts(int from, int to, Request request) {
        if (from < to) CommitWriter.beginPuts(request.ops);
        for (int put = from; put < to; put++) {
            int name = nameOf(put);
            // L2: a blank that is posted is exported, like any reference that another shard will keep.
            request.ref(blanks[name], Use.PUT);
            writeImage(request, created.image(name), blanks, to - from == puts.length);
        }
    }

    /**
     * Copies an image, with blanks in place of its names.
     *
     * @param hasAllPuts whether the request holds and exports every one of those blanks anyway, as a put
     */
    static void writeImage(Request request, byte[] image, long[] blanks, boolean hasAllPuts) {
        Writer out = request.ops;
        int at = out.length() + ObjectLayout.refOffset(0);
        byte[] bytes = out.raw(image, 0, image.length).array();
        for (int left = ObjectLayout.refs(Bytes.i64(image, 0)); left > 0; left--, at += Long.BYTES) {
            long ref = Bytes.i64(bytes, at);
            boolean isName = Refs.isName(ref);
            if (isName) Bytes.putI64(bytes, at, blanks[Refs.slot(ref)]);
            if (isName ? !hasAllPuts : ref != Refs.NULL) request.noteRefAt(at, Use.VALUE);
        }
    }
}
