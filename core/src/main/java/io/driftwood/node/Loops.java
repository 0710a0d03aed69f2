package io.driftwood.node;

import io.driftwood.directory.Strain;
import io.driftwood.gc.GcCommandHandler;
import io.driftwood.node.loops.FrameExchange;
import io.driftwood.node.loops.LoopMail;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.RestoreRoom;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.routing.NodeRouter;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardObserver;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.DiskPart;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's loops, as the main one deals with them. Every method is called there.
 *
 * <ol>
 *   <li>At the start the main loop opens every log that is on the disk, and empty ones for any further loops that it is to run. Each
 *       group belongs to one of them ({@link LoopLayout}). What replication knows of a disk, it knows for each group, so a log that is
 *       missing, old or damaged is a lost or old disk for its groups, and no others.
 *   <li>From then on a loop's log and members are its own thread's. The main loop only posts it messages: frames, maps and orders.
 *       They arrive in order, and an order is never overtaken by a later frame. Only news may be, or be left out ({@link LoopMail}).
 *   <li>Each loop posts a view of itself at every tick. Heartbeats and health are made of the latest views, so they never wait for a
 *       loop. One that has posted none for a while is reported as a failing disk is.
 *   <li>What must hold for the whole node, such as a founding's switch, is asked of every loop, and goes on when all have answered.
 * </ol>
 */
final class Loops {
    /** It is counted in the main loop's ticks, so a pause of the whole process condemns no loop. */
    private static final long STALLED_AFTER_NS = 3_000_000_000L;

    final NodeLoop main;

    private final LoopLayout layout;
    private final List<Peer> others = new ArrayList<>();
    private final DiskSharing diskSharing;
    private final long stalledTicks;

    /** Another loop, and what the main one last heard of it. */
    private static final class Peer {
        final HostProcess.AddedLoop platform;
        final OtherLoop actor;
        LoopView view;
        int silentTicks;

        Peer(HostProcess.AddedLoop platform, OtherLoop actor) {
            this.platform = platform;
            this.actor = actor;
            view = actor.state.snapshot();
        }

        void heard(LoopView latest) {
            view = latest;
            silentTicks = 0;
        }
    }

    /** What the main loop sends by. */
    record Ways(Network direct, NodeRouter router, Routes routes, IntFunction<@Nullable Link> linkTo) {}

    /**
     * Recovers the other logs, which blocks.
     *
     * @param logCount how many the disk has
     */
    Loops(
            NodeSettings settings,
            Loop loop,
            Storage first,
            int logCount,
            HostProcess host,
            MemoryBudget memory,
            Ways ways) {
        stalledTicks = STALLED_AFTER_NS / settings.directory().tickNs();
        List<HostProcess.AddedLoop> added = new ArrayList<>();
        List<Storage> logs = new ArrayList<>(List.of(first));
        for (int number = 1; number < Math.max(logCount, settings.loops().all()); number++) {
            HostProcess.AddedLoop next = host.addLoop();
            added.add(next);
            logs.add(Storage.open(new DiskPart(next.disk(), number), next.loop(), settings.storage()));
        }
        layout = new LoopLayout(settings.loops(), logs);
        diskSharing = new DiskSharing(
                settings.storage().diskBytes(),
                logs.stream().map(Storage::budget).toList(),
                (number, question, answer) -> this.<Long>ask(
                        number,
                        (each, reply) -> reply.accept(
                                question.applyAsLong(each.self.storage().budget())),
                        answer::accept));

        Runnable sendNow = () -> {
            ways.router.flush();
            loop.sendNow();
        };
        main = new NodeLoop(new LoopContext(
                0,
                settings,
                layout,
                loop,
                first,
                memory,
                new RestoreRoom(settings.memoryLimitBytes()),
                ways.routes,
                ways.linkTo,
                sendNow,
                ways.direct.versions()));
        for (HostProcess.AddedLoop each : added) {
            int place = others.size();
            others.add(new Peer(
                    each,
                    new OtherLoop(
                            place + 1,
                            main.self,
                            each.loop(),
                            logs.get(place + 1),
                            memory.forAnotherLoop(),
                            ways.direct,
                            ways.router,
                            view -> others.get(place).heard(view))));
        }
    }

