package io.driftwood.server;

import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.OwnerOnly;
import io.driftwood.transport.CertificateLife;
import io.driftwood.transport.Credentials;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Makes a cluster's credentials: a directory for each of its nodes, its programs and its operators. The authority's key
 * signs the nodes' one certificate and is then forgotten, so there is no master secret to guard.
 */
public final class Certificates {
    public static final String NODE = "node";
    public static final String PROGRAM = "program";
    public static final String OPERATOR = "operator";

    /** A node whose clock is outside a certificate's life talks to nobody, and clocks may say anything. */
    public static final Duration FOR_EVER = Duration.ofDays(3_000_000);

    /** RFC 5280's word for no end. */
    private static final Instant LAST = Instant.parse("9999-12-31T23:59:59Z");

    private final SecureRandom random = new SecureRandom();
    private final X500Name authorityName = new X500Name(CertificateLife.authorityName(secret(8), Instant.now()));
    private final KeyPair authorityKeys = keys();
    private final Duration life;

    private Certificates(Duration life) throws GeneralSecurityException {
        this.life = life;
    }

    public static void make(Path directory, Duration life) throws IOException {
        for (String name : new String[] {NODE, PROGRAM, OPERATOR}) {
            if (FileChecks.exists(directory.resolve(name)))
                throw new IllegalArgumentException(directory + " already has credentials, and they are never replaced");
        }
        try {
            new Certificates(life).write(directory);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("this JDK cannot make P-256 certificates", e);
        }
    }

    private void write(Path directory) throws IOException, GeneralSecurityException, OperatorCreationException {
        String authority = certificate(authorityName, authorityKeys);
        for (String name : new String[] {NODE, PROGRAM, OPERATOR}) {
            DurableFiles.createDirectories(directory.resolve(name), OwnerOnly.DIRECTORY);
            DurableFiles.write(directory.resolve(name).resolve(Credentials.AUTHORITY_FILE), authority);
        }
        Path node = directory.resolve(NODE);
        KeyPair nodeKeys = keys();
        DurableFiles.write(
                node.resolve(Credentials.CERTIFICATE_FILE),
                certificate(new X500Name(Credentials.NODE_SUBJECT), nodeKeys));
        DurableFiles.write(
                node.resolve(Credentials.KEY_FILE),
                pem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
        token(directory.resolve(PROGRAM), node.resolve(Credentials.PROGRAM_DIGESTS_FILE));
        token(directory.resolve(OPERATOR), node.resolve(Credentials.OPERATOR_DIGESTS_FILE));
    }

    private void token(Path holder, Path digests) throws IOException {
        String token = secret(32);
        DurableFiles.write(holder.resolve(Credentials.TOKEN_FILE), token + "\n");
        DurableFiles.write(digests, Credentials.digest(token) + "\n");
    }

    private String certificate(X500Name subject, KeyPair keys) throws IOException, OperatorCreationException {
        boolean isAuthority = keys == authorityKeys;
        Instant end = Instant.now().plus(life);
        var builder = new JcaX509v3CertificateBuilder(
                        authorityName,
                        new BigInteger(120, random),
                        Date.from(Instant.EPOCH),
                        Date.from(end.isAfter(LAST) ? LAST : end),
                        subject,
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
                .addExtension(
                        Extension.keyUsage,
                        true,
                        new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
        return pem("CERTIFICATE", builder.build(signer).getEncoded());
    }

    private static KeyPair keys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private String secret(int bytes) {
        byte[] secret = new byte[bytes];
        random.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static String pem(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, "\n".getBytes(StandardCharsets.US_ASCII))
                .encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
