package io.driftwood.torture.hostile;

import com.sun.management.UnixOperatingSystemMXBean;
import io.driftwood.torture.record.Clock;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;

/** One attack. The sizes are those that once ended nodes, or larger. */
public final class HostileClient {
    private static final int ATTACK_S = 12;
    private static final int OK = 0;
    private static final int CONFLICT = 6;
    private static final int BAD_ARGUMENT = 9;
    private static final int STRANGERS = 4_500;
    private static final int GREEDY_STRANGERS = 1_350;
    private static final int FRAMES_UNANSWERED = 64;
    private static final byte TLS_HANDSHAKE = 0x16;
    private static final int FRAME_TYPES = 96;

    /** Nodes limit how many may be in their handshakes, and the point is to get past that. */
    private static final int GREETINGS_AT_ONCE = 16;

    private static final int HOARDERS_AT_ONCE = 8;

    private final InetSocketAddress coordinator;
    private final InetSocketAddress victim;
    private final List<InetSocketAddress> members;
    private final int shard;
    private final RawDialer dialer;
    private final Semaphore greetings = new Semaphore(GREETINGS_AT_ONCE);
    private final AtomicInteger blows = new AtomicInteger();
    private final Map<String, Integer> tally = new ConcurrentSkipListMap<>();
    private final AtomicReference<RuntimeException> failure = new AtomicReference<>();

    private interface Attacker {
        void attack() throws IOException;
    }

    /**
     * @param members the victim, and then the other members of the shard
     * @param shard one that the victim leads, for the attacks that make requests
     * @param credentials a program's directory, or empty
     */
    public HostileClient(
            InetSocketAddress coordinator, List<InetSocketAddress> members, int shard, String credentials) {
        this.coordinator = coordinator;
        this.members = members;
        victim = members.getFirst();
        this.shard = shard;
        dialer = new RawDialer(credentials);
    }

    /** False if nothing got as far as it was meant to, so that the node's survival proves nothing. */
    public boolean landed() {
        return blows.get() > 0;
    }

    /** What was sent, and how it was answered. */
    public String describe() {
        return blows + " blows, " + tally;
    }

    public void poison() {
        swarm(1, () -> {
            RawProgram program = join();
            RawConnection leader = greet(victim);
            for (int tries = 0; tries < 30; tries++) {
                program.write(leader, shard, RawRequests.allocateSmall());
                ByteBuffer reply = awaitReply(program, leader, true);
                if (reply.get() != OK) continue;
                program.write(leader, shard, RawRequests.poison(reply.getLong(reply.position() + Integer.BYTES)));
                if (awaitReply(program, leader, true).get() == CONFLICT) blows.incrementAndGet();
            }
        });
    }

    /** Each reply must be kept until its program says that it has it, which these never do. */
    public void malformedRequests() {
        byte[] requests = RawRequests.malformed();
        swarm(100, () -> writeAndNeverResolve(requests, false));
    }

    /** Hundreds of programs, each with one write of {@code bytes} in flight. */
    public void largeWrites(long object, int bytes) {
        byte[] requests = RawRequests.setBytes(object, bytes);
        swarm(600, () -> writeAndNeverResolve(requests, true));
    }

    /**
     * Each gets a few large replies that must be kept, and then asks for more than it ever takes from its socket. The first
     * part goes a few at a time, or the node would drop them for the flood before they had left anything behind.
     */
    public void largeReads(long object) {
        Semaphore hoarders = new Semaphore(HOARDERS_AT_ONCE);
        swarm(300, () -> {
            RawProgram program = join();
            RawConnection leader;
            hoarders.acquireUninterruptibly();
            try {
                leader = greet(victim);
                for (int i = 0; i < 3; i++) {
                    program.write(leader, shard, RawRequests.addAndRead(object));
                    if (awaitReply(program, leader, true).get() == OK) blows.incrementAndGet();
                }
            } finally {
                hoarders.release();
            }
            while (dialer.isOpen() && hoarders.hasQueuedThreads()) Clock.sleepMs(50);
            for (int i = 0; i < 30; i++) program.read(leader, shard, RawRequests.read(object));
            hold();
        });
    }

    /** The flood may unseat the leader. It then goes on at the next member, as a real client would. */
    private void writeAndNeverResolve(byte[] requests, boolean areWellFormed) throws IOException {
        RawProgram program = join();
        boolean unanswered = false;
        for (int turn = 0; dialer.isOpen(); turn++) {
            try (RawConnection leader = greet(members.get(turn % members.size()))) {
                if (turn == 0) awaitOthers();
                while (dialer.isOpen()) {
                    boolean again = unanswered;
                    unanswered = true;
                    if (again) program.writeAgain(leader, shard, requests);
                    else program.write(leader, shard, requests);
                    awaitReply(program, leader, areWellFormed);
                    unanswered = false;
                    blows.incrementAndGet();
                }
            } catch (IOException turnedAway) {
                Clock.sleepMs(100);
            }
        }
    }

    /** No credentials, and one byte on each connection: the first of a TLS handshake. */
    public void strangers() {
        var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        long spareFiles = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
        long count = Math.min(STRANGERS, spareFiles / 2);
        swarm(GREETINGS_AT_ONCE, () -> {
            while (blows.get() < count) {
                dialer.dial(victim).getOutputStream().write(TLS_HANDSHAKE);
                blows.incrementAndGet();
            }
            hold();
        });
    }

