package io.driftwood.transport;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.*;
import io.driftwood.raft.Group;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.shard.*;
import io.driftwood.wire.*;
import io.driftwood.wire.message.*;
import java.io.IOException;
import java.net.*;
import java.nio.*;
import java.nio.channels.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * What a program sees of a large cluster, on one thread. Each node has a port and a real shard, whose log is only a delay.
 * Each connection has a turn every 8 ms, and its delay goes from 1 ms to 51 and back in 2 s. Nothing is collected.
 */
public final class StandIn implements Loop {
    static final int FIRST_PORT = Integer.getInteger("port", 20000);
    static final long MS = 1_000_000;
    /** The unit of its delays. */
    static final long UNIT = Long.getLong("unitNs", MS);

    final Timers timers = new Timers();
    final RandomGenerator random = new SplittableRandom();
    final Set<Shard> due = new LinkedHashSet<>();
    final List<Connection> connections = new ArrayList<>();
    final long[] frames = new long[256];
    final Shard[] shards;
    final ClusterMap map;
    int programs;

    interface Way extends Link {
        @Override default Role role() { return Role.NODE; }
        @Override default boolean isConnected() { return true; }
        @Override default int queuedBytes() { return 0; }
    }

    StandIn(int count) {
        List<ClusterMap.NodeEntry> nodes = new ArrayList<>();
        List<ClusterMap.ShardEntry> entries = new ArrayList<>();
        for (int id = 1; id <= count; id++) {
            nodes.add(new ClusterMap.NodeEntry(id, address(id), "host-" + id));
            entries.add(new ClusterMap.ShardEntry(id, new int[] {id, id % count + 1, (id + 1) % count + 1}, true, 1L << 30));
        }
        map = new ClusterMap(1, 1, nodes, new int[] {1, 2, 3}, entries, 1).withProtocol(VersionRange.SPOKEN.newest());
        shards = new Shard[count + 1];
        for (int id = 1; id <= count; id++) shards[id] = shard(id);
    }

    static String address(int node) { return "127.0.0.1:" + (FIRST_PORT + node); }
    @Override public long nanoTime() { return System.nanoTime(); }
    @Override public void schedule(long delayNs, Runnable task) { timers.add(nanoTime() + delayNs, task); }
    @Override public RandomGenerator random() { return random; }

    Shard shard(int id) {
        Loop own = new Loop() {
            @Override public long nanoTime() { return System.nanoTime(); }
            @Override public RandomGenerator random() { return random; }
            @Override public void schedule(long delayNs, Runnable task) {
                StandIn.this.schedule(delayNs, () -> { task.run(); due.add(shards[id]); });
            }
        };
        Way toOthers = between(id);
        Routes routes = new Routes(_ -> toOthers);
        routes.update(map);
        Group log = new Group() {
            @Override public int id() { return id; }
            @Override public boolean isLeading() { return true; }
            @Override public long term() { return 1; }
            @Override public int leaderNode() { return id; }
            @Override public boolean canPropose() { return true; }
            @Override public LogPosition committed() { return new LogPosition(shards[id] == null ? 0 : shards[id].entries(), 1, LogPosition.START.configuration()); }
            @Override public void confirm(Runnable task) { own.schedule(5 * UNIT, task); }
            @Override public long[] quorumPeers() { return new long[] {7}; }
            @Override public void propose(byte[] entry, int length) {
                byte[] copy = Arrays.copyOf(entry, length);
                own.schedule(15 * UNIT, () -> shards[id].apply(Reader.of(copy)));
            }
        };
        var shard = new Shard(log, new ShardContext(own, routes, CollectorSettings.DEFAULT, ShardObserver.NONE, new MemoryBudget()));
        shard.startLeading();
        due.add(shard);
        return shard;
    }

    Way between(int sender) {
        return (frame, offset, length) -> {
            Reader in = Reader.of(Arrays.copyOfRange(frame, offset, offset + length));
            schedule(5 * UNIT, () -> {
                MessageType type = MessageType.read(in);
                int to = in.u16();
                if (type != MessageType.WHO_LEADS) shards[to].fromNode(type, between(to), in);
                due.add(shards[to]);
            });
            return true;
        };
    }

    record Held(long dueNs, byte[] frame) {}

    final class Connection implements Way {
        final SocketChannel socket;
        final int node;
        final ByteBuffer in = ByteBuffer.allocate(256 << 10).order(ByteOrder.LITTLE_ENDIAN);
        final ByteBuffer out = ByteBuffer.allocate(256 << 10).order(ByteOrder.LITTLE_ENDIAN);
        final ArrayDeque<Held> held = new ArrayDeque<>();
        final Map<Integer, Way> relayed = new HashMap<>();
        final long phaseNs = random.nextLong(2000 * MS);
        long nextTurnNs;
        boolean isGreeted;

