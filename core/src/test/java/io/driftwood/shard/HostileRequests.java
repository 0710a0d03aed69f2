package io.driftwood.shard;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Makes up requests, knowing all that the model knows: every reference, a channel's parts, and the references that have
 * yet to be given out. A request stops at its first mistake, so most operands are right, and the mistakes come late.
 */
final class HostileRequests {
    private static final int[] EDGES = {
        -1,
        0,
        1,
        255,
        4095,
        4097,
        65_535,
        ObjectLayout.MAX_REFS,
        1 << 18,
        1 << 28,
        1 << 29,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE
    };

    /** The type of the objects that begin as tables. */
    private static final int TABLE = 3;

    private final SplittableRandom random;
    private final ShardModel model;

    /** Each run has its own favourite operations, so that rare pairs meet often in some (swarm testing). */
    private final List<Op> mix = new ArrayList<>();

    /** One operand in so many is wild. */
    private final int calm;

    /** So many writes in eight are not batches. */
    private final int commitShare;

    // Of the request that is being made.
    private Writer out = new Writer();
    private int allocated;
    private int named;
    private int sized;
    private long target;
    private boolean isBatch;

    HostileRequests(SplittableRandom random, ShardModel model) {
        this.random = random;
        this.model = model;
        this.calm = 4 << random.nextInt(6);
        this.commitShare = random.nextInt(7);
        for (Op op : EnumSet.complementOf(EnumSet.of(Op.PUTS)))
            for (int weight = random.nextInt(4) == 0 ? 8 : random.nextInt(2); weight > 0; weight--) mix.add(op);
        if (mix.contains(Op.SEND)) mix.addAll(List.of(Op.LEASE, Op.LEASE));
        for (int weight = mix.size() / 5; weight >= 0; weight--) mix.add(Op.ALLOCATE);
    }

    byte[] next(FrameKind kind) {
        out = new Writer();
        allocated = 0;
        named = 0;
        sized = 0;
        isBatch = kind == FrameKind.WRITE ? random.nextInt(8) >= commitShare : !isWild();
        if (isBatch) batch(kind);
        else if (random.nextInt(8) == 0) delegation();
        else transaction();
        byte[] request = out.toArray();
        if (request.length == 0 || !isWild()) return request;
        if (random.nextBoolean()) return Arrays.copyOf(request, random.nextInt(request.length));
        request[random.nextInt(request.length)] ^= (byte) (1 << random.nextInt(8));
        return request;
    }

    private void batch(FrameKind kind) {
        boolean mayWrite = kind == FrameKind.WRITE;
        for (int left = 1 + random.nextInt(1 << random.nextInt(5)); left > 0; left--) {
            Op op = mix.get(random.nextInt(mix.size()));
            if (kind == FrameKind.IMMUTABLE_READ && !isWild()) op = random.nextBoolean() ? Op.READ : Op.FOLLOW;
            if (mayWrite && !isWild()) prepareFor(op);
            if (mayWrite || !op.writes() || isWild()) add(op);
            if (op == Op.MIGRATE && !isWild()) break;
        }
        while (allocated < named && !isWild()) add(Op.ALLOCATE);
        // A failure at the very end has the most to take back.
        if (random.nextInt(5) == 0) out.code(Op.REDEEM_TICKET).i64(-1);
    }

    private String someRoot() {
        List<String> names = List.copyOf(model.state.roots.keySet());
        return names.isEmpty() || isWild() ? "none" : names.get(random.nextInt(names.size()));
    }

    private void delegation() {
        String name = someRoot();
        long object = isWild() ? anyRef() : model.state.roots.getOrDefault(name, Refs.NULL);
        switch (random.nextInt(8)) {
            case 0 ->
                out.code(RequestKind.DELEGATE_ROOT).string(name).i64(object).i64(number(3));
            case 1 -> out.code(RequestKind.NOTE_RECALLS).i64(number(6)).longs(new long[] {ShardModel.keyOf(name)});
            case 2, 3, 4 -> out.code(RequestKind.BEGIN_RECALL).string(name).u16(number(3000));
            default ->
                out.code(RequestKind.END_RECALL)
                        .string(name)
                        .i64(isWild() ? number(4) : model.state.delegations.recallOf(name));
        }
    }

