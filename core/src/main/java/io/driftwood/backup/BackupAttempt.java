package io.driftwood.backup;

import io.driftwood.backup.BackupStep.Kind;
import io.driftwood.backup.Manifest.ShardFile;
import io.driftwood.platform.Loop;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One pass through the steps that this package describes. */
final class BackupAttempt {
    private static final long MAX_TOKEN = 1_000_000_000_000_000_000L;
    /** From one read of a shard to the next, the round trip included. It keeps a node under 64 MB a second for each. */
    private static final long READ_GAP_NS = 2_000_000;

    private static final long POLL_NS = 20_000_000;
    /** How often to ask a member that has not come to the cut, which may never be committed. */
    private static final int MAX_POLLS = 500;

    /** Twice this is well within the time after which a {@link BackupSource} gives up. */
    private static final long KEEP_EVERY_NS = 4_000_000_000L;

    /** One shard's share of the attempt. */
    private static final class Part {
        final int shard;
        final String leader;
        final String source;
        final CRC32C checksum = new CRC32C();
        final CompletableFuture<Boolean> copied = new CompletableFuture<>();
        long index;
        int term;
        long chunks;
        long bytes;
        int polls;
        boolean wasReadLately;

        Part(int shard, String leader, String source) {
            this.shard = shard;
            this.leader = leader;
            this.source = source;
        }
    }

    private final Loop loop;
    private final BackupRun.Nodes nodes;
    private final BackupRun.Destination destination;
    private final long holdMs;
    /** How many attempts have failed while copying from each address. All of a backup's attempts share it. */
    private final Map<String, Integer> failedCopies;

    private final long token;
    private final List<Part> parts = new ArrayList<>();
    private final ReadWindow window = new ReadWindow();
    private String name = "";
    private ClusterMap map = ClusterMap.EMPTY;
    private boolean wasTooSlow;
    private boolean isOver;

    BackupAttempt(
            Loop loop,
            BackupRun.Nodes nodes,
            BackupRun.Destination destination,
            long holdMs,
            Map<String, Integer> failedCopies) {
        this.failedCopies = failedCopies;
        this.loop = loop;
        this.nodes = nodes;
        this.destination = destination;
        this.holdMs = holdMs;
        token = loop.random().nextLong(1, MAX_TOKEN);
    }

    CompletableFuture<Manifest> run() {
        return ask(null, AdminCommand.BACKUP, "")
                .thenAccept(answer -> {
                    name = answer.string();
                    map = ClusterMap.read(answer);
                })
                .thenCompose(_ -> ask(null, AdminCommand.STATUS, ""))
                .thenAccept(answer -> choose(ClusterStatus.read(answer)))
                .thenCompose(_ -> forEach(part -> ask(part.source, new BackupStep(part.shard, Kind.EXPECT, token))))
                // This releases nothing. It opens the connections, so that no leader waits for another to be dialled.
                .thenCompose(_ -> forEach(part -> ask(part.leader, new BackupStep(part.shard, Kind.RELEASE, 0))))
                .thenCompose(_ -> forEach(this::cut))
                .thenRun(destination::cut)
                .thenCompose(_ -> forEach(this::release))
                .thenCompose(_ -> ask(null, AdminCommand.BACKUP, ""))
                .thenAccept(this::checkSameShards)
                .thenRun(this::keepCopiesSoon)
                .thenCompose(_ -> forEach(this::copy))
                .thenApply(_ -> new Manifest(
                        name,
                        map,
                        parts.stream()
                                .map(part -> new ShardFile(part.shard, part.bytes, (int) part.checksum.getValue()))
                                .toList()));
    }

    private void choose(ClusterStatus status) {
        if (map.ancestry().isFounding() || map.rootShard() == 0)
            throw new BackupException("the cluster has not opened yet");
        for (int shard : openShards(map)) {
            ClusterStatus.Group group = status.shards().stream()
                    .filter(each -> each.id() == shard && each.leader() != 0)
                    .findFirst()
                    .orElseThrow(() -> new BackupException("shard " + shard + " has no leader"));
            parts.add(new Part(shard, addressOf(group.leader()), sourceOf(group)));
        }
        destination.begin(status.bytes());
    }

    /** The follower after the leader, so that each node of a trio is copied from once; unless another has failed less often. */
    private String sourceOf(ClusterStatus.Group group) {
        Stream<Integer> followers = group.members().stream()
                .filter(member -> member.state() == ClusterStatus.MemberState.FOLLOWER && !map.isSlow(member.node()))
                .map(ClusterStatus.Member::node)
                .sorted(Comparator.comparingLong(node -> Integer.toUnsignedLong(node - group.leader())));
        return Stream.concat(followers, Stream.of(group.leader()))
                .map(this::addressOf)
                .min(Comparator.comparingInt(address -> failedCopies.getOrDefault(address, 0)))
                .orElseThrow();
    }

