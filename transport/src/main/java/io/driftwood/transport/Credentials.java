package io.driftwood.transport;

import static io.driftwood.transport.CredentialTexts.read;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one party shows, and what it asks of others. A cluster has its own authority, which signs only nodes: so its
 * signature is what makes a node, whatever the host's name. Programs and operators show a token instead. Nodes keep
 * only the digests of tokens, one on each line, so that an old and a new token can both be good for a while.
 */
public final class Credentials {
    /** No TLS, and every peer is taken at its word. */
    public static final Credentials NONE = new Credentials(null, null, "", List.of(), List.of());

    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "node.pem";
    public static final String KEY_FILE = "node.key";
    public static final String PROGRAM_DIGESTS_FILE = "program-tokens.sha256";
    public static final String OPERATOR_DIGESTS_FILE = "operator-tokens.sha256";
    public static final String TOKEN_FILE = "token";

    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);

    /** The JDK would keep 20,480, and any stranger can make one. */
    private static final int MAX_CACHED_SESSIONS = 256;

    final @Nullable SslContext dialing;
    final @Nullable SslContext accepting;
    private volatile String token;

    /** Where the token came from, if that was a directory. */
    private @Nullable Path tokenDirectory;

    private Map<String, Instant> expiries = Map.of();

    private final List<String> programDigests;
    private final List<String> operatorDigests;

    private Credentials(
            @Nullable SslContext dialing,
            @Nullable SslContext accepting,
            String token,
            List<String> programDigests,
            List<String> operatorDigests) {
        this.dialing = dialing;
        this.accepting = accepting;
        this.token = token;
        this.programDigests = programDigests;
        this.operatorDigests = operatorDigests;
    }

    /** A program's or an operator's, from the authority's certificate in PEM form and a token. */
    public static Credentials ofToken(String authorityPem, String token) {
        return NettyTraces.without(() -> withToken(authorityPem, token));
    }

    private static Credentials withToken(String authorityPem, String token) {
        try {
            return new Credentials(
                    client(authorityPem).sslProvider(SslProvider.JDK).build(),
                    null,
                    CredentialTexts.token(token),
                    List.of(),
                    List.of());
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("the authority's certificate cannot be used: " + e.getMessage(), e);
        }
    }

    /** From the {@code program} or {@code operator} directory that {@code driftwood certs} makes. */
    public static Credentials ofToken(Path directory) {
        Credentials credentials = ofToken(read(directory, AUTHORITY_FILE), CredentialTexts.readToken(directory));
        credentials.tokenDirectory = directory;
        return credentials;
    }

    String token() {
        return token;
    }

    /** An operator may have changed the file. It blocks. One that is missing or empty, as while it is copied, changes nothing. */
    void readTokenAgain() {
        if (tokenDirectory == null) return;
        try {
            token = CredentialTexts.readToken(tokenDirectory);
        } catch (IllegalArgumentException e) {
            LOG.debug("the token cannot be read again, so the last one stays", e);
        }
    }

    /**
     * From the {@code node} directory that {@code driftwood certs} makes. Netty uses BoringSSL for it where that loads, since the JDK
     * makes a byte of garbage for each that it decrypts. A program always uses its own JDK's TLS.
     */
    public static Credentials ofNode(Path directory) {
        String authority = read(directory, AUTHORITY_FILE);
        String certificate = read(directory, CERTIFICATE_FILE);
        String key = read(directory, KEY_FILE);
        try {
            var credentials = new Credentials(
                    client(authority)
                            .keyManager(stream(certificate), stream(key))
                            .build(),
                    SslContextBuilder.forServer(stream(certificate), stream(key))
                            .trustManager(stream(authority))
                            .sessionCacheSize(MAX_CACHED_SESSIONS)
                            .clientAuth(ClientAuth.OPTIONAL)
                            .protocols("TLSv1.3")
                            .build(),
                    "",
                    CredentialTexts.readDigests(directory, PROGRAM_DIGESTS_FILE),
                    CredentialTexts.readDigests(directory, OPERATOR_DIGESTS_FILE));
            credentials.expiries = Pem.expiries(certificate, authority);
            return credentials;
        } catch (SSLException | CertificateException e) {
            throw new IllegalArgumentException("the credentials in " + directory + " cannot be used: " + e, e);
        }
    }

    /** When a node's own certificate ends, under "node", and when its authority's does, under "authority". */
    public Map<String, Instant> expiries() {
        return expiries;
    }

    /** Why a handshake failed. The JDK's own words for an expiry are "validity check failed". */
    static String explain(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateExpiredException)
                return "TLS failed, since the node's certificate has expired (" + cause.getMessage() + ")";
        }
        return "TLS failed; are both certificates this cluster's? " + failure.getMessage();
    }

    public static String digest(String token) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Why the peer may not have the role that it asks for, or nothing if it may. */
    String refusal(Hello hello, boolean encrypted, boolean certified) {
        if (accepting == null) return "";
        if (!encrypted) return "this cluster requires TLS and credentials";
        // Comparing digests leaks nothing of a token through timing. An operator may do all that a program may.
        String digest = digest(hello.token());
        boolean operator = operatorDigests.contains(digest);
        return switch (hello.role()) {
            case NODE -> certified ? "" : "a node must show a certificate of this cluster";
            case PROGRAM -> operator || programDigests.contains(digest) ? "" : "the token is wrong";
            case OPERATOR -> operator ? "" : "the token is not an operator's";
        };
    }

    private static SslContextBuilder client(String authorityPem) {
        return SslContextBuilder.forClient()
                .trustManager(stream(authorityPem))
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3");
    }

    private static InputStream stream(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }
}