    private void transaction() {
        int choice = random.nextInt(10);
        boolean ignoresClaims = random.nextInt(4) == 0;
        switch (choice) {
            case 0 -> CommitWriter.abort(out, number(4));
            case 1, 2 -> CommitWriter.leaseRefs(out, 5 * number(4), number(3), 2 + number(3));
            case 3, 4, 5 -> CommitWriter.prepare(out, number(4), peer(), 60_000, ignoresClaims);
            case 6 ->
                CommitWriter.decide(
                        out,
                        number(1000),
                        IntStream.generate(this::peer)
                                .limit(isWild() ? random.nextInt(3) : 1)
                                .toArray(),
                        ignoresClaims);
            default ->
                out.code(isWild() ? RequestKind.LIKELY_LOSER : RequestKind.COMMIT)
                        .bool(ignoresClaims);
        }
        if (choice > 2) changes(choice > 5);
    }

    private void changes(boolean mayPost) {
        List<Long> blanks = new ArrayList<>();
        for (int left = random.nextInt(4); left > 0; left--) {
            long blank = isWild() ? anyRef() : existing(type -> type == ObjectLayout.BLANK);
            if (!Refs.isName(blank) && (!blanks.contains(blank) || isWild())) blanks.add(blank);
        }
        for (int left = random.nextInt(6); left > 0; left--) {
            byte[] guard = apart(() -> add(among(ModelCommit.GUARDS)));
            if (isWild() || model.run(guard, FrameKind.READ).outcome() == Outcome.OK) out.raw(guard, 0, guard.length);
        }
        List<byte[]> edits = new ArrayList<>();
        ArrayDeque<Long> unsent = new ArrayDeque<>(blanks);
        for (int left = random.nextInt(1 << random.nextInt(1, 4)); left > 0; left--) {
            Op op = isWild() ? among(EnumSet.allOf(Op.class)) : among(ModelCommit.EDITS);
            if (op != Op.SEND) edits.add(apart(() -> add(op)));
            else if (!unsent.isEmpty()) edits.add(apart(() -> send(isWild() ? unsent.getFirst() : unsent.remove())));
        }
        // Leases are rare, so each one is put to use.
        while (!model.state.channels.leases.isEmpty() && random.nextInt(3) == 0)
            edits.add(apart(() -> add(Op.ACKNOWLEDGE)));
        if (!isWild()) edits.sort(Comparator.comparingLong(edit -> edit.length > 8 ? Bytes.i64(edit, 1) : 0));
        for (byte[] edit : edits) out.raw(edit, 0, edit.length);
        if (!isWild()) Collections.sort(blanks);
        if (mayPost ? random.nextInt(4) == 0 : isWild())
            blanks.add(random.nextInt(blanks.size() + 1), Refs.of(Rig.OTHER_SHARD, 1 << 20, 1));
        if (!blanks.isEmpty()) CommitWriter.beginPuts(out);
        for (long blank : blanks) object(0).write(CommitWriter.put(out, blank));
    }

    private void send(long message) {
        out.code(Op.SEND);
        channel().i64(message);
    }

    /** One of this run's favourites, if it has any among these. */
    private Op among(Set<Op> ops) {
        List<Op> chosen = mix.stream().filter(ops::contains).toList();
        if (chosen.isEmpty()) chosen = List.copyOf(ops);
        return chosen.get(random.nextInt(chosen.size()));
    }

    /** Returns what something writes, in place of leaving it in the request. */
    private byte[] apart(Runnable writing) {
        int at = out.length();
        writing.run();
        byte[] written = Arrays.copyOfRange(out.array(), at, out.length());
        out.truncate(at);
        return written;
    }

