package io.driftwood.simulator.fuzz;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Image;
import io.driftwood.wire.Message;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A program that has joined properly and then breaks every rule. Its frames are nearly right, so that they get past the
 * first checks. It reports no roots, so the references that it remembers soon go stale.
 */
final class Vandal implements Actor {
    private static final long[] EDGES = {0, 1, -1, 255, 65_535, 1 << 20, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE};

    private final SmallCluster.Party party;
    private final List<Long> refs = new ArrayList<>();
    /** For each shard, the number of the latest frame that was answered, and of the latest such WRITE. */
    private final long[] answered = new long[8];

    private final long[] lastWrite = new long[8];
    private final long[] sentWrite = new long[8];
    private int program;
    private long key;

    Vandal(SmallCluster cluster) {
        party = cluster.new Party(Link.Role.PROGRAM);
        party.actor = this;
        broadcast(new Writer()
                .begin(Message.JOIN, 0)
                .i64(1)
                .string("vandal")
                .i64(0)
                .toArray());
        cluster.runUntil("the vandal joins", () -> program != 0);
    }

    @Override
    public void receive(Link from, Reader frame) {
        Message type = Message.read(frame);
        int group = frame.u16();
        switch (type) {
            case JOINED -> {
                frame.i64();
                if (program != 0) return;
                program = frame.i32();
                key = frame.i64();
            }
            case ROOTS -> from.send(signed(Message.REPORTED, 0).i64(frame.i64()).i64(0));
            case REPLY -> {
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
        broadcast(signed(Message.RENEW, 0).i64(0).toArray());
    }

    private Writer signed(Message type, int group) {
        return new Writer().begin(type, group).i32(program).i64(key);
    }

    private void broadcast(byte[] frame) {
        for (String address : SmallCluster.SEEDS) party.link(address).send(frame, 0, frame.length);
    }

    void strike(SplittableRandom dice) {
        int shard = dice.nextInt(1, 4);
        Writer out = switch (dice.nextInt(12)) {
            case 0 -> fields(signed(Message.NOTICE, shard), "nnz[[", dice, shard);
            case 1 -> fields(signed(Message.MARK, shard), "nn[", dice, shard);
            case 2 -> fields(signed(Message.WATCH, shard), "r", dice, shard);
            case 3 -> request(Message.READ, shard, dice);
            default -> request(Message.WRITE, shard, dice);
        };
        byte[] frame = out.toArray();
        // The numbers at the front are spared: a wrong one would only shut the vandal out.
        if (dice.nextInt(6) == 0 && frame.length > 40) frame[dice.nextInt(39, frame.length)] = (byte) number(dice);
        broadcast(frame);
    }

    /** A frame of any type, with this program's key in front of any bytes. */
    void strike(byte[] bytes) {
        if (bytes.length < 2) return;
        Message type = Message.values()[(bytes[0] & 0xFF) % Message.values().length];
        Writer out = type.sender() == Message.Sender.PROGRAM ? signed(type, bytes[1] & 3) : new Writer().begin(type, 0);
        broadcast(out.raw(bytes, 2, bytes.length - 2).toArray());
    }

    private Writer request(Message type, int shard, SplittableRandom dice) {
        Writer out = signed(type, shard).i64(answered[shard] + 1).i64(answered[shard]);
        if (type == Message.WRITE) out.i64(lastWrite[shard]);
        sentWrite[shard] = type == Message.WRITE ? answered[shard] + 1 : 0;
        for (int requests = dice.nextInt(1, 6); requests > 0; requests--) {
            int length = out.beginLength();
            for (int ops = dice.nextBoolean() ? 1 : dice.nextInt(5); ops > 0; ops--) {
                Op op = dice.nextInt(4) == 0 ? Op.ALLOCATE : Op.values()[dice.nextInt(Op.values().length)];
                if (type == Message.WRITE || !op.writes()) fields(out.code(op), signature(op), dice, shard);
            }
            out.endLength(length);
        }
        return out;
    }

    private static String signature(Op op) {
        return switch (op) {
            case READ, VISIT, PROBE, TAKE -> "r";
            case FOLLOW -> "hi";
            case GET_REF, GET_LONG, GET_BYTES -> "ri";
            case EXPECT_REF, SET_REF, SWAP_REF -> "rir";
            case EXPECT_LONG, SET_LONG, SWAP_LONG, ADD -> "rin";
            case GET_ROOT -> "s";
            case LIST_ROOTS -> "si";
            case ALLOCATE -> "o";
            case RESERVE -> "h";
            case FILL -> "ro";
            case GROW -> "riii";
            case SET_BYTES, SWAP_BYTES -> "ris";
            case CAS_REF -> "rirr";
            case CAS_LONG -> "rinn";
            case CAS_BYTES -> "riss";
            case SWAP_ROOT -> "sr";
            case CAS_ROOT -> "srr";
            case OPEN_CHANNEL -> "i";
            case SEND -> "rr";
            case ISSUE_TICKET -> "rnn";
            case REDEEM_TICKET -> "n";
            case MIGRATE -> "mh";
        };
    }

    private Writer fields(Writer out, String signature, SplittableRandom dice, int shard) {
        for (int i = 0; i < signature.length(); i++) {
            switch (signature.charAt(i)) {
                case 'z' -> out.bool(dice.nextInt(8) == 0);
                case 'h' -> out.u16((int) number(dice));
                case 'i' -> out.i32((int) number(dice));
                case 'n' -> out.i64(number(dice));
                case 'r' -> out.i64(ref(dice, shard));
                case 's' -> out.string("x".repeat(dice.nextInt(4)));
                case '[' -> out.longs(new long[] {ref(dice, shard), ref(dice, shard)});
                case 'm' -> {
                    long target = ref(dice, shard);
                    out.i64(target).i64(dice.nextBoolean() ? target : ref(dice, shard));
                }
                default -> {
                    int type = dice.nextInt(8) == 0 ? 0xFFFF - dice.nextInt(16) : 0;
                    out.i64(Image.header(type, 2, 1, 1)).i64(dice.nextBoolean() ? 0 : ref(dice, shard));
                    out.i64(0).i64(7).i32(2).u16(0);
                }
            }
        }
        return out;
    }

    private static long number(SplittableRandom dice) {
        return dice.nextInt(5) == 0 ? EDGES[dice.nextInt(EDGES.length)] : dice.nextInt(dice.nextBoolean() ? 1 : 4);
    }

    private long ref(SplittableRandom dice, int shard) {
        int kind = dice.nextInt(20);
        if (kind == 0) return dice.nextLong();
        if (kind == 1) return Refs.name(dice.nextInt(3));
        if (kind == 2 || refs.isEmpty()) return number(dice);
        if (refs.size() > 200) refs.subList(0, 100).clear();
        long ref = refs.get(dice.nextInt(refs.size()));
        for (int i = 0; i < 8 && kind > 6 && Refs.shard(ref) != shard; i++) ref = refs.get(dice.nextInt(refs.size()));
        return kind == 3 ? ref ^ 1L << dice.nextInt(64) : ref;
    }
}