    /** Hands each of the others to its own thread. */
    void begin() {
        for (Peer other : others) other.platform.begin().accept(other.actor);
    }

    /** Has a loop do something: the main one now, and another when the message reaches it. */
    private void tell(int number, Consumer<NodeLoop> order) {
        NodeLoop target = number == 0 ? main : others.get(number - 1).actor.state;
        if (number == 0) order.accept(target);
        else exchangeWith(number).main.mail.post(() -> order.accept(target));
    }

    /** The same for what is said again and again. A loop that is far behind hears only the latest on each subject. */
    private void tellNews(int number, String subject, Consumer<NodeLoop> news) {
        NodeLoop target = number == 0 ? main : others.get(number - 1).actor.state;
        if (number == 0) news.accept(target);
        else exchangeWith(number).main.mail.postNews(subject, () -> news.accept(target));
    }

    private FrameExchange exchangeWith(int number) {
        return others.get(number - 1).actor.exchange;
    }

    void tellAllNews(String subject, Consumer<NodeLoop> news) {
        for (int number = 0; number <= others.size(); number++) tellNews(number, subject, news);
    }

    void tellMembersNews(String subject, Consumer<Replication> news) {
        tellAllNews(subject, each -> each.withMembers(news));
    }

    void tellAll(Consumer<NodeLoop> order) {
        for (int number = 0; number <= others.size(); number++) tell(number, order);
    }

    /** The same for the members of every loop that has started. */
    void tellMembers(Consumer<Replication> order) {
        tellAll(each -> each.withMembers(order));
    }

    /** The same for those of the loop that has a group. */
    void tellMembers(int group, Consumer<Replication> order) {
        tell(layout.loopOf(group), each -> each.withMembers(order));
    }

    private <T> void ask(int number, BiConsumer<NodeLoop, Consumer<T>> question, Consumer<T> answered) {
        Consumer<T> reply = replyFrom(number, answered);
        tell(number, each -> question.accept(each, reply));
    }

    /** What that loop calls with its answer. */
    private <T> Consumer<T> replyFrom(int number, Consumer<T> answered) {
        if (number == 0) return answered;
        LoopMail back = exchangeWith(number).other.mail;
        return answer -> back.post(() -> answered.accept(answer));
    }

    /** Puts a question to every loop, which answers it once, now or later. The answers are in no order. */
    <T> void askAll(BiConsumer<NodeLoop, Consumer<T>> question, Consumer<List<T>> answered) {
        List<T> answers = new ArrayList<>();
        for (int number = 0; number <= others.size(); number++) {
            ask(number, question, answer -> {
                answers.add(answer);
                if (answers.size() == others.size() + 1) answered.accept(answers);
            });
        }
    }

    /** Has every loop do something, and goes on when each has said that it has finished. */
    void awaitAll(BiConsumer<NodeLoop, Runnable> work, Runnable then) {
        this.<Boolean>askAll((each, reply) -> work.accept(each, () -> reply.accept(true)), _ -> then.run());
    }

    /** Starts the members of the other loops, which must have been given a map. */
    void startOthers(Identity process, ShardObserver observer, boolean isCopy) {
        for (Peer other : others) {
            OtherLoop actor = other.actor;
            // In one message, since a turn may come between two.
            actor.exchange.main.mail.post(() -> {
                actor.state.start(process, observer, null);
                if (isCopy) actor.state.withMembers(Replication::markAsOldCopies);
                actor.tellMain();
            });
        }
    }

    /** For a salvage: stops the other loops' members for good. */
    void holdOthers() {
        for (Peer other : others) other.actor.exchange.main.mail.post(other.actor::hold);
    }

    /** Gives a frame to the loop that has its group. */
    void handle(MessageType type, int group, Link from, Reader body) {
        int number = layout.loopOf(group);
        if (number == 0) main.handle(type, group, from, body);
        else others.get(number - 1).actor.exchange.main.pass(type, group, from, body);
    }

