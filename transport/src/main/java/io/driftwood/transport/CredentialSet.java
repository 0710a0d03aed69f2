package io.driftwood.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.platform.Link.Role;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** One party's {@link Credentials} as they were at one moment. */
record CredentialSet(
        @Nullable SslContext dialing,
        @Nullable SslContext accepting,
        String token,
        List<X509Certificate> ownChain,
        List<X509Certificate> authorities,
        Set<CertificateName> nodeNames,
        Map<String, CertificateLife> expiries,
        List<String> programDigests,
        List<String> operatorDigests) {
    static final CredentialSet NONE =
            new CredentialSet(null, null, "", List.of(), List.of(), Set.of(), Map.of(), List.of(), List.of());

    /** The JDK would keep 20,480, and any stranger can make one. */
    private static final int MAX_CACHED_SESSIONS = 256;

    private static final int MAX_HANDSHAKE_STEPS = 32;
    private static final int HANDSHAKE_BYTES = 64 << 10;

    static CredentialSet ofToken(String authorityPem, String token) {
        try {
            SslContext dialing =
                    client(authorityPem).sslProvider(SslProvider.JDK).build();
            return new CredentialSet(
                    dialing,
                    null,
                    token,
                    List.of(),
                    Pem.authorities(authorityPem),
                    nodeNames(authorityPem, List.of()),
                    Map.of(),
                    List.of(),
                    List.of());
        } catch (SSLException | CertificateException | IllegalArgumentException e) {
            throw new IllegalArgumentException("the authority's certificate cannot be used: " + e.getMessage(), e);
        }
    }

    /** Netty uses BoringSSL for it where that loads, since the JDK makes a byte of garbage for each that it decrypts. */
    static CredentialSet ofNode(CredentialTexts files) {
        String authority = files.text(Credentials.AUTHORITY_FILE);
        String certificate = files.text(Credentials.CERTIFICATE_FILE);
        String key = files.text(Credentials.KEY_FILE);
        try {
            return new CredentialSet(
                    client(authority)
                            .keyManager(stream(certificate), stream(key))
                            .build(),
                    SslContextBuilder.forServer(stream(certificate), stream(key))
                            .trustManager(Pem.authorities(authority))
                            .sessionCacheSize(MAX_CACHED_SESSIONS)
                            .clientAuth(ClientAuth.OPTIONAL)
                            .protocols("TLSv1.3")
                            .build(),
                    "",
                    Pem.certificates(certificate),
                    Pem.authorities(authority),
                    nodeNames(authority, Pem.certificates(certificate)),
                    Pem.expiries(certificate, authority),
                    files.digests(Credentials.PROGRAM_DIGESTS_FILE),
                    files.digests(Credentials.OPERATOR_DIGESTS_FILE));
        } catch (SSLException | CertificateException e) {
            throw new IllegalArgumentException(
                    "the credentials in " + files.directory() + " cannot be used. Is node.key the key of node.pem? "
                            + e,
                    e);
        }
    }

    /** The name that {@code driftwood certs} gives, that of a node's own certificate, and those of the end entities in {@code ca.pem}. */
    private static Set<CertificateName> nodeNames(String authorityPem, List<X509Certificate> ownChain)
            throws CertificateException {
        Set<CertificateName> names = new HashSet<>(Set.of(CertificateName.USUAL));
        if (!ownChain.isEmpty()) names.add(CertificateName.of(ownChain.get(0)));
        for (X509Certificate listed : Pem.certificates(authorityPem))
            if (Pem.isEndEntity(listed)) names.add(CertificateName.of(listed));
        return Set.copyOf(names);
    }

    /** Why a peer whose certificate TLS has accepted is still no node, or nothing if it is one. */
    String whyNoNode(X509Certificate shown) {
        try {
            CertificateName name = CertificateName.of(shown);
            return nodeNames.contains(name)
                    ? ""
                    : "the certificate of " + name + " is not known as a node's. If it is one, append its node.pem to"
                            + " the ca.pem of every node, program and operator";
        } catch (CertificateParsingException e) {
            return "the names in the node's certificate cannot be read: " + e.getMessage();
        }
    }

    /**
     * Has a node shake hands with itself, in memory. That fails just where a handshake with its peers would.
     *
     * @throws IllegalArgumentException if its key, its certificate and its authorities don't belong together
     */
    void checkAdmitsItself() {
        if (accepting == null) return;
        SSLEngine server = accepting.newEngine(UnpooledByteBufAllocator.DEFAULT);
        SSLEngine client = Objects.requireNonNull(dialing).newEngine(UnpooledByteBufAllocator.DEFAULT);
        ByteBuffer toServer = ByteBuffer.allocate(HANDSHAKE_BYTES);
        ByteBuffer toClient = ByteBuffer.allocate(HANDSHAKE_BYTES);
        ByteBuffer plain = ByteBuffer.allocate(HANDSHAKE_BYTES);
        try {
            for (int step = 0; step < MAX_HANDSHAKE_STEPS; step++) {
                advance(client, toClient, toServer, plain);
                advance(server, toServer, toClient, plain);
            }
            server.getSession().getPeerCertificates();
        } catch (SSLException e) {
            throw new IllegalArgumentException(
                    "node.pem must go with node.key, be signed by an authority in ca.pem, and not have expired ("
                            + e.getMessage() + ")",
                    e);
        } finally {
            ReferenceCountUtil.release(client);
            ReferenceCountUtil.release(server);
        }
    }

    private static void advance(SSLEngine engine, ByteBuffer received, ByteBuffer sent, ByteBuffer plain)
            throws SSLException {
        engine.unwrap(received.flip(), plain.clear());
        received.compact();
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) task.run();
        engine.wrap(plain.limit(0), sent);
    }

    /** Why the peer may not have the role that it asks for, or nothing if it may. */
    String refusal(Role role, String tokenDigest, boolean encrypted, boolean certified) {
        if (accepting == null) return "";
        if (!encrypted) return "this cluster requires TLS and credentials";
        // Comparing digests leaks nothing of a token through timing. An operator may do all that a program may.
        boolean operator = operatorDigests.contains(tokenDigest);
        return switch (role) {
            case NODE -> certified ? "" : "a node must show a certificate of this cluster";
            case PROGRAM -> operator || programDigests.contains(tokenDigest) ? "" : "the token is wrong";
            case OPERATOR -> operator ? "" : "the token is not an operator's";
        };
    }

    /**
     * Whether it still has the authorities by which an earlier set accepted a peer's chain. The chain is not verified again: that would
     * take the loop milliseconds, and would end the connections that have outlived a certificate just as an operator replaces it.
     */
    boolean stillTrusts(List<X509Certificate> chain, CredentialSet earlier) {
        return earlier.authorities.stream()
                .filter(authority -> Pem.isBehind(authority, chain))
                .allMatch(authority -> authorities.stream()
                        .anyMatch(kept -> kept.getPublicKey().equals(authority.getPublicKey())));
    }

    /** Whether a node's certificate is from another authority than its earlier one. */
    boolean hasOtherIssuerThan(List<X509Certificate> earlier) {
        if (ownChain.isEmpty() || earlier.isEmpty() || ownChain == earlier) return false;
        return !issuerOf(ownChain).equals(issuerOf(earlier));
    }

    private static X500Principal issuerOf(List<X509Certificate> chain) {
        return chain.get(chain.size() - 1).getIssuerX500Principal();
    }

    private static SslContextBuilder client(String authorityPem) throws CertificateException {
        List<X509Certificate> authorities = Pem.authorities(authorityPem);
        // Given none, Netty would trust all of the JDK's.
        if (authorities.isEmpty()) throw new CertificateException("ca.pem has no authority's certificate");
        authorities.forEach(CredentialSet::checkRuntimeKnowsKeyOf);
        return SslContextBuilder.forClient()
                .trustManager(authorities)
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3");
    }

    /** Otherwise each handshake would fail, in words that blame the certificates. */
    private static void checkRuntimeKnowsKeyOf(X509Certificate authority) {
        try {
            KeyFactory.getInstance(authority.getPublicKey().getAlgorithm());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalArgumentException(
                    "this Java runtime can't use the authority's key (" + e.getMessage()
                            + "). If it was made with jlink, add the module jdk.crypto.ec",
                    e);
        }
    }

    private static InputStream stream(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return "credentials"; // never the token
    }
}