    private String addressOf(int node) {
        ClusterMap.NodeEntry entry = map.node(node);
        if (entry == null) throw new BackupException("node " + node + " has only just joined");
        return entry.address();
    }

    private static List<Integer> openShards(ClusterMap map) {
        return map.shards().stream()
                .filter(ShardEntry::open)
                .map(ShardEntry::id)
                .toList();
    }

    private CompletableFuture<?> cut(Part part) {
        return ask(part.leader, new BackupStep(part.shard, Kind.CUT, token, holdMs))
                .thenAccept(answer -> {
                    part.index = answer.i64();
                    part.term = answer.i32();
                });
    }

    private CompletableFuture<?> release(Part part) {
        return ask(part.leader, new BackupStep(part.shard, Kind.RELEASE, token)).thenAccept(answer -> {
            if (answer.bool()) return;
            wasTooSlow = true;
            throw new BackupException("shard " + part.shard
                    + " changed its leader, or went on because the others had not all answered within " + holdMs
                    + " ms");
        });
    }

    private void checkSameShards(Reader answer) {
        answer.string();
        ClusterMap latest = ClusterMap.read(answer);
        if (latest.cluster() != map.cluster() || !openShards(latest).equals(openShards(map)))
            throw new BackupException("a shard has opened meanwhile");
        if (latest.protocol() != map.protocol()) throw new BackupException("an upgrade was finished meanwhile");
    }

    private CompletableFuture<?> copy(Part part) {
        window.add(() -> read(part));
        return part.copied;
    }

    /** Among many shards on a slow link, a member may wait so long for its next read that it would give the backup up. */
    private void keepCopiesSoon() {
        parts.forEach(part -> part.wasReadLately = false);
        loop.schedule(KEEP_EVERY_NS, () -> {
            if (isOver) return;
            for (Part part : parts) {
                if (part.wasReadLately || part.copied.isDone()) continue;
                var _ = ask(part.source, new BackupStep(part.shard, Kind.KEEP, token));
            }
            keepCopiesSoon();
        });
    }

    private void read(Part part) {
        if (isOver) return;
        part.wasReadLately = true;
        long askedNs = loop.nanoTime();
        var _ = ask(part.source, new BackupStep(part.shard, Kind.READ, token, part.index, part.term, part.chunks))
                .thenAccept(answer -> take(part, answer, askedNs))
                .whenComplete((_, failure) -> {
                    if (failure == null || isOver) return;
                    failedCopies.merge(part.source, 1, Integer::sum);
                    part.copied.completeExceptionally(failure);
                });
    }

    private void take(Part part, Reader answer, long askedNs) {
        if (isOver) return;
        long tookNs = loop.nanoTime() - askedNs;
        boolean hasBegun = answer.bool();
        boolean isLast = answer.bool();
        int chunks = answer.i32();
        byte[] bytes = answer.rest();
        if (!hasBegun && ++part.polls > MAX_POLLS)
            throw new BackupException("the member of shard " + part.shard + " on " + part.source + " does not keep up");
        if (chunks > 0) destination.append(part.shard, bytes);
        part.checksum.update(bytes);
        part.chunks += chunks;
        part.bytes += bytes.length;
        window.answered(tookNs, chunks > 0);
        if (isLast) part.copied.complete(true);
        else
            loop.schedule(part.chunks > 0 ? Math.max(0, askedNs + READ_GAP_NS - loop.nanoTime()) : POLL_NS, () -> {
                var _ = copy(part);
            });
    }

    /** Completes when all have, or as soon as one fails. */
    private CompletableFuture<?> forEach(Function<Part, CompletableFuture<?>> step) {
        CompletableFuture<?>[] each = parts.stream().map(step).toArray(CompletableFuture<?>[]::new);
        CompletableFuture<?> all = CompletableFuture.allOf(each);
        for (CompletableFuture<?> one : each) {
            var _ = one.whenComplete((_, failure) -> {
                if (failure != null) all.completeExceptionally(failure);
            });
        }
        return all;
    }

    private CompletableFuture<Reader> ask(String address, BackupStep step) {
        return ask(address, AdminCommand.BACKUP, step.words());
    }

    private CompletableFuture<Reader> ask(@Nullable String address, AdminCommand command, String words) {
        return nodes.ask(address, command, words).handle((answer, failure) -> {
            if (failure == null) return Reader.of(answer);
            throw new BackupException((address == null ? "" : "the node at " + address + ": ")
                    + BackupRun.causeOf(failure).getMessage());
        });
    }

    boolean wasTooSlow() {
        return wasTooSlow;
    }

    /** Lets the members' files go. One that does not hear of that gives up by itself. */
    CompletableFuture<?> end() {
        isOver = true;
        return forEach(part ->
                ask(part.source, new BackupStep(part.shard, Kind.END, token)).handle((_, _) -> true));
    }
}