    /** Most go to one field, so that escrows meet. Most bounds are near what it holds. */
    private void addWithin() {
        var hot = model.state.objects.entrySet().stream()
                .filter(each -> each.getValue().type() < TABLE
                        && !each.getValue().longs().isEmpty()
                        && !each.getValue().isImmutable())
                .findFirst();
        long value = 0;
        if (hot.isPresent() && random.nextBoolean()) {
            target = hot.get().getKey();
            value = hot.get().getValue().longs().getFirst();
            out.i64(target).i32(0);
        } else {
            field();
        }
        out.i64(isWild() ? random.nextLong() : random.nextInt(-3, 4));
        out.i64(random.nextBoolean() ? Long.MIN_VALUE : value - number(6));
        out.i64(random.nextBoolean() ? Long.MAX_VALUE : value + number(6));
    }

    private void prepareFor(Op op) {
        boolean needsChannel = op == Op.SEND || op == Op.LEASE || op == Op.ACKNOWLEDGE;
        if (needsChannel && Refs.isName(existing(type -> type == ObjectLayout.CHANNEL))) {
            add(Op.OPEN_CHANNEL);
            out.code(Op.SWAP_ROOT).string("channel").i64(Refs.name(allocated - 1));
        }
        if (op == Op.SEND) add(Op.ALLOCATE);
    }

    private void add(Op op) {
        out.code(op);
        operands(op).run();
    }

    private Runnable operands(Op op) {
        return switch (op) {
            case READ, VISIT, LOCATE -> () -> target(_ -> true);
            case EXPECT_TYPE -> () -> target(_ -> true).u16(number(2));
            case FOLLOW -> this::follow;
            case GET_REF, GET_LONG, GET_BYTES -> this::field;
            case EXPECT_REF, SET_REF, SWAP_REF, APPEND_REF -> () -> field().i64(value());
            case EXPECT_LONG, SET_LONG, SWAP_LONG, ADD -> () -> field().i64(number(3));
            case EXPECT_WITHIN -> () -> field().i64(number(3) - 2).i64(number(6));
            case EXPECT_BYTES, SET_BYTES, SWAP_BYTES -> () -> field().bytes(blob());
            case CAS_REF -> () -> field().i64(expected()).i64(value());
            case CAS_LONG -> () -> field().i64(number(3)).i64(random.nextLong());
            case CAS_BYTES -> () -> field().bytes(blob()).bytes(blob());
            case GET_ROOT -> this::rootName;
            case LIST_ROOTS -> () -> rootName().i32(number(5));
            case SET_ROOT, SWAP_ROOT -> () -> rootName().i64(value());
            case CAS_ROOT -> () -> rootName().i64(expected()).i64(value());
            case ALLOCATE -> this::allocate;
            case ADD_WITHIN -> this::addWithin;
            case GROW -> () -> userObject().i32(number(6)).i32(number(6)).i32(number(4));
            case OPEN_CHANNEL -> this::openChannel;
            case SEND -> () -> channel().i64(isWild() ? anyRef() : Refs.name(Math.max(0, allocated - 1)));
            case LEASE -> () -> channel().u16(1 + number(3)).i64(random.nextBoolean() ? 0 : number(3000));
            case ACKNOWLEDGE, EXPECT_LEASE, RELEASE -> () -> lease(op != Op.RELEASE);
            case ISSUE_TICKET -> () -> target(_ -> true).i64(number(6)).i64(number(3000));
            case REDEEM_TICKET -> () -> out.i64(number(6));
            case MIGRATE -> () -> userObject().i64(home()).u16(peer());
            case GET_MOVE -> () -> out.i64(number(12));
            case EXPECT_IMAGE -> this::expectImage;
            case EXPECT_ROOT -> () -> rootName().i64(expected());
            case EXPECT_DELEGATED -> () -> out.i64(ShardModel.keyOf(someRoot())).i64(number(6));
            case GET_ENTRY -> this::getEntry;
            case EXPECT_ENTRY -> () -> entry().i64(expected());
            case EXPECT_ENTRY_FITS ->
                () -> entry().i64(ObjectLayout.header(number(2), number(6), number(6), number(4)));
            case SET_ENTRY, SWAP_ENTRY -> () -> entry().u8(2 + number(8)).i64(value());
            case SET_IMAGE -> this::setImage;
            case CLAIM -> this::claim;
            case IGNORE_CLAIMS, PUTS -> () -> {};
        };
    }

