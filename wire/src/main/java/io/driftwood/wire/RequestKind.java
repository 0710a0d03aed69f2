package io.driftwood.wire;

import org.jspecify.annotations.Nullable;

/**
 * The first byte of a request that is not a batch. A batch begins with the code of an {@link Op}, and those are all
 * lower. {@link CommitWriter} says what {@code changes} are. Each kind may be sent only in a WRITE frame.
 */
public enum RequestKind implements Coded {
    /** {@code ignoresClaims:bool changes ->}. Commits a transaction that needs no other shard's vote (X1). */
    COMMIT(64),
    /**
     * {@code transaction:i64 home:u16 patienceMs:u16 ignoresClaims:bool changes ->}. Checks the changes, locks what they
     * name, and keeps the edits until the decision (X5). Its puts are made at once, and must all be on this shard.
     */
    PREPARE(65),
    /**
     * {@code transaction:i64 count:u16 participant:u16... ignoresClaims:bool changes ->}. A COMMIT that also commits what
     * the participants have prepared (X6). They are in ascending order.
     */
    DECIDE(66),
    /** {@code transaction:i64 ->}. To a shard that may have prepared, from a program that will never commit. */
    ABORT(67),
    /**
     * {@code class:u8 least:u16 most:u16 -> (word:i32 generation:i32 mask:i64)...}. Leases blanks whose cells are of that
     * size class (X1). It grants the least or is refused, and goes on towards the most while the shard can spare them.
     * Each part of its results is a {@link RefWord}.
     */
    LEASE_REFS(68),

    /**
     * {@code ignoresClaims:bool guard... ->}. What a leader logs in place of a COMMIT that it expects to lose. It ends as that would
     * have if a guard fails, and is BUSY if none does. Programs have no use for it.
     */
    LIKELY_LOSER(69),
    /**
     * {@code name:string ref:i64 seen:i64 -> recalls:i64 shards:i64[]}. Promises that the root goes on pointing there until each of
     * the shards in that bitmap has noted a later recall (D1). It is a CONFLICT if the root points elsewhere, or is being recalled.
     */
    DELEGATE_ROOT(72),
    /**
     * {@code name:string holdMs:u16 -> recall:i64 shards:i64[] news}. Numbers a recall of the root, or gives 0 if it
     * is not delegated. The news is what to tell each of the shards. For so long, the root is not delegated again.
     */
    BEGIN_RECALL(73),
    /**
     * {@code recalls:i64 root:i64[] seal:i64 -> isNoted:bool}. Tells a shard how many recalls there have been, and the keys of the latest
     * ones' roots. Version 9 has no seal.
     */
    NOTE_RECALLS(74),
    /** {@code name:string recall:i64 ->}. Every shard has noted that recall. Unless the root has been delegated since, it may now change. */
    END_RECALL(75),
    /**
     * {@code frame:i64 index:u16 request -> its results}. Since version 10. Runs a request of any other kind, or a batch, only if an earlier
     * one of the session has run (T2): see {@link RequestPlace}. Otherwise it is CHANNEL_FULL if that one was, and else BUSY.
     */
    BEHIND(76);

    private static final Codes<RequestKind> CODES = Codes.of(RequestKind.class);

    private final int code;

    RequestKind(int code) {
        this.code = code;
    }

    /** Moves past the kind that begins a request. If the request is a batch, it returns null and does not move. */
    public static @Nullable RequestKind read(Reader request) {
        boolean isBatch = !request.hasMore() || request.array()[request.position()] < COMMIT.code;
        return isBatch ? null : CODES.read(request);
    }

    /** Moves from just after the kind to the first of the request's changes, or to its end if it has none. */
    public void skipHead(Reader request) {
        switch (this) {
            case COMMIT, LIKELY_LOSER -> request.skip(1);
            case PREPARE -> request.skip(Long.BYTES + 2 * Short.BYTES + 1);
            case DECIDE -> {
                request.skip(Long.BYTES);
                request.skip(Short.BYTES * request.u16() + 1);
            }
            case ABORT, LEASE_REFS, DELEGATE_ROOT, BEGIN_RECALL, NOTE_RECALLS, END_RECALL, BEHIND ->
                request.skip(request.remaining());
        }
    }

    @Override
    public int code() {
        return code;
    }
}
