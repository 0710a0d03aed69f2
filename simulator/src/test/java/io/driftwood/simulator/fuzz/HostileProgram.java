package io.driftwood.simulator.fuzz;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.ReplyHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A program that has joined properly and then breaks every rule. Its frames are nearly right, so that they get past the
 * first checks. It reports no roots, so the references that it remembers soon go stale.
 */
final class HostileProgram implements Actor {
    private static final long[] EDGES = {0, 1, -1, 255, 65_535, 1 << 20, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE};

    private final SmallCluster.Party party;
    private final List<Long> refs = new ArrayList<>();
    /** For each shard, the number of the latest frame that was answered, and of the latest such WRITE. */
    private final long[] answered = new long[8];

    private final long[] lastWrite = new long[8];
    private final long[] sentWrite = new long[8];
    private int program;
    private long key;
    /** Whether it has every node pass its frames to every other, in sound envelopes. */
    boolean usesRelays;

    HostileProgram(SmallCluster cluster) {
        party = cluster.new Party(Link.Role.PROGRAM);
        party.actor = this;
        broadcast(new Writer()
                .begin(MessageType.JOIN, 0)
                .i64(1)
                .string("hostile")
                .i64(0)
                .toArray());
        cluster.runUntil("the hostile program joins", () -> program != 0);
    }

    @Override
    public void receive(Link from, Reader frame) {
        MessageType type = MessageType.read(frame);
        int group = frame.u16();
        switch (type) {
            case JOINED -> {
                frame.i64();
                if (program != 0) return;
                program = frame.i32();
                key = frame.i64();
            }
            case RELAYED ->
                receive(from, Reader.of(RelayedMessage.read(frame).inner().rest()));
            case ROOTS ->
                from.send(signed(MessageType.REPORTED, 0).i64(frame.i64()).i64(0));
            case REPLY -> {
                frame.skip(ReplyHeader.BYTES);
                answered[group] = frame.i64();
                if (answered[group] == sentWrite[group]) lastWrite[group] = sentWrite[group];
                // Whatever looks like one of this shard's references may come in useful.
                for (int at = frame.position(); at + 8 <= frame.array().length && refs.size() < 1000; at++) {
                    long value = Bytes.i64(frame.array(), at);
                    if (Refs.shard(value) == group) refs.add(value);
                }
            }
            default -> {}
        }
    }

    @Override
    public void disconnected(Link link) {}

    @Override
    public boolean endTurn() {
        return false;
    }

    void renew() {
        broadcast(signed(MessageType.RENEW, 0).i64(0).toArray());
    }

    private Writer signed(MessageType type, int group) {
        return new Writer().begin(type, group).i32(program).i64(key);
    }

    private void broadcast(byte[] frame) {
        for (String address : SmallCluster.SEEDS) {
            Link link = party.link(address);
            if (!usesRelays) link.send(frame, 0, frame.length);
            for (int node = 1; usesRelays && node <= SmallCluster.SEEDS.size(); node++)
                link.send(new RelayMessage(-program, node, 0, key, Reader.of(frame)).frame(new Writer(), 0));
        }
    }

    void strike(SplittableRandom random) {
        int shard = random.nextInt(1, 4);
        Writer out = switch (random.nextInt(12)) {
            case 0 -> fields(signed(MessageType.ROOT_UPDATE, shard), "nnz[[", random, shard);
            case 1 ->
                fields(
                        signed(random.nextBoolean() ? MessageType.MARK : MessageType.GATHER, shard),
                        "nn[",
                        random,
                        shard);
            case 2 ->
                fields(
                        fields(signed(MessageType.WATCH, shard), "1n1", random, shard)
                                .u8(random.nextInt(4)),
                        "rris",
                        random,
                        shard);
            case 3 -> request(random.nextBoolean() ? MessageType.READ : MessageType.IMMUTABLE_READ, shard, random);
            default -> request(MessageType.WRITE, shard, random);
        };
        byte[] frame = out.toArray();
        // The numbers at the front are spared: a wrong one would only shut the hostile program out.
        if (random.nextInt(6) == 0 && frame.length > 40)
            frame[random.nextInt(39, frame.length)] = (byte) number(random);
        broadcast(frame);
    }

    /** A frame of any type, with this program's key in front of any bytes. */
    void strike(byte[] bytes) {
        if (bytes.length < 2) return;
        MessageType type = MessageType.values()[(bytes[0] & 0xFF) % MessageType.values().length];
        Writer out =
                type.sender() == MessageType.Sender.PROGRAM ? signed(type, bytes[1] & 3) : new Writer().begin(type, 0);
        broadcast(out.raw(bytes, 2, bytes.length - 2).toArray());
    }

    private Writer request(MessageType type, int shard, SplittableRandom random) {
        Writer out = signed(type, shard).i64(answered[shard] + 1).i64(answered[shard]);
        if (type == MessageType.WRITE) out.i64(lastWrite[shard]);
        sentWrite[shard] = type == MessageType.WRITE ? answered[shard] + 1 : 0;
        for (int requests = random.nextInt(1, 6); requests > 0; requests--) {
            int length = out.beginLength();
            boolean isBatch = type != MessageType.WRITE || random.nextInt(3) > 0;
            RequestKind kind = RequestKind.values()[random.nextInt(RequestKind.values().length)];
            if (!isBatch) fields(out.code(kind), signature(kind), random, shard);
            for (int ops = random.nextBoolean() ? (isBatch ? 1 : random.nextInt(2)) : random.nextInt(5);
                    ops > 0;
                    ops--) {
                Op op = isBatch && random.nextInt(4) == 0
                        ? Op.ALLOCATE
                        : Op.values()[random.nextInt(Op.values().length)];
                if (type == MessageType.WRITE || !op.writes()) fields(out.code(op), signature(op), random, shard);
            }
            if (!isBatch && random.nextInt(3) == 0) fields(out.code(Op.PUTS), "roro", random, shard);
            out.endLength(length);
        }
        return out;
    }