    private int peer() {
        return isWild() ? number(4) : Rig.OTHER_SHARD;
    }

    private void follow() {
        int edges = random.nextInt(5);
        target(_ -> true).u8(random.nextInt(4)).u16(edges);
        edges(edges);
    }

    /** An object that has not been named yet takes its slot from a word of its own size class. */
    private void allocate() {
        if (named <= allocated) sized++;
        object(++allocated).write(out);
    }

    private void setImage() {
        userObject();
        object(allocated).write(out);
    }

    private void getEntry() {
        int edges = random.nextInt(3);
        entry().bool(random.nextBoolean()).u16(edges);
        edges(edges);
        if (random.nextInt(3) == 0) out.code(Op.GET_LONG).i64(Refs.FOUND).i32(number(2));
    }

    private Writer entry() {
        byte[] key = new byte[1 + number(2) % 3 & 3];
        for (int i = 0; i < key.length; i++) key[i] = (byte) (40 * random.nextInt(7));
        target(type -> type == TABLE);
        return out.bytes(key);
    }

    private ModelObject table(int madeSoFar) {
        var table = new ModelObject(TABLE, new ArrayList<>(), List.of(7L), new ArrayList<>());
        table.blobs().add(new byte[] {(byte) random.nextInt(2)});
        for (int key = 40; key < 200; key += 40 * random.nextInt(1, 4)) {
            table.refs().add(madeSoFar > 8 ? Refs.NULL : value());
            table.blobs().add(isWild() ? blob() : new byte[] {(byte) key});
        }
        table.blobs().add(new byte[] {(byte) random.nextInt(239, 250)});
        return table;
    }

    private void edges(int count) {
        while (count > 0) {
            int below = random.nextInt(count);
            out.i32(number(4) - 1).u16(random.nextBoolean() ? 1 : 1 + number(6)).u16(isWild() ? number(4) : below);
            edges(below);
            count -= 1 + below;
        }
    }

    private void expectImage() {
        userObject();
        model.state
                .objects
                .getOrDefault(isWild() ? Refs.NULL : target, ModelObject.empty(0, 1, 1))
                .write(out);
    }

    private void claim() {
        out.i64(number(6)).i64(number(3)).u16(number(700));
        int count = random.nextInt(3);
        out.i32(count);
        for (; count > 0; count--) {
            target = isWild() ? anyRef() : existing(type -> type <= ObjectLayout.MAX_USER_TYPE);
            int use = random.nextInt(3);
            out.i64(target).u8(isWild() ? 3 : use);
            if (use == 2) out.u16(number(8)).u16(number(8));
        }
    }

    private boolean isWild() {
        return random.nextInt(calm) == 0;
    }

    private int number(int below) {
        return isWild() ? EDGES[random.nextInt(EDGES.length)] : random.nextInt(below);
    }

    private Writer field() {
        return userObject().i32(number(random.nextInt(1, 4)));
    }

    private Writer userObject() {
        return target(type -> type <= ObjectLayout.MAX_USER_TYPE);
    }

    private Writer channel() {
        target = isWild() ? anyRef() : existing(type -> type == ObjectLayout.CHANNEL);
        return out.i64(target);
    }

