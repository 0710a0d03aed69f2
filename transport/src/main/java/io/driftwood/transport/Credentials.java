package io.driftwood.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateExpiredException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one party shows, and what it asks of others. A node is whoever has a certificate that an authority has signed and that bears the
 * nodes' name, whatever the host's is. The signature alone would not do, since the authority may be a whole company's. Programs and operators show a token instead. Nodes keep
 * only the digests of tokens, one on each line, so that an old and a new token can both be good for a while.
 *
 * <p>Those that came from a directory follow its files:
 *
 * <ol>
 *   <li>Every second a helper thread reads them. It compares their texts, since a time of modification misses a link that was swapped.
 *   <li>If they have changed, and are the same a moment later, it makes a new {@link CredentialSet} of them. If any is cut short, or
 *       they don't belong together, the whole of the earlier set stays in force.
 *   <li>New connections use the new set. Open ones go on, unless it no longer admits their peers.
 *   <li>Only a node can tell whether a token is good. So a program that is turned away also tries the last that was welcomed.
 * </ol>
 */
public final class Credentials {
    /** No TLS, and every peer is taken at its word. */
    public static final Credentials NONE = new Credentials(CredentialSet.NONE);

    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "node.pem";
    public static final String KEY_FILE = "node.key";
    public static final String PROGRAM_DIGESTS_FILE = "program-tokens.sha256";
    public static final String OPERATOR_DIGESTS_FILE = "operator-tokens.sha256";
    public static final String TOKEN_FILE = "token";

    /** The subject of the certificates that {@code driftwood certs} makes for nodes. */
    public static final String NODE_SUBJECT = "CN=Driftwood node";

    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final long LOOK_EVERY_NS = 1_000_000_000;
    private static final long SETTLE_MS = 100;
    private static final long MAX_WAIT_MS = 5000;

    private final Function<CredentialTexts, CredentialSet> parser;
    private final ReentrantLock reloading = new ReentrantLock();
    private volatile CredentialSet current;

    /** What that was made of, if it came from a directory. */
    private volatile @Nullable CredentialTexts loaded;

    private volatile String trouble = "";
    private volatile String welcomedToken = "";
    private volatile long lookedNs = System.nanoTime();

    private Credentials(CredentialSet fixed) {
        this(fixed, null, files -> fixed);
    }

    private Credentials(
            CredentialSet first, @Nullable CredentialTexts loaded, Function<CredentialTexts, CredentialSet> parser) {
        this.current = first;
        this.loaded = loaded;
        this.parser = parser;
    }

    /** A program's or an operator's, from the authority's certificate in PEM form and a token. */
    public static Credentials ofToken(String authorityPem, String token) {
        return new Credentials(withToken(authorityPem, CredentialTexts.token(token)));
    }

    /** From the {@code program} or {@code operator} directory that {@code driftwood certs} makes. */
    public static Credentials ofToken(Path directory) {
        return following(
                directory,
                List.of(AUTHORITY_FILE, TOKEN_FILE),
                files -> withToken(files.text(AUTHORITY_FILE), files.token()));
    }

    private static CredentialSet withToken(String authorityPem, String token) {
        return NettyTraces.without(() -> CredentialSet.ofToken(authorityPem, token));
    }

    /** From the {@code node} directory that {@code driftwood certs} makes. */
    public static Credentials ofNode(Path directory) {
        return following(
                directory,
                List.of(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, PROGRAM_DIGESTS_FILE, OPERATOR_DIGESTS_FILE),
                CredentialSet::ofNode);
    }

    private static Credentials following(
            Path directory, List<String> names, Function<CredentialTexts, CredentialSet> parser) {
        CredentialTexts files = CredentialTexts.read(directory, names);
        return new Credentials(parser.apply(files), files, parser);
    }

    CredentialSet current() {
        return current;
    }

    /** The latest token that a node has accepted, or else the current one. */
    String welcomedToken() {
        return welcomedToken.isEmpty() ? current.token() : welcomedToken;
    }

    void welcomed(String token) {
        if (token.equals(current.token())) welcomedToken = token;
    }

    /** Any loop that uses them calls this often. */
    void reloadIfDue(Executor helpers) {
        if (loaded == null || System.nanoTime() - lookedNs < LOOK_EVERY_NS) return;
        lookedNs = System.nanoTime();
        helpers.execute(this::reload);
    }

    /** For a loop that is about to dial. If another thread is at it, the set in force may be one that has been withdrawn. */
    void reloadOrAwait() {
        try {
            if (!reloading.tryLock(MAX_WAIT_MS, TimeUnit.MILLISECONDS)) return;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return;
        }
        reloadAndUnlock();
    }

    /** It blocks, unless another thread is at it already. So a file system that hangs holds only one of the helpers. */
    void reload() {
        if (reloading.tryLock()) reloadAndUnlock();
    }

    private void reloadAndUnlock() {
        try {
            CredentialTexts earlier = loaded;
            if (earlier != null) replace(earlier, earlier.readAgain());
        } catch (IllegalArgumentException e) {
            String why = "The files of credentials have changed and can't be used, so the earlier ones stay in force: "
                    + e.getMessage() + ".";
            if (!why.equals(trouble)) LOG.error("{}", why);
            trouble = why;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            reloading.unlock();
        }
    }

    private void replace(CredentialTexts earlier, CredentialTexts files) throws InterruptedException {
        if (!files.equals(earlier)) {
            Thread.sleep(SETTLE_MS);
            if (!files.equals(files.readAgain())) return;
            files.checkChangesSince(earlier);
            CredentialSet next = parser.apply(files);
            if (!keepsIdentity(earlier, files, next)) next.checkAdmitsItself();
            current = next;
            loaded = files;
            LOG.info("The new credentials in {} are in force", files.directory());
        }
        trouble = "";
    }

    /**
     * Whether a node goes on with the same certificate and key, and still trusts their authority. The new set is then no worse than the
     * one in force. To refuse it because that certificate has expired would only keep a withdrawn token good, and a new authority out.
     */
    private boolean keepsIdentity(CredentialTexts earlier, CredentialTexts files, CredentialSet next) {
        return next.accepting() != null
                && next.ownChain().equals(current.ownChain())
                && files.text(KEY_FILE).equals(earlier.text(KEY_FILE))
                && next.stillTrusts(next.ownChain(), current);
    }

    /** Why the files as they are now are not in force, in a sentence; or nothing. */
    public String trouble() {
        return trouble;
    }

    /** The life of a node's own certificate, under "node", and that of its authority's, under "authority". */
    public Map<String, CertificateLife> expiries() {
        return current.expiries();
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
}
