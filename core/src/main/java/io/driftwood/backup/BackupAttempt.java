package io.driftwood.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.backup.BackupStep.Kind;
import io.driftwood.backup.Manifest.ShardFile;
import io.driftwood.platform.Loop;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass through the steps that this package describes. */
final class BackupAttempt {
    private static final long MAX_TOKEN = 1_000_000_000_000_000_000L;

    /** One shard's share of the attempt. */
    private static final class Part {
        final int shard;
        /** Its members' addresses, beginning with that of the leader. */
        final List<String> members;

        final String source;
        String leader;
        long index;
        int term;

        @Nullable
        CompletableFuture<?> ended;

        Part(int shard, List<String> members, String source) {
            this.shard = shard;
            this.members = members;
            this.source = source;
            leader = members.getFirst();
        }
    }

    private final Loop loop;
    private final BackupRun.Nodes nodes;
    private final BackupRun.Destination destination;
    private final long holdMs;
    /** How many attempts have failed while copying from each address. All of a backup's attempts share it. */
    private final Map<String, Integer> failedCopies;

    private final long token;
    private final Map<Integer, Part> parts = new LinkedHashMap<>();
    private String name = "";
    private ClusterMap map = ClusterMap.EMPTY;
    private boolean wasTooSlow;
    private boolean hasCut;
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
                .thenCompose(_ -> copy())
                .thenApply(files -> new Manifest(name, map, files));
    }

    private void choose(ClusterStatus status) {
        if (map.ancestry().isFounding() || map.rootShard() == 0)
            throw new BackupException("the cluster has not opened yet");
        for (int shard : openShards(map)) {
            ClusterStatus.Group group = status.shards().stream()
                    .filter(each -> each.id() == shard && each.leader() != 0)
                    .findFirst()
                    .orElseThrow(() -> new BackupException("shard " + shard + " has no leader"));
            parts.put(shard, new Part(shard, likelyLeadersOf(group), sourceOf(group)));
        }
        destination.begin(status.bytes());
    }

    /** The follower after the leader, so that each node of a trio is copied from once; unless another has failed less often. */
    private String sourceOf(ClusterStatus.Group group) {
        return Stream.concat(followersOf(group).filter(node -> !map.isSlow(node)), Stream.of(group.leader()))
                .map(this::addressOf)
                .min(Comparator.comparingInt(address -> failedCopies.getOrDefault(address, 0)))
                .orElseThrow();
    }

    private List<String> likelyLeadersOf(ClusterStatus.Group group) {
        Stream<Integer> others =
                group.members().stream().map(ClusterStatus.Member::node).filter(node -> map.node(node) != null);
        return Stream.of(Stream.of(group.leader()), followersOf(group), others)
                .flatMap(nodes -> nodes)
                .distinct()
                .map(this::addressOf)
                .toList();
    }

    private static Stream<Integer> followersOf(ClusterStatus.Group group) {
        return group.members().stream()
                .filter(member -> member.state() == ClusterStatus.MemberState.FOLLOWER)
                .map(ClusterStatus.Member::node)
                .sorted(Comparator.comparingLong(node -> Integer.toUnsignedLong(node - group.leader())));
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

    /** The status may be a second old, and beside a restart some lead has nearly always moved in that time. So each member is tried. */
    private CompletableFuture<?> cut(Part part) {
        hasCut = true;
        CompletableFuture<Reader> cut = cutAt(part, part.leader);
        for (String other : part.members.subList(1, part.members.size()))
            cut = cut.exceptionallyCompose(first -> cutAt(part, other).exceptionallyCompose(_ -> failedFuture(first)));
        return cut.thenAccept(answer -> {
            part.index = answer.i64();
            part.term = answer.i32();
        });
    }

    private CompletableFuture<Reader> cutAt(Part part, String member) {
        if (isOver) return failedFuture(new BackupException("the attempt is over"));
        part.leader = member;
        return ask(member, new BackupStep(part.shard, Kind.CUT, token, holdMs));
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

    private CompletableFuture<List<ShardFile>> copy() {
        return new BackupCopy(loop, this::ask, destination, token, map.protocol())
                .run(
                        parts.values().stream()
                                .map(part -> new BackupCopy.Cut(part.shard, part.source, part.index, part.term))
                                .toList(),
                        copied -> {
                            var _ = end(Objects.requireNonNull(parts.get(copied.shard())));
                        },
                        lost -> failedCopies.merge(lost.source(), 1, Integer::sum));
    }

    /** Completes when all have, or as soon as one fails. */
    private CompletableFuture<?> forEach(Function<Part, CompletableFuture<?>> step) {
        CompletableFuture<?>[] each = parts.values().stream().map(step).toArray(CompletableFuture<?>[]::new);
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

    /** Until then it has cost the cluster nothing. */
    boolean hasCut() {
        return hasCut;
    }

    /** Lets the members' files go. One that does not hear of that gives up by itself. */
    CompletableFuture<?> end() {
        isOver = true;
        return forEach(this::end);
    }

    private CompletableFuture<?> end(Part part) {
        if (part.ended == null)
            part.ended = ask(part.source, new BackupStep(part.shard, Kind.END, token))
                    .handle((_, _) -> true);
        return part.ended;
    }
}
