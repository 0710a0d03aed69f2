package io.driftwood.transport;

import io.driftwood.platform.Link.Role;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;

/**
 * The first frame of a connection: {@code magic:i32 oldest:u16 role:u8 advertised:string token:string process:i64 newest:u16}.
 * It offers a range of versions, and one that offers only one may leave out the last field.
 * The answer is {@code magic:i32 newest:u16 refusal:string process:i64}. A welcome has no refusal, and goes on with {@code advertised:string}, and
 * from version 11 with {@code cluster:string clusterId:i64}. Both keep their form in every version, but for fields at the end, so that any two can tell whether they have one in common.
 *
 * @param advertised the address of the node that connects; empty for a program or an operator
 * @param process a node's random number for as long as it runs, by which its two connections to a peer are paired
 * @param cluster the name that a node gives in its welcomes. It is no part of the hello, and nor is the id
 */
record Hello(
        Role role,
        String advertised,
        String token,
        long process,
        VersionRange versions,
        String cluster,
        long clusterId) {
    static final int MAX_BYTES = 1024;

    /** Begins a refusal that may not hold for long. */
    static final String BUSY = "busy: ";

    private static final int MAGIC = 0x54465244; // "DRFT"

    Hello(Role role, String advertised, String token, long process) {
        this(role, advertised, token, process, VersionRange.SPOKEN, "", 0);
    }

    Writer write() {
        return new Writer()
                .i32(MAGIC)
                .u16(versions.oldest())
                .code(role)
                .string(advertised)
                .string(token)
                .i64(process)
                .u16(versions.newest());
    }

    /** @throws MalformedException if it offers none of our versions */
    static Hello read(Reader in, VersionRange ours) {
        int oldest = version(in);
        // The rest of an earlier release's hello may have another form.
        if (oldest < VersionRange.FIRST) throw mismatch(ours, new VersionRange(oldest, oldest));
        var hello = new Hello(
                Role.read(in),
                in.string(),
                in.string(),
                in.i64(),
                new VersionRange(oldest, in.hasMore() ? Math.max(oldest, in.u16()) : oldest),
                "",
                0);
        if (!ours.overlaps(hello.versions)) throw mismatch(ours, hello.versions);
        return hello;
    }

    private static MalformedException mismatch(VersionRange ours, VersionRange theirs) {
        return new MalformedException("this node speaks protocol version " + ours + ", not " + theirs);
    }

    Writer answer(String refusal) {
        Writer answer =
                new Writer().i32(MAGIC).u16(versions.newest()).string(refusal).i64(process);
        return refusal.isEmpty() ? answer.string(advertised).string(cluster).i64(clusterId) : answer;
    }

    static String readRefusal(Reader in) {
        version(in);
        return in.string();
    }

    /** The newest version that an answer's sender speaks. The answer is left unread. */
    static int newestIn(Reader answer) {
        return version(new Reader().wrap(answer.array(), answer.position(), answer.remaining()));
    }

    private static int version(Reader in) {
        if (in.i32() != MAGIC) throw new MalformedException("the peer does not speak Driftwood's protocol");
        return in.u16();
    }

    Hello showing(String token) {
        return new Hello(role, advertised, token, process, versions, cluster, clusterId);
    }

    Hello offering(VersionRange next, String name, long id) {
        return new Hello(role, advertised, token, process, next, name, id);
    }

    @Override
    public String toString() {
        return role + " " + advertised; // never the token
    }
}
