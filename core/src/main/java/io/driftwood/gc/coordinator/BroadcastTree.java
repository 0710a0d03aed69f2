package io.driftwood.gc.coordinator;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.GcCommandHandler;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.gc.coordinator.CycleMessage.Reply;
import io.driftwood.gc.coordinator.CycleMessage.Target;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * G5: carries a command down to shards and their answers back, through a tree of two levels, so that the coordinator
 * exchanges packets with only the square root of the nodes. Every node has one.
 */
public final class BroadcastTree {
    /** A branch passes on what it has by then, so that one slow shard does not hide the others. */
    private static final long GATHER_NS = 20_000_000;

    private static final int MAX_QUESTIONS = 1024;

    private final int node;
    private final Loop loop;
    private final Routes routes;
    private final int directShards;
    private final IntFunction<@Nullable GcCommandHandler> ledShards;
    private final Writer out = new Writer();

    /** Who wants the answers to each question that has left this node, oldest first. */
    private final LinkedHashMap<Long, Consumer<Reply>> questions = new LinkedHashMap<>();

    /** From a random start, so that an answer to an earlier process's question is not taken for a fresh one. */
    private long nextId;

    public BroadcastTree(
            int node,
            Loop loop,
            Routes routes,
            CollectorSettings settings,
            IntFunction<@Nullable GcCommandHandler> ledShards) {
        this.node = node;
        this.loop = loop;
        this.routes = routes;
        this.directShards = settings.directShards();
        this.ledShards = ledShards;
        this.nextId = loop.random().nextLong();
    }

    Routes routes() {
        return routes;
    }

    /** Asks each shard's presumed leader, through the tree. Any answer was made after this call. */
    void ask(GcCommand command, List<Target> targets, Consumer<ShardGcStatus> answers) {
        if (targets.size() <= directShards) {
            askEach(command, targets, reply -> answers.accept(reply.answer()));
            return;
        }
        long id = register(reply -> answers.accept(reply.answer()));
        List<Target> byNode =
                targets.stream().sorted(Comparator.comparingInt(Target::node)).toList();
        int width = (int) Math.ceil(Math.sqrt(targets.size()));
        for (int from = 0; from < byNode.size(); from += width) {
            List<Target> branch = byNode.subList(from, Math.min(from + width, byNode.size()));
            // A different node each time, so that the work is shared and a dead one delays only some rounds.
            int relay = branch.get(Math.floorMod(id, branch.size())).node();
            if (relay == node) askEach(command, branch, reply -> answers.accept(reply.answer()));
            else send(relay, id, command, branch);
        }
    }

    /** Asks every member of each shard, with no relay between. For those that did not answer the first time. */
    void askAgain(GcCommand command, List<Target> targets, Consumer<ShardGcStatus> answers) {
        List<Target> members = new ArrayList<>();
        for (Target target : targets) {
            IntStream.concat(IntStream.of(target.node()), IntStream.of(routes.members(target.shard())))
                    .distinct()
                    .forEach(member -> members.add(new Target(target.shard(), member)));
        }
        askEach(command, members, reply -> answers.accept(reply.answer()));
    }

    private void askEach(GcCommand command, List<Target> targets, Consumer<Reply> replies) {
        Map<Integer, List<Target>> remote = new TreeMap<>();
        for (Target target : targets) {
            if (target.node() != node) {
                remote.computeIfAbsent(target.node(), _ -> new ArrayList<>()).add(target);
                continue;
            }
            GcCommandHandler shard = ledShards.apply(target.shard());
            if (shard != null) shard.command(command, answer -> deliver(new Reply(node, answer), replies));
        }
        if (remote.isEmpty()) return;
        long id = register(replies);
        remote.forEach((to, theirs) -> send(to, id, command, theirs));
    }

    private long register(Consumer<Reply> replies) {
        if (questions.size() == MAX_QUESTIONS) questions.pollFirstEntry();
        questions.put(nextId, replies);
        return nextId++;
    }

    private void send(int to, long id, GcCommand command, List<Target> targets) {
        Link link = routes.toNode(to);
        if (link == null) return;
        link.send(new CycleMessage.Down(id, command, targets).frame(out, Refs.DIRECTORY));
    }

    private void deliver(Reply reply, Consumer<Reply> to) {
        routes.redirect(reply.answer().shard(), reply.answer().term(), reply.node());
        to.accept(reply);
    }

    /** Takes the body of a CYCLE frame. */
    public void receive(Link from, Reader body) {
        switch (CycleMessage.read(body)) {
            case CycleMessage.Down down ->
                askEach(
                        down.command(),
                        down.targets(),
                        new Gathering(from, down.id(), down.targets().size()));
            case CycleMessage.Up up -> {
                Consumer<Reply> asker = questions.get(up.id());
                if (asker != null) for (Reply reply : up.replies()) deliver(reply, asker);
            }
        }
    }

    /** A branch's answers, on their way up in as few frames as may be. */
    private final class Gathering implements Consumer<Reply> {
        private final Link parent;
        private final long id;
        private final List<Reply> replies = new ArrayList<>();
        private int awaited;

        Gathering(Link parent, long id, int awaited) {
            this.parent = parent;
            this.id = id;
            this.awaited = awaited;
        }

        @Override
        public void accept(Reply reply) {
            replies.add(reply);
            if (--awaited <= 0) passOn();
            else if (replies.size() == 1) loop.schedule(GATHER_NS, this::passOn);
        }

        private void passOn() {
            if (replies.isEmpty()) return;
            parent.send(new CycleMessage.Up(id, replies).frame(out, Refs.DIRECTORY));
            replies.clear();
        }
    }
}
