package io.driftwood.node;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.shard.access.Sealer;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.security.MessageDigest;

/** A program's key is an HMAC of its id under the cluster's secret, so any node can check it without asking anybody. */
final class ProgramKeys {
    private static final int CACHED = 1024;

    private final Sealer sealer;
    private final int[] programs = new int[CACHED];
    private final long[] keys = new long[CACHED];

    ProgramKeys(byte[] secret) {
        sealer = new Sealer(secret);
    }

    long of(int program) {
        int slot = program & CACHED - 1;
        if (programs[slot] != program) {
            programs[slot] = program;
            keys[slot] = sealer.sealOf(new Writer().i32(program));
        }
        return keys[slot];
    }

    /** T5: a fence that a program can carry to the shards, and cannot turn against a live one. It is longer than any id. */
    byte[] seal(ExpiredPrograms fence) {
        Writer out = new Writer();
        fence.write(out);
        return out.i64(sealer.sealOf(out)).toArray();
    }

    ExpiredPrograms unseal(byte[] sealed) {
        ExpiredPrograms fence = ExpiredPrograms.read(Reader.of(sealed));
        if (!MessageDigest.isEqual(seal(fence), sealed))
            throw new MalformedException("that is not a fence of this cluster");
        return fence;
    }

    /** D2: no program is given this, since it is the seal of neither an id nor a fence. */
    long forRecalls(long cluster) {
        return sealer.sealOf(new Writer().string("recalls").i64(cluster));
    }

    boolean isValid(int program, long key) {
        return program > 0 && of(program) == key;
    }
}
