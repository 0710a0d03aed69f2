package io.driftwood.directory;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Link;
import io.driftwood.raft.Group;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.RenewMessage;
import io.driftwood.wire.message.ReportedMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as the coordinator. Nothing here outlives the term: the next leader hears it all again. */
public final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    final Proposals proposals;
    private final Group group;
    private final Ledger ledger;
    private final Seat seat;
    private final AwakeClock clock;
    private final Census census;
    private final MapEditor editor;
    private final Leases leases;
    private final EarlyExpiry earlyExpiry;
    private final Commands commands;
    private final StatusDesk desk;
    private @Nullable GcCoordinator cycles;
    private long lastCompleted;
    private long completedAtNs;
    private int unfinished;
    private boolean adopting;
    private boolean stopped;

    Leadership(Group group, Ledger ledger, Seat seat) {
        this.group = group;
        this.ledger = ledger;
        this.seat = seat;
        DirectorySettings settings = seat.settings();
        proposals = new Proposals(group);
        clock = new AwakeClock(seat.loop(), settings.heartbeatNs());
        census = new Census(ledger.map(), clock, settings);
        editor = new MapEditor(
                ledger, proposals, census, settings, seat.loop(), clock, () -> seat.announce(group.term()));
        leases = new Leases(ledger, proposals, seat, clock);
        earlyExpiry = new EarlyExpiry(
                ledger, census, leases, settings, () -> coordinator().hurry());
        commands = new Commands(ledger, editor, census, leases);
        desk = new StatusDesk(seat.loop(), this::outlook);
        ledger.departuresKeptBoundary = false;
        seat.loop().schedule(0, this::tick);
    }

    boolean isServing() {
        return cycles != null;
    }

    void stop() {
        stopped = true;
        editor.stop();
        desk.stop();
        if (cycles != null) cycles.stop();
    }

    private void tick() {
        if (stopped) return;
        seat.loop().schedule(seat.settings().tickNs(), this::tick);
        clock.tick();
        if (cycles == null) {
            begin();
        } else {
            leases.expireSilent();
            if (earlyExpiry.isDue(clock.getAsLong())) earlyExpiry.tick(clock.getAsLong(), cycle());
            editor.tick();
        }
    }

    /** The log must have a map, and none older than the nodes have, before anything else is put in it. */
    private void begin() {
        if (adopting) return;
        Charter known = seat.charter();
        // A forced recovery has reached this member and not yet this node's map, or the other way round.
        if (known.map().directoryGroup().epoch() != group.epoch()) return;
        if (known.isNone()) {
            Charter first = seat.draftCharter();
            if (first != null) adopt(first);
        } else if (known.map().version() > ledger.map().version()) {
            adopt(new Charter(known.secret(), Recovery.resume(known.map())));
        } else {
            serve();
        }
    }

    private void adopt(Charter charter) {
        adopting = true;
        proposals.commit(new Change.Adopt(charter), this::serve);
    }

    private void serve() {
        LOG.info("Node {} is the coordinator in term {}", seat.node(), group.term());
        editor.follow();
        cycles = seat.startCycles(new CycleRegistry());
    }

    private GcCoordinator coordinator() {
        return Objects.requireNonNull(cycles);
    }

    public long term() {
        return group.term();
    }

    public void heartbeat(NodeReport report) {
        if (editor.admit(report.node())) census.record(report);
    }

    public void join(Link from, JoinMessage join) {
        leases.join(from, join);
    }

    /** Takes a frame whose program and key have been checked. */
    public void fromProgram(MessageType type, int program, Link from, Reader body) {
        if (!leases.heard(program, from)) return;
        switch (type) {
            case RENEW -> leases.renew(program, from, RenewMessage.read(body).handles());
            case LEAVE -> leases.leave(program, from, LeaveMessage.read(body).boundary());
            case REPORTED -> coordinator().reported(program, ReportedMessage.read(body));
            default -> throw new MalformedException(type + " is not for the directory");
        }
    }

    public void sendToProgram(int program, Writer frame) {
        leases.send(program, frame);
    }

    public void ask(Ask ask) {
        switch (ask.command()) {
            case STATUS, NODE_STATUS -> desk.ask(ask);
            case PROGRAMS -> ask.answer(out -> out.list(leases.list(), ClusterStatus.Program::write));
            case COLLECT -> {
                coordinator().hurry();
                ask.say("A cycle will start soon. The latest to begin was number "
                        + ledger.cycles().begun() + ".");
            }
            case EVICT -> commands.evict(ask);
            case DRAIN -> commands.drain(ask, true);
            case UNDRAIN -> commands.drain(ask, false);
            case FORGET -> commands.forget(ask);
            case RECOVER -> commands.recover(ask);
            case REFERRERS, OBJECT -> ask.refuse("That is a question for a shard.");
        }
    }

    public CycleStatus cycle() {
        return coordinator().status();
    }

    public Outlook outlook() {
        return new Outlook(
                seat.node(),
                ledger.map(),
                census.frozen(),
                seat.settings(),
                editor.isEditing(),
                ledger.cycles(),
                cycle(),
                new CycleProgress(
                        ledger.boundary(), lastCompleted, unfinished, (clock.getAsLong() - completedAtNs) / 1_000_000),
                leases.list(),
                leases.hasFullToken());
    }

    /** What the collector's coordinator may know and do. */
    private final class CycleRegistry implements DirectoryView {
        @Override
        public int[] openShards() {
            return ledger.map().shards().stream()
                    .filter(ShardEntry::open)
                    .mapToInt(ShardEntry::id)
                    .toArray();
        }

        /** Only those that every founder has on its disk: from then on a founder's loss is an ordinary failure. */
        @Override
        public int[] openingShards() {
            return ledger.map().shards().stream()
                    .filter(shard -> !shard.open() && census.isSettled(shard))
                    .mapToInt(ShardEntry::id)
                    .toArray();
        }

        @Override
        public ExpiredPrograms programs() {
            return ledger.programs.fence();
        }

        @Override
        public void confirm(Runnable task) {
            group.confirm(task);
        }

        @Override
        public void open(int[] shards, Runnable done) {
            int[] ids = Arrays.stream(shards).sorted().toArray();
            editor.edit(map -> opened(map, ids), done);
        }

        private static ClusterMap opened(ClusterMap map, int[] ids) {
            List<ShardEntry> shards = map.shards().stream()
                    .map(shard -> shard.open() || Arrays.binarySearch(ids, shard.id()) < 0
                            ? shard
                            : new ShardEntry(shard.id(), shard.nodes(), true, shard.limitBytes()))
                    .toList();
            return map.withShards(shards, map.highestShard());
        }

        @Override
        public void beginCycle(OutageBoundary boundary, LongConsumer begun) {
            unfinished++;
            proposals.commit(
                    new Change.BeginCycle(boundary),
                    () -> begun.accept(ledger.cycles().begun()));
        }

        @Override
        public boolean departuresKeptBoundary() {
            return ledger.departuresKeptBoundary;
        }

        @Override
        public void forgetDepartures() {
            ledger.departuresKeptBoundary = true;
        }

        @Override
        public void completeCycle(long cycle, boolean full, long tookMs) {
            check(cycle > lastCompleted && cycle <= ledger.cycles().begun(), "cycles are completed once, and in order");
            lastCompleted = cycle;
            completedAtNs = clock.getAsLong();
            unfinished = 0;
            proposals.commit(new Change.CompleteCycle(cycle, full, tookMs), () -> {});
        }

        @Override
        public void sendToProgram(int program, Writer frame) {
            leases.send(program, frame);
        }

        @Override
        public long silenceNs(int program) {
            return leases.silenceNs(program);
        }
    }
}