    void disconnected(Link link) {
        main.disconnected(link);
        for (Peer other : others) other.actor.exchange.main.disconnected(link);
    }

    /** As {@link NodeLoop#endTurn}. The other loops get their frames first, so that they work while this one does. */
    boolean endTurn(boolean isHeld) {
        for (int i = 0; i < others.size(); i++)
            others.get(i).actor.exchange.main.flush();
        boolean busy = main.endTurn(isHeld);
        for (int i = 0; i < others.size(); i++)
            others.get(i).actor.exchange.main.measureBacklogs();
        return busy;
    }

    void tick() {
        if (others.isEmpty()) return;
        for (Peer other : others) other.silentTicks++;
        diskSharing.review(views().map(LoopView::disk).toList());
    }

    void excuse(int group, Identity member, Excuse excuse) {
        tellMembers(group, members -> members.excuse(group, member, excuse));
    }

    /** The way for the coordinator's commands to reach a shard. As ever, one that is not led here does not answer. */
    GcCommandHandler gcCommandHandler(int id) {
        return (command, answered) -> {
            int number = layout.loopOf(id);
            var reply = replyFrom(number, answered);
            tellNews(number, "command for shard " + id, each -> {
                Shard shard = each.shard(id);
                GcCommandHandler handler = shard == null ? null : shard.gcCommandHandler();
                if (handler != null) handler.command(command, reply);
            });
        };
    }

    /** By number. */
    Stream<LoopView> views() {
        return Stream.concat(Stream.of(main), others.stream().map(other -> other.view));
    }

    /** The latest map that every loop has. One that has stalled is no more waited for than a silent node is. */
    long mapVersion() {
        long version = main.mapVersion();
        for (Peer other : others)
            if (other.silentTicks < stalledTicks) version = Math.min(version, other.view.mapVersion());
        return version;
    }

    long fingerprint() {
        return views().mapToLong(LoopView::fingerprint).reduce(0, (print, next) -> 31 * print + next);
    }

    Strain strain() {
        return views().map(LoopView::strain).reduce(Strain.NONE, Strain::and);
    }

    DiskBudget.Figures disk() {
        return views().map(LoopView::disk).reduce(DiskBudget.Figures::plus).orElseThrow();
    }

    /** What is wrong with any log or loop, as the rest of a sentence that begins with the node's name; or null. */
    @Nullable
    String trouble() {
        if (others.stream().anyMatch(other -> other.silentTicks >= stalledTicks))
            return "has a loop that has stopped running, so some of its members answer nothing";
        return views().map(LoopView::trouble)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** By group. The main loop's are built anew for each call. */
    Map<Integer, MemberStatus> members() {
        Map<Integer, MemberStatus> members = new HashMap<>();
        views().forEach(view -> view.members().forEach(member -> members.put(member.group(), member)));
        return members;
    }

    /** The groups that count on a member on this node which is not yet up to date. */
    List<Integer> behind(int node, Map<Integer, MemberStatus> members) {
        ClusterMap map = main.self.map();
        return Stream.concat(Stream.of(map.directoryGroup()), map.shards().stream())
                .filter(group -> !(group.isOn(node) && group.suspends(node)))
                .filter(group -> isBehind(group.isOn(node), members.get(group.id())))
                .map(ShardEntry::id)
                .toList();
    }

    private static boolean isBehind(boolean isPlacedHere, @Nullable MemberStatus status) {
        // R8. A member that restarts on its way out is not taken back. Its group is a voter short until its copy may
        // go.
        if (!isPlacedHere && (status == null || status.lastIndex() == 0)) return false;
        return status == null || !status.caughtUp();
    }

    /** The loops themselves. They may be looked at only while no other thread runs, as in a simulation or after the end. */
    List<NodeLoop> atRest() {
        List<NodeLoop> all = new ArrayList<>(List.of(main));
        for (Peer other : others) all.add(other.actor.state);
        return all;
    }

    /** The same for the one that has a group. */
    NodeLoop atRest(int group) {
        int number = layout.loopOf(group);
        return number == 0 ? main : others.get(number - 1).actor.state;
    }
}
