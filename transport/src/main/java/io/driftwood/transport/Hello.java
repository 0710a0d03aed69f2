package io.driftwood.transport;

import io.driftwood.platform.Link.Role;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The first frame of a connection: {@code magic:i32 version:u16 role:u8 advertised:string token:string process:i64}.
 * The answer is {@code magic:i32 version:u16 refusal:string process:i64}. A welcome has no refusal, and ends with {@code advertised:string}. The magic, the
 * version and the refusal keep their form in every version, so that any two versions can tell each other that they differ.
 *
 * @param advertised the address of the node that connects; empty for a program or an operator
 * @param process a node's random number for as long as it runs, by which its two connections to a peer are paired
 */
record Hello(Role role, String advertised, String token, long process) {
    static final int VERSION = 9;
    static final int MAX_BYTES = 1024;

    /** Begins a refusal that may not hold for long. */
    static final String BUSY = "busy: ";

    private static final int MAGIC = 0x54465244; // "DRFT"

    Writer write() {
        return new Writer()
                .i32(MAGIC)
                .u16(VERSION)
                .code(role)
                .string(advertised)
                .string(token)
                .i64(process);
    }

    static Hello read(Reader in) {
        int version = version(in);
        if (version != VERSION)
            throw new MalformedException("this node speaks protocol version " + VERSION + ", not " + version);
        return new Hello(Role.read(in), in.string(), in.string(), in.i64());
    }

    Writer answer(String refusal) {
        Writer answer = new Writer().i32(MAGIC).u16(VERSION).string(refusal).i64(process);
        return refusal.isEmpty() ? answer.string(advertised) : answer;
    }

    static String readRefusal(Reader in) {
        version(in);
        return in.string();
    }

    private static int version(Reader in) {
        if (in.i32() != MAGIC) throw new MalformedException("the peer does not speak Driftwood's protocol");
        return in.u16();
    }

    Hello showing(String token) {
        return new Hello(role, advertised, token, process);
    }

    @Override
    public String toString() {
        return role + " " + advertised; // never the token
    }
}
