package io.driftwood.shard.access;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Writer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A keyed hash, by which nodes know that what a program shows them came from one of their own. */
public final class Sealer {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    public Sealer(byte[] secret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret, ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has " + ALGORITHM, e);
        }
    }

    public long sealOf(Writer message) {
        return Bytes.i64(mac.doFinal(message.toArray()), 0);
    }
}
