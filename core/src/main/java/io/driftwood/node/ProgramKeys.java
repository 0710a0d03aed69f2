package io.driftwood.node;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A program's key is an HMAC of its id under the cluster's secret, so any node can check it without asking anybody. */
final class ProgramKeys {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int CACHED = 1024;

    private final Mac mac;
    private final int[] programs = new int[CACHED];
    private final long[] keys = new long[CACHED];

    ProgramKeys(byte[] secret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret, ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has " + ALGORITHM, e);
        }
    }

    long of(int program) {
        int slot = program & CACHED - 1;
        if (programs[slot] != program) {
            programs[slot] = program;
            keys[slot] = Bytes.i64(mac.doFinal(new Writer().i32(program).toArray()), 0);
        }
        return keys[slot];
    }

    /** T5: a fence that a program can carry to the shards, and cannot turn against a live one. It is longer than any id. */
    byte[] seal(ExpiredPrograms fence) {
        Writer out = new Writer();
        fence.write(out);
        return out.i64(Bytes.i64(mac.doFinal(out.toArray()), 0)).toArray();
    }

    ExpiredPrograms unseal(byte[] sealed) {
        ExpiredPrograms fence = ExpiredPrograms.read(Reader.of(sealed));
        if (!MessageDigest.isEqual(seal(fence), sealed))
            throw new MalformedException("that is not a fence of this cluster");
        return fence;
    }

    boolean isValid(int program, long key) {
        return program > 0 && of(program) == key;
    }
}