    private void lease(boolean withChannel) {
        var leases = List.copyOf(model.state.channels.leases.entrySet());
        if (leases.isEmpty() || isWild()) {
            (withChannel ? channel() : out).i64(anyRef()).i32(number(3));
            return;
        }
        var lease = leases.get(random.nextInt(leases.size()));
        if (withChannel) out.i64(isWild() ? anyRef() : lease.getValue().channel());
        out.i64(lease.getKey()).i32(lease.getValue().attempt() - (random.nextInt(8) == 0 ? 1 : 0));
    }

    private void openChannel() {
        allocated++;
        out.i32(1 + number(5));
    }

    /** Often the same one again, since it takes several operations on one object to confuse a rollback. */
    private Writer target(IntPredicate wanted) {
        int choice = random.nextInt(10);
        if (isWild()) target = anyRef();
        else if (choice < 2 && allocated > 0) target = Refs.name(random.nextInt(allocated));
        else if (choice < 5 && named > allocated)
            target = model.state.predict(random.nextInt(allocated, named) - sized);
        else if (choice < 7 || out.length() == 1 || !isBatch && Refs.isName(target)) target = existing(wanted);
        return out.i64(target);
    }

    private long existing(IntPredicate wanted) {
        List<Long> refs = new ArrayList<>();
        model.state.objects.forEach((ref, object) -> {
            if (wanted.test(object.type())) refs.add(ref);
        });
        return refs.isEmpty() ? Refs.name(0) : refs.get(random.nextInt(refs.size()));
    }

    private long anyRef() {
        return switch (random.nextInt(8)) {
            case 0 -> random.nextLong();
            case 1 -> Refs.name(number(4) & Refs.MAX_SLOTS - 1);
            case 2 -> model.state.predict(random.nextInt(4));
            case 3 -> existing(_ -> true) ^ 1L << random.nextInt(64);
            case 4 -> existing(_ -> true) - 1;
            case 5 -> random.nextBoolean() ? number(2) : Refs.FOUND;
            default -> existing(type -> type > ObjectLayout.MAX_USER_TYPE);
        };
    }

    private long value() {
        if (isWild()) return anyRef();
        int choice = random.nextInt(10);
        if (choice < 2) return Refs.NULL;
        if (choice < 3) return Rig.REMOTE;
        if ((choice < 8 || !isBatch) && !model.state.objects.isEmpty()) return existing(_ -> true);
        int name = random.nextInt(allocated + 2);
        named = Math.max(named, name + 1);
        return Refs.name(name);
    }

    private long expected() {
        return random.nextBoolean() ? Refs.NULL : existing(_ -> true);
    }

    private long home() {
        return isWild() ? anyRef() : random.nextInt(4) == 0 ? Rig.REMOTE : target;
    }

    private ModelObject object(int madeSoFar) {
        if (mix.contains(Op.SWAP_ENTRY) && random.nextInt(4) == 0) return table(madeSoFar);
        int type = isWild() ? ObjectLayout.MAX_USER_TYPE + random.nextInt(8) : random.nextInt(3);
        var object =
                new ModelObject(type, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), random.nextInt(10) == 0);
        // Or each object that is made to answer a name would, on average, name another.
        for (int left = count(); left > 0; left--) object.refs().add(madeSoFar > 8 ? Refs.NULL : value());
        for (int left = count(); left > 0; left--) object.longs().add((long) number(3));
        for (int left = count(); left > 0; left--) object.blobs().add(blob());
        return object;
    }

    private int count() {
        return random.nextInt(8) == 0 ? random.nextInt(2) : random.nextInt(2, 4);
    }

    private byte[] blob() {
        byte[] blob = new byte[random.nextInt(100) == 0 ? random.nextInt(12_000) : random.nextInt(3) * 7];
        if (random.nextBoolean()) random.nextBytes(blob);
        return blob;
    }

    private Writer rootName() {
        if (!isWild()) return out.string("root-" + random.nextInt(8));
        byte[] name = new byte[random.nextBoolean() ? random.nextInt(3) : random.nextInt(255, 258)];
        Arrays.fill(name, (byte) random.nextInt(256));
        return out.bytes(name);
    }
}
