package io.driftwood.torture.hostile;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Opens the sockets of one attack, with no more than a program's token, and breaks them all when it is over. */
final class RawDialer implements AutoCloseable {
    private static final int MAGIC = 0x54465244; // "DRFT"
    private static final int PROGRAM_ROLE = 1;
    private static final int CONNECT_MS = 3_000;

    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final @Nullable SSLSocketFactory tls;
    private final List<X509Certificate> authorities;
    private final String token;
    private volatile int version;
    private volatile boolean closed;

    /** @param credentials a program's directory, or empty */
    RawDialer(String credentials) {
        try {
            authorities = credentials.isEmpty() ? List.of() : read(Path.of(credentials, "ca.pem"));
            tls = credentials.isEmpty() ? null : trusting(authorities);
            token = credentials.isEmpty()
                    ? ""
                    : Files.readString(Path.of(credentials, "token")).strip();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("can't use " + credentials, e);
        }
    }

    private static List<X509Certificate> read(Path pem) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(pem)) {
            return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        }
    }

    private static SSLSocketFactory trusting(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (X509Certificate authority : authorities) store.setCertificateEntry("authority " + store.size(), authority);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    /** The name of a secured cluster's authority. */
    byte[] authority() {
        return authorities.getFirst().getSubjectX500Principal().getEncoded();
    }

    boolean isOpen() {
        return !closed;
    }

    /** Bare TCP, with nothing said on it. */
    Socket dial(InetSocketAddress node) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        try {
            if (closed) throw new IOException("the attack is over");
            socket.connect(node, CONNECT_MS);
            socket.setTcpNoDelay(true);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** A connection that has been welcomed. A node that refuses a hello says which version it speaks, so that is not fixed here. */
    RawConnection greet(InetSocketAddress node) throws IOException {
        Socket tcp = dial(node);
        Socket outer = tls == null ? tcp : tls.createSocket(tcp, node.getHostString(), node.getPort(), true);
        RawConnection connection = new RawConnection(tcp, outer);
        int offered = version;
        connection.send(new RawBytes()
                .i32(MAGIC)
                .u16(offered)
                .u8(PROGRAM_ROLE)
                .string("")
                .string(token)
                .i64(0));
        ByteBuffer answer = connection.receive();
        version = answer.getShort(Integer.BYTES);
        if (answer.getInt(Integer.BYTES + Short.BYTES) == 0) return connection;
        connection.close();
        if (offered != version) return greet(node);
        throw new IOException("the hello was refused");
    }

    @Override
    public void close() {
        closed = true;
        try {
            for (Socket socket : sockets) socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
