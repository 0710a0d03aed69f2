package io.driftwood.backup;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardContext;
import io.driftwood.shard.ShardObserver;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.AskMessage;
import io.driftwood.wire.message.ExpiredMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.MapMessage;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.RenewedMessage;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * A backup's shards in memory, which programs can read as if they were a cluster of one node. They are ordinary shards, so they finish
 * by themselves what was under way at the cut: deliveries, decisions and moves. No program is let in before that, and none can write.
 */
public final class BackupHeap implements Actor {
    /** What the map says. Nothing listens there. */
    public static final String ADDRESS = "backup:1";

    /** Above the id of any program that a shard may have a session with, or a fence against. */
    private static final int FIRST_PROGRAM = Integer.MAX_VALUE - 1_000_000;

    private final ShardContext context;
    private final Map<Integer, Shard> shards = new TreeMap<>();
    private final ProgramHeader header = new ProgramHeader();
    private int nextProgram = FIRST_PROGRAM;

    public BackupHeap(Manifest manifest, Loop loop) {
        Link toItself = new MemoryLink(loop, this::receive, Link.Role.NODE, this::receive);
        context = new ShardContext(
                loop, new Routes(_ -> toItself), CollectorSettings.DEFAULT, ShardObserver.NONE, new MemoryBudget());
        int[] here = {MemoryLog.NODE};
        ClusterMap map = manifest.map();
        context.routes()
                .update(map.withProtocol(Math.max(VersionRange.SPOKEN.oldest(), map.protocol()))
                        .withNodes(List.of(new NodeEntry(MemoryLog.NODE, ADDRESS, "backup")), MemoryLog.NODE)
                        .withDirectory(new ShardEntry(Refs.DIRECTORY, here, true, 0))
                        .withShards(
                                manifest.shards().stream()
                                        .map(file -> new ShardEntry(file.shard(), here, true, 1L << 40))
                                        .toList(),
                                map.highestShard()));
    }

    /** @param chunks appends the next chunk of the shard's file, and says whether there are more */
    public void load(int id, Predicate<Writer> chunks) {
        Shard shard = new MemoryLog(id, context).shard;
        shards.put(id, shard);
        Writer chunk = new Writer();
        for (boolean hasMore = true; hasMore; shard.restore(new Reader().wrap(chunk.array(), 0, chunk.length())))
            hasMore = chunks.test(chunk.truncate(0));
        shard.makeReadOnly();
        shard.startLeading();
    }

    /** The way here for a program on the same loop. */
    public Link linkFrom(BiConsumer<Link, Reader> program) {
        return new MemoryLink(context.loop(), this::receive, Link.Role.PROGRAM, program);
    }

    private boolean isSettled() {
        return shards.values().stream()
                .allMatch(shard -> shard.preparedTransactions() == 0
                        && shard.undeliveredBytes() == 0
                        && shard.unfinishedMoves() == 0);
    }

    @Override
    public void receive(Link from, Reader frame) {
        MessageType type = MessageType.read(frame);
        int group = frame.u16();
        if (type.sender() == MessageType.Sender.PROGRAM) header.read(frame);
        Shard shard = shards.get(group);
        if (shard == null) answerForDirectory(type, from, frame);
        else if (type.sender() == MessageType.Sender.PROGRAM) shard.fromProgram(type, header.session(), from, frame);
        else if (type.sender() == MessageType.Sender.NODE && type != MessageType.WHO_LEADS)
            shard.fromNode(type, from, frame);
    }

    private void answerForDirectory(MessageType type, Link to, Reader body) {
        MessageBody answer = switch (type) {
            case GET_MAP -> new MapMessage(context.routes().map());
            case JOIN -> isSettled() ? welcome(JoinMessage.read(body)) : null;
            case RENEW -> new RenewedMessage(context.routes().map().version(), List.of(), Milestone.NONE);
            case LEAVE -> new ExpiredMessage(header.program());
            case ASK ->
                new AnswerMessage(
                        AskMessage.read(body).id(),
                        false,
                        "This is a backup, and no cluster.".getBytes(StandardCharsets.UTF_8));
            default -> null;
        };
        if (answer != null) to.send(answer.frame(new Writer(), Refs.DIRECTORY));
    }

    private JoinedMessage welcome(JoinMessage join) {
        return new JoinedMessage(join.nonce(), nextProgram++, 0, -1, OutageBoundary.NONE, new byte[0], Milestone.NONE);
    }

    @Override
    public void disconnected(Link link) {}

    @Override
    public boolean endTurn() {
        boolean busy = false;
        for (Shard shard : shards.values()) {
            shard.endTurn();
            busy |= shard.slice();
        }
        context.turn().endTurn(context.loop().nanoTime(), busy);
        return busy;
    }

    /**
     * Gives the image of each object that these lead to, once. The shards have garbage too, which may point to what is gone. Call it only
     * once a program has been let in.
     */
    public void trace(long[] roots, ObjLongConsumer<byte[]> found) {
        Map<Integer, BitSet> seen = new HashMap<>();
        LongHashSet forwarders = new LongHashSet();
        LongArrayList stack = new LongArrayList();
        for (long root : roots) stack.pushLong(root);
        Writer image = new Writer();
        while (!stack.isEmpty()) {
            long ref = stack.popLong();
            Shard shard = shards.get(Refs.shard(ref));
            if (shard == null || !shard.contains(ref)) continue; // It is null, or was lost in a salvage.
            BitSet slots = seen.computeIfAbsent(Refs.shard(ref), _ -> new BitSet());
            if (slots.get(Refs.slot(ref)) || forwarders.contains(ref)) continue;
            shard.copyImage(ref, image.truncate(0));
            long header = Bytes.i64(image.array(), 0);
            // T7: forwarders can share a slot.
            if (ObjectLayout.type(header) == ObjectLayout.FORWARDER) forwarders.add(ref);
            else slots.set(Refs.slot(ref));
            found.accept(image.toArray(), ref);
            for (int field = 0; field < ObjectLayout.refs(header); field++)
                stack.pushLong(Bytes.i64(image.array(), ObjectLayout.refOffset(field)));
        }
    }

    /** Call it once the loop has ended. */
    public void close() {
        shards.values().forEach(Shard::close);
        shards.clear();
    }
}
