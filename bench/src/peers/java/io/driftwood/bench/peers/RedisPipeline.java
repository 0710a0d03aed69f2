package io.driftwood.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * One connection to Redis, which sends all that is queued as a batch, and then reads the batch's replies. So many callers
 * share a packet, and one {@code WAIT}. Each caller has one call in it at a time, which bounds the queue.
 */
final class RedisPipeline {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int CONNECT_TRIES = 300;
    private static final int CONNECT_PAUSE_MS = 100;

    private final BlockingQueue<Call> queue = new LinkedBlockingQueue<>();
    private final boolean awaitsReplica;
    private final InputStream in;
    private final OutputStream out;

    private record Call(Object[] command, CompletableFuture<@Nullable Object> reply) {}

    RedisPipeline(int port, boolean awaitsReplica) throws IOException, InterruptedException {
        this.awaitsReplica = awaitsReplica;
        Socket socket = connect(port);
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES);
        out = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
        Thread.ofPlatform().daemon().start(this::pump);
    }

    private static Socket connect(int port) throws IOException, InterruptedException {
        for (int left = CONNECT_TRIES; ; left--) {
            try {
                return new Socket(InetAddress.getLoopbackAddress(), port);
            } catch (ConnectException starting) {
                if (left == 0) throw starting;
                Thread.sleep(CONNECT_PAUSE_MS);
            }
        }
    }

    /** Takes strings and byte arrays. Gives bytes for a bulk string, null for none, and otherwise the reply's line. */
    CompletableFuture<@Nullable Object> send(Object... command) {
        Call call = new Call(command, new CompletableFuture<>());
        queue.add(call);
        return call.reply;
    }

    private void pump() {
        try {
            while (true) {
                List<Call> batch = new ArrayList<>(List.of(queue.take()));
                queue.drainTo(batch);
                exchange(batch);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private void exchange(List<Call> batch) throws IOException {
        for (Call call : batch) write(call.command);
        if (awaitsReplica) write("WAIT", "1", "0");
        out.flush();
        @Nullable Object[] replies = new Object[batch.size()];
        for (int i = 0; i < replies.length; i++) replies[i] = read();
        if (awaitsReplica && !"1".equals(read())) throw new IOException("the replica does not have the writes");
        for (int i = 0; i < replies.length; i++) batch.get(i).reply.complete(replies[i]);
    }

    private void write(Object... command) throws IOException {
        out.write(("*" + command.length + "\r\n").getBytes(US_ASCII));
        for (Object part : command) {
            byte[] bytes = part instanceof String text ? text.getBytes(US_ASCII) : (byte[]) part;
            out.write(("$" + bytes.length + "\r\n").getBytes(US_ASCII));
            out.write(bytes);
            out.write('\r');
            out.write('\n');
        }
    }

    private @Nullable Object read() throws IOException {
        int type = in.read();
        StringBuilder line = new StringBuilder();
        for (int c = in.read(); c != '\r'; c = in.read()) {
            if (c < 0) throw new EOFException("Redis has closed the connection");
            line.append((char) c);
        }
        in.skipNBytes(1);
        if (type == '-') throw new IOException(line.toString());
        if (type != '$') return line.toString();
        int length = Integer.parseInt(line.toString());
        if (length < 0) return null;
        byte[] bytes = in.readNBytes(length);
        in.skipNBytes(2);
        return bytes;
    }
}