    private static String signature(RequestKind kind) {
        return switch (kind) {
            case COMMIT, LIKELY_LOSER -> "z";
            case PREPARE -> "nhhz";
            case DECIDE -> "nPz";
            case ABORT -> "n";
            case LEASE_REFS -> "bhh";
            case DELEGATE_ROOT -> "srn";
            case BEGIN_RECALL -> "sh";
            case NOTE_RECALLS -> "n1r";
            case END_RECALL -> "sn";
            case BEHIND -> "nh";
        };
    }

    private static String signature(Op op) {
        return switch (op) {
            case READ, VISIT, LOCATE -> "r";
            case FOLLOW -> "rp";
            case GET_REF, GET_LONG, GET_BYTES -> "ri";
            case EXPECT_REF, SET_REF, SWAP_REF, APPEND_REF -> "rir";
            case EXPECT_LONG, SET_LONG, SWAP_LONG, ADD -> "rin";
            case EXPECT_WITHIN -> "rinn";
            case EXPECT_TYPE -> "rh";
            case GET_ROOT -> "s";
            case LIST_ROOTS -> "si";
            case LEASE -> "rhn";
            case ACKNOWLEDGE, EXPECT_LEASE -> "rri";
            case RELEASE -> "ri";
            case ALLOCATE -> "o";
            case ADD_WITHIN -> "rinnn";
            case PUTS, EXPECT_IMAGE, SET_IMAGE -> "ro";
            case GET_ENTRY -> "rsp";
            case EXPECT_ENTRY, EXPECT_ENTRY_FITS -> "rsr";
            case SET_ENTRY, SWAP_ENTRY -> "rszr";
            case GROW -> "riii";
            case EXPECT_BYTES, SET_BYTES, SWAP_BYTES -> "ris";
            case CAS_REF -> "rirr";
            case CAS_LONG -> "rinn";
            case CAS_BYTES -> "riss";
            case SET_ROOT, SWAP_ROOT -> "sr";
            case CAS_ROOT -> "srr";
            case OPEN_CHANNEL -> "i";
            case SEND -> "rr";
            case ISSUE_TICKET -> "rnn";
            case REDEEM_TICKET -> "n";
            case MIGRATE -> "mh";
            case GET_MOVE -> "r";
            case EXPECT_ROOT -> "sr";
            case EXPECT_DELEGATED -> "rn";
            case CLAIM -> "nnh1rz";
            case IGNORE_CLAIMS -> "";
        };
    }

    private Writer fields(Writer out, String signature, SplittableRandom random, int shard) {
        for (int i = 0; i < signature.length(); i++) {
            switch (signature.charAt(i)) {
                case 'z' -> out.bool(random.nextInt(8) == 0);
                case 'b' -> out.u8((int) number(random));
                case 'P' -> out.u16(1).u16((int) number(random));
                case '1' -> out.i32(1);
                case 'p' ->
                    PathLayout.writeEdge(
                            out.bool(random.nextBoolean()).u16(1), (int) number(random) - 1, random.nextInt(4), 0);
                case 'h' -> out.u16((int) number(random));
                case 'i' -> out.i32((int) number(random));
                case 'n' -> out.i64(number(random));
                case 'r' -> out.i64(ref(random, shard));
                case 's' -> out.string("x".repeat(random.nextInt(4)));
                case '[' -> out.longs(new long[] {ref(random, shard), ref(random, shard)});
                case 'm' -> {
                    long target = ref(random, shard);
                    out.i64(target).i64(random.nextBoolean() ? target : ref(random, shard));
                }
                default -> {
                    int type = random.nextInt(8) == 0 ? 0xFFFF - random.nextInt(16) : 0;
                    out.i64(ObjectLayout.header(type, 2, 1, 1)).i64(random.nextBoolean() ? 0 : ref(random, shard));
                    out.i64(0).i64(7).i32(2).u16(0);
                }
            }
        }
        return out;
    }

    private static long number(SplittableRandom random) {
        return random.nextInt(5) == 0
                ? EDGES[random.nextInt(EDGES.length)]
                : random.nextInt(random.nextBoolean() ? 1 : 4);
    }

    private long ref(SplittableRandom random, int shard) {
        int kind = random.nextInt(20);
        if (kind == 0) return random.nextLong();
        if (kind == 1) return Refs.name(random.nextInt(3));
        if (kind == 2 || refs.isEmpty()) return number(random);
        if (refs.size() > 200) refs.subList(0, 100).clear();
        long ref = refs.get(random.nextInt(refs.size()));
        for (int i = 0; i < 8 && kind > 6 && Refs.shard(ref) != shard; i++) ref = refs.get(random.nextInt(refs.size()));
        return kind == 3 ? ref ^ 1L << random.nextInt(64) : ref;
    }
}
