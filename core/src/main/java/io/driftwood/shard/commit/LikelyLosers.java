package io.driftwood.shard.commit;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;

/**
 * Keeps the effects of commits that are about to lose out of a leader's log. When a few objects are busy, a third of all commits
 * may lose, and each would be sent to every member and written to every disk for nothing.
 *
 * <ol>
 *   <li>The leader remembers a hash of each guard that a commit's own first edit will make false.
 *   <li>A later commit with such a guard is logged as a {@link RequestKind#LIKELY_LOSER}, which has only the guards up to that one.
 *   <li>Every member judges those guards in their turn. If one fails, the outcome is just what the whole commit's would have been.
 *   <li>If they all hold, the guess was wrong. The outcome is BUSY, the program sends the commit again, and the leader forgets its hashes.
 * </ol>
 *
 * <p>So no answer rests on a guess. A wrong one costs a round trip, and guesses are made only while conflicts are common and wrong guesses rare.
 */
public final class LikelyLosers {
    /** A commit with more guards is left alone. It may lose by any of them, so its edits say little. */
    private static final int MAX_GUARDS = 4;

    /** A few times the commits that are in flight, and small enough to stay in the cache. */
    private static final int TABLE_BITS = 10;

    // Each commit that wins costs a point, so the score rises only while over one in seventeen loses.
    private static final int CONFLICT_POINTS = 16;
    private static final int WRONG_GUESS_POINTS = 256 * CONFLICT_POINTS;
    private static final int MIN_POINTS_TO_GUESS = 8 * CONFLICT_POINTS;
    private static final int MAX_POINTS = 4 * WRONG_GUESS_POINTS;
    private static final int MIN_POINTS = -16 * WRONG_GUESS_POINTS;

    private static final int[] NO_TABLE = {};

    private final Reader request = new Reader();

    /** Where each of the request's guards begins, and its hash. */
    private final int[] starts = new int[MAX_GUARDS];

    private final long[] hashes = new long[MAX_GUARDS];

    private int[] table = NO_TABLE;
    private int points;

    /** A commit has lost. None of this is replicated, and a follower keeps the score only in case it comes to lead. */
    void conflicted() {
        points = Math.min(MAX_POINTS, points + CONFLICT_POINTS);
    }

    void committed() {
        if (points > 0) points--;
    }

    void guessedWrong() {
        points = Math.max(MIN_POINTS, points - WRONG_GUESS_POINTS);
        table = NO_TABLE;
    }

    /** Copies requests, whose framing has been checked, on their way into the log. The copy is never the longer. */
    public void copy(Reader requests, Writer out) {
        byte[] bytes = requests.array();
        int copiedTo = requests.position();
        if (points < MIN_POINTS_TO_GUESS) requests.skip(requests.remaining());
        else if (table == NO_TABLE) table = new int[1 << TABLE_BITS];
        while (requests.hasMore()) {
            int start = request.slice(requests, requests.i32()).position();
            if (!isLikelyToLose()) continue;
            int length = request.position() - start;
            out.raw(bytes, copiedTo, start - Integer.BYTES - copiedTo);
            out.i32(length).code(RequestKind.LIKELY_LOSER).raw(bytes, start + 1, length - 1);
            copiedTo = requests.position();
        }
        out.raw(bytes, copiedTo, requests.position() - copiedTo);
    }

    /** If so, the request is left just after the guard that will fail. */
    private boolean isLikelyToLose() {
        try {
            if (RequestKind.read(request) != RequestKind.COMMIT) return false;
            RequestKind.COMMIT.skipHead(request);
            for (int guards = 0; request.hasMore(); guards++) {
                int start = request.position();
                Op op = Op.read(request);
                if (guards == MAX_GUARDS || !skipGuard(op)) {
                    if (op == Op.SET_REF || op == Op.SET_LONG || op == Op.SET_IMAGE) noteEdit(op, guards);
                    return false;
                }
                long hash = hash(request.array(), start, request.position());
                if (table[place(hash)] == fingerprint(hash)) return request.hasMore();
                starts[guards] = start;
                hashes[guards] = hash;
            }
        } catch (MalformedException refusedWhenItIsApplied) {
            return false;
        }
        return false;
    }

    /** False, without moving, unless it is a guard of a field or an image. */
    private boolean skipGuard(Op op) {
        if (op != Op.EXPECT_REF && op != Op.EXPECT_LONG && op != Op.EXPECT_IMAGE) return false;
        request.skip(Long.BYTES);
        if (op == Op.EXPECT_IMAGE) ObjectLayout.skip(request);
        else request.skip(Integer.BYTES + Long.BYTES);
        return true;
    }

    private void noteEdit(Op edit, int guards) {
        byte[] bytes = request.array();
        long target = request.i64();
        int field = request.i32();
        int fieldGuard = (edit == Op.SET_REF ? Op.EXPECT_REF : Op.EXPECT_LONG).code();
        for (int i = 0; i < guards; i++) {
            int at = starts[i];
            boolean isOfField =
                    edit != Op.SET_IMAGE && bytes[at] == fieldGuard && Bytes.i32(bytes, at + 1 + Long.BYTES) == field;
            if (Bytes.i64(bytes, at + 1) == target && (isOfField || bytes[at] == Op.EXPECT_IMAGE.code()))
                table[place(hashes[i])] = fingerprint(hashes[i]);
        }
    }

    /** A guard is longer than a long, so the last that is read can overlap the one before. */
    private static long hash(byte[] bytes, int from, int to) {
        long hash = 0;
        for (int at = from; at < to; at += Long.BYTES)
            hash = (Long.rotateLeft(hash, 29) ^ Bytes.i64(bytes, Math.min(at, to - Long.BYTES))) * 0x9E3779B97F4A7C15L;
        return (hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L;
    }

    private static int place(long hash) {
        return (int) (hash >>> (Long.SIZE - TABLE_BITS));
    }

    private static int fingerprint(long hash) {
        return (int) (hash >>> 16);
    }
}