    /** No credentials either, but the name of the cluster's authority, and a hello that the node must look into. */
    public void greedyHellos() {
        byte[] hello = GreedyHello.naming(dialer.authority());
        swarm(GREEDY_STRANGERS, () -> {
            while (dialer.isOpen()) {
                try (Socket stranger = dialer.dial(victim)) {
                    stranger.getOutputStream().write(hello);
                    blows.incrementAndGet();
                    stranger.getInputStream().transferTo(OutputStream.nullOutputStream());
                } catch (IOException turnedAway) {
                    Clock.sleepMs(20);
                }
            }
        });
    }

    /** Each program sends all the frames that it may have unanswered, at once. */
    public void costlyWrites() {
        byte[] requests = CostlyRequests.lastName();
        swarm(150, () -> burst(_ -> requests, false));
    }

    public void collidingClaims() {
        AtomicInteger batches = new AtomicInteger();
        byte[] withdrawals = CostlyRequests.failedWithdrawals();
        swarm(
                16,
                () -> burst(
                        sent -> sent == 0 ? CostlyRequests.collidingClaim(batches.getAndIncrement()) : withdrawals,
                        true));
    }

    private void burst(IntFunction<byte[]> requests, boolean areWellFormed) throws IOException {
        RawProgram program = join();
        RawConnection leader = greet(victim);
        awaitOthers();
        for (int sent = 0; sent < FRAMES_UNANSWERED; sent++) {
            program.write(leader, shard, requests.apply(sent));
            blows.incrementAndGet();
        }
        while (dialer.isOpen()) awaitReply(program, leader, areWellFormed);
    }

    public void collidingWaits() {
        byte[] waits = CostlyRequests.collidingWaits();
        swarm(16, () -> {
            RawProgram program = join();
            greet(victim).send(program.begin(RawProgram.WATCH, shard), waits);
            blows.incrementAndGet();
            hold();
        });
    }

    /** Each connection sends 7 MiB of a frame of 8, and no more. */
    public void partialFrames() {
        byte[] most = new byte[7 << 20];
        swarm(200, () -> {
            RawConnection connection = greet(victim);
            connection.write(new RawBytes().i32(8 << 20).toArray());
            blows.incrementAndGet();
            connection.write(most);
            hold();
        });
    }

    /** A valid hello, and mostly a valid id and key too, and then rubbish. The node hangs up, so it keeps dialling. */
    public void garbage() {
        swarm(4, () -> {
            RawProgram program = join();
            while (dialer.isOpen()) {
                try (RawConnection connection = greet(victim)) {
                    sendGarbage(program, connection);
                    blows.incrementAndGet();
                    Clock.sleepMs(5);
                } catch (IOException hungUp) {
                    Clock.sleepMs(5);
                }
            }
        });
    }

    private void sendGarbage(RawProgram program, RawConnection connection) throws IOException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int type = random.nextInt(FRAME_TYPES);
        int group = random.nextInt(8) == 0 ? random.nextInt(1 << 16) : random.nextInt(2) * shard;
        // Rubbish that happened to be a whole JOIN could leave a program that never expires.
        byte[] body = edgyBytes(type == RawProgram.JOIN ? random.nextInt(8) : random.nextInt(80));
        switch (random.nextInt(8)) {
            case 0 -> connection.write(edgyBytes(16));
            case 1 -> connection.send(new RawBytes().u8(type).u16(group), body);
            case 2 -> program.read(connection, shard, RawRequests.noise(random));
            case 3 -> program.write(connection, shard, RawRequests.noise(random));
            default -> connection.send(program.begin(type == RawProgram.WRITE ? RawProgram.READ : type, group), body);
        }
    }

    /** Mostly the bytes that make small, huge and negative numbers. */
    private static byte[] edgyBytes(int length) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int[] edges = {0, 0, 0, 0, 1, 0x7F, 0x80, 0xFF};
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++)
            bytes[i] = (byte) (random.nextInt(8) == 0 ? random.nextInt() : edges[random.nextInt(edges.length)]);
        return bytes;
    }

    private RawProgram join() throws IOException {
        try (RawConnection connection = greet(coordinator)) {
            return RawProgram.join(connection);
        }
    }

    private RawConnection greet(InetSocketAddress node) throws IOException {
        greetings.acquireUninterruptibly();
        try {
            return dialer.greet(node);
        } finally {
            greetings.release();
        }
    }

    /** An attack that the node does not understand tests nothing, so that is a failure. */
    private ByteBuffer awaitReply(RawProgram program, RawConnection leader, boolean isWellFormed) throws IOException {
        ByteBuffer reply = program.awaitReply(leader);
        int outcome = reply.get(reply.position());
        if (isWellFormed && outcome == BAD_ARGUMENT)
            throw new IllegalStateException("a request was not understood: " + StandardCharsets.UTF_8.decode(reply));
        tally.merge("outcome " + outcome, 1, Integer::sum);
        return reply;
    }

    /** If the first began at once, they would slow the others' joining, and few would ever strike together. */
    private void awaitOthers() {
        while (dialer.isOpen() && (greetings.hasQueuedThreads() || greetings.availablePermits() < GREETINGS_AT_ONCE))
            Clock.sleepMs(50);
    }

    private void hold() {
        while (dialer.isOpen()) Clock.sleepMs(100);
    }

    /** Runs so many attackers at once, until they have all ended or the time is up. */
    private void swarm(int attackers, Attacker attacker) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                dialer) {
            for (int i = 0; i < attackers; i++) threads.execute(() -> run(attacker));
            threads.shutdown();
            var _ = threads.awaitTermination(ATTACK_S, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        if (failure.get() != null) throw new IllegalStateException("the hostile client failed", failure.get());
    }

    private void run(Attacker attacker) {
        try {
            attacker.attack();
        } catch (IOException e) {
            if (dialer.isOpen()) tally.merge("cut off", 1, Integer::sum);
        } catch (RuntimeException e) {
            failure.set(e);
        }
    }
}
