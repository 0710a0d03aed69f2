package io.driftwood.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thread's connection to Redis or Valkey, which sends its commands as a pipeline, and then reads their replies. */
final class RedisConnection implements Closeable {
    private static final int BUFFER_BYTES = 1 << 18;
    private static final int MAX_HEADER_BYTES = 16;
    private static final int CONNECT_TRIES = 300;
    private static final int CONNECT_PAUSE_MS = 100;
    private static final short CRLF = ('\r' << 8) | '\n';

    private final SocketChannel socket;
    private final ByteBuffer in = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
    private final ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private int unanswered;

    /** Waits for a server that is starting. */
    RedisConnection(int port) throws IOException, InterruptedException {
        socket = connect(port).setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    private static SocketChannel connect(int port) throws IOException, InterruptedException {
        for (int left = CONNECT_TRIES; ; left--) {
            try {
                return SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            } catch (ConnectException starting) {
                if (left == 0) throw starting;
                Thread.sleep(CONNECT_PAUSE_MS);
            }
        }
    }

    /** Queues a command of strings, byte arrays and longs. A long is sent as its eight bytes. */
    void add(List<?> command) throws IOException {
        unanswered++;
        header('*', command.size(), 0);
        for (Object word : command) {
            if (word instanceof Long key) header('$', Long.BYTES, Long.BYTES).putLong(key);
            else {
                byte[] bytes = word instanceof String text ? text.getBytes(US_ASCII) : (byte[]) word;
                header('$', bytes.length, bytes.length).put(bytes);
            }
            out.putShort(CRLF);
        }
    }

    /**
     * Sends what is queued, and gives a reply for each command: bytes for a string, null for none, a list for an array, a
     * long for a number, and a string for a status. An error is thrown.
     */
    List<@Nullable Object> replies() throws IOException {
        flush();
        int count = unanswered;
        unanswered = 0;
        return read(count);
    }

    /** The same, once the replica has all the writes too. */
    List<@Nullable Object> repliesOnceReplicated() throws IOException {
        add(List.of("WAIT", "1", "0"));
        List<@Nullable Object> replies = replies();
        if (!Long.valueOf(1).equals(replies.removeLast())) throw new IOException("the replica lacks the writes");
        return replies;
    }

    @Nullable
    Object call(Object... command) throws IOException {
        add(List.of(command));
        return replies().getFirst();
    }

    private ByteBuffer header(char type, int number, int bytesToFollow) throws IOException {
        if (out.remaining() < MAX_HEADER_BYTES + bytesToFollow) flush();
        out.put((byte) type);
        digits(number);
        return out.putShort(CRLF);
    }

    private void digits(int number) {
        if (number >= 10) digits(number / 10);
        out.put((byte) ('0' + number % 10));
    }

    private void flush() throws IOException {
        out.flip();
        while (out.hasRemaining()) socket.write(out);
        out.clear();
    }

    private List<@Nullable Object> read(int count) throws IOException {
        List<@Nullable Object> replies = new ArrayList<>(count);
        for (int i = 0; i < count; i++) replies.add(read());
        return replies;
    }

    private @Nullable Object read() throws IOException {
        byte type = await(1).get();
        StringBuilder line = new StringBuilder();
        for (byte c = await(2).get(); c != '\r'; c = await(2).get()) line.append((char) c);
        in.get();
        if (type == '-') throw new IOException(line.toString());
        if (type == '+') return line.toString();
        long number = Long.parseLong(line, 0, line.length(), 10);
        if (type == ':') return number;
        if (number < 0) return null;
        if (type == '*') return read((int) number);
        byte[] bytes = new byte[(int) number];
        await(bytes.length + 2).get(bytes).getShort();
        return bytes;
    }

    private ByteBuffer await(int bytes) throws IOException {
        while (in.remaining() < bytes) {
            if (socket.read(in.compact()) < 0) throw new EOFException("the server has closed the connection");
            in.flip();
        }
        return in;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
