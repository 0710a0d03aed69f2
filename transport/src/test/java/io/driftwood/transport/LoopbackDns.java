package io.driftwood.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A DNS server for a test. It knows only IPv4, and says that its answers may be kept for a day. */
final class LoopbackDns implements AutoCloseable {
    private static final int HEADER_BYTES = 12;
    private static final int TYPE_A = 1;
    private static final int ANSWERED = 0x8580;
    private static final int SERVER_FAILURE = 2;
    private static final int NO_SUCH_NAME = 3;

    final Map<String, Duration> delays = new ConcurrentHashMap<>();
    final Queue<String> asked = new ConcurrentLinkedQueue<>();
    volatile Health health = Health.WELL;

    private final Map<String, List<String>> names = new ConcurrentHashMap<>();
    private final DatagramSocket socket;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(2);

    enum Health {
        WELL,
        SILENT,
        FAILING
    }

    LoopbackDns() {
        try {
            socket = new DatagramSocket(0, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        threads.submit(this::serve);
    }

    /** Its line in a resolv.conf. */
    String line() {
        return "nameserver [127.0.0.1]:" + socket.getLocalPort() + "\n";
    }

    void set(String name, String... addresses) {
        names.put(name, List.of(addresses));
    }

    void remove(String name) {
        names.remove(name);
    }

    private Void serve() throws IOException {
        while (true) {
            var question = new DatagramPacket(new byte[1500], 1500);
            socket.receive(question);
            answer(question);
        }
    }

    private void answer(DatagramPacket question) {
        ByteBuffer in = ByteBuffer.wrap(question.getData()).position(HEADER_BYTES);
        List<String> labels = new ArrayList<>();
        for (int length = in.get(); length > 0; length = in.get()) {
            labels.add(new String(question.getData(), in.position(), length, StandardCharsets.US_ASCII));
            in.position(in.position() + length);
        }
        String name = String.join(".", labels).toLowerCase(Locale.ROOT);
        int type = in.getShort();
        int questionEnd = in.position() + 2;
        asked.add(name);
        if (health == Health.SILENT) return;

        List<String> known = names.get(name);
        int error = health == Health.FAILING ? SERVER_FAILURE : known == null ? NO_SUCH_NAME : 0;
        List<String> given = known != null && error == 0 && type == TYPE_A ? known : List.of();
        ByteBuffer out = ByteBuffer.allocate(1500).putShort(in.getShort(0)).putShort((short) (ANSWERED | error));
        out.putShort((short) 1).putShort((short) given.size()).putInt(0);
        out.put(question.getData(), HEADER_BYTES, questionEnd - HEADER_BYTES);
        for (String address : given) {
            out.putShort((short) (0xC000 | HEADER_BYTES))
                    .putShort((short) TYPE_A)
                    .putShort((short) 1);
            out.putInt(86_400).putShort((short) 4).put(NetUtil.createByteArrayFromIpAddressString(address));
        }
        byte[] bytes = Arrays.copyOf(out.array(), out.position());
        threads.schedule(
                () -> {
                    socket.send(new DatagramPacket(bytes, bytes.length, question.getSocketAddress()));
                    return null;
                },
                delays.getOrDefault(name, Duration.ZERO).toMillis(),
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        socket.close();
        threads.shutdownNow();
    }
}