        Connection(SocketChannel socket, int node) { this.socket = socket; this.node = node; }

        @Override public boolean send(byte[] frame, int offset, int length) {
            long nowNs = nanoTime();
            long delayNs = UNIT + Math.abs((nowNs + phaseNs) % (2000 * MS) - 1000 * MS) / 20 * UNIT / MS;
            return held.add(new Held(nowNs + delayNs, Arrays.copyOfRange(frame, offset, offset + length)));
        }

        void write(long nowNs) throws IOException {
            if (nowNs < nextTurnNs || held.isEmpty() && out.position() == 0) return;
            while (!held.isEmpty() && held.peek().dueNs <= nowNs && out.position() < 128 << 10)
                out.putInt(held.peek().frame.length).put(held.remove().frame);
            if (out.position() == 0) return;
            nextTurnNs = nowNs + 8 * UNIT;
            socket.write(out.flip());
            out.compact();
        }

        void read() throws IOException {
            if (socket.read(in) < 0) throw new IOException("closed");
            for (in.flip(); in.remaining() >= 4 && in.remaining() >= 4 + in.getInt(in.position()); ) {
                int length = in.getInt();
                if (!isGreeted) send(new Hello(Role.NODE, address(node), "", node).offering(VersionRange.SPOKEN, "many", 1).answer(""));
                else if (length > 0) take(this, new Reader().wrap(in.array(), in.position(), length));
                isGreeted = true;
                in.position(in.position() + length);
            }
            in.compact();
            if (held.isEmpty() && nanoTime() - nextTurnNs > 200 * MS) send(new byte[0], 0, 0);
        }

        Way from(int far, int loop) {
            return relayed.computeIfAbsent(far, _ -> (frame, offset, length) -> send(
                    new RelayedMessage(far, loop, node, "", new Reader().wrap(frame, offset, length)).frame(new Writer(), 0)));
        }

        void take(Link back, Reader in) {
            MessageType type = MessageType.read(in);
            int group = in.u16();
            frames[type.ordinal()]++;
            ProgramHeader head = type.sender() == MessageType.Sender.PROGRAM ? new ProgramHeader().read(in) : null;
            MessageBody answer = switch (type) {
                case RELAY -> { var relay = RelayMessage.read(in); take(from(relay.to(), relay.loop()), in); yield null; }
                case PING -> { var ping = PingMessage.read(in); yield new PongMessage(ping.link(), ping.sentNs(), 0); }
                case GET_MAP -> new MapMessage(map);
                case JOIN -> new JoinedMessage(JoinMessage.read(in).nonce(), ++programs, 1, 600_000, OutageBoundary.NONE, new byte[0], Milestone.NONE);
                case RENEW -> new RenewedMessage(1, List.of(), Milestone.NONE);
                case LEAVE -> new ExpiredMessage(head.program());
                case ROOT_UPDATE -> new RootUpdateAckMessage(in.i64());
                case GET_HINTS -> null;
                case TERM_CHECK -> new TermCheckReplyMessage().set(in.i64(), 7, 1);
                default -> {
                    shards[group].asked(type, head, back);
                    shards[group].fromProgram(type, head.session(), back, in);
                    due.add(shards[group]);
                    yield null;
                }
            };
            if (answer != null) back.send(answer.frame(new Writer(), group));
        }
    }

    void serve() throws IOException {
        Selector selector = Selector.open();
        for (int node = 1; node < shards.length; node++)
            ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", FIRST_PORT + node))
                    .configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, node);
        for (report(); ; LockSupport.parkNanos(200_000)) {
            selector.selectNow(key -> {
                try {
                    if (key.attachment() instanceof Connection open) open.read();
                    else {
                        var socket = ((ServerSocketChannel) key.channel()).accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
                        connections.add(new Connection(socket, (Integer) key.attachment()));
                        socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, connections.getLast());
                    }
                } catch (IOException closed) {
                    key.cancel();
                    connections.remove(key.attachment());
                }
            });
            timers.runDue(nanoTime());
            List<Shard> now = List.copyOf(due);
            due.clear();
            now.forEach(Shard::endTurn);
            long nowNs = nanoTime();
            connections.removeIf(each -> {
                try { each.write(nowNs); return false; } catch (IOException closed) { return true; }
            });
        }
    }

    void report() {
        var line = new StringBuilder("frames a second:");
        for (MessageType type : MessageType.values())
            if (frames[type.ordinal()] > 0) line.append(" " + type + " " + frames[type.ordinal()] / 10);
        System.out.println(line);
        Arrays.fill(frames, 0);
        schedule(10_000 * MS, this::report);
    }

    public static void main(String[] args) throws IOException {
        new StandIn(Integer.parseInt(args[0])).serve();
    }
}
