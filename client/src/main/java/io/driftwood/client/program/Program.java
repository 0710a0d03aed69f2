package io.driftwood.client.program;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Image;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.DetourBackMessage;
import io.driftwood.wire.message.ExpiredMessage;
import io.driftwood.wire.message.JoinRefusedMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.MapMessage;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.RenewedMessage;
import io.driftwood.wire.message.ReplyMessage;
import io.driftwood.wire.message.RootUpdateAckMessage;
import io.driftwood.wire.message.RootsMessage;
import io.driftwood.wire.message.TermCheckReplyMessage;
import io.driftwood.wire.message.WakeMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One program, as the cluster sees it. This class only connects the parts:
 *
 * <ul>
 *   <li>{@link Lease}, {@link Atlas} and {@link Questions} talk to the directory;
 *   <li>{@link Dispatcher} sees each request through, by way of one {@link Lane} for each shard;
 *   <li>{@link Roots} knows what is held, {@link Report} tells the global mark, and {@link Notices} each shard.
 * </ul>
 *
 * Every method must be called on the loop, and none from inside a callback of {@link Caller}.
 */
public final class Program implements Actor {
    static final long MS = 1_000_000;

    final Loop loop;
    final Routes routes;
    final Roots roots = new Roots();
    final Hints hints = new Hints();
    final Tempo tempo = new Tempo();
    final Lanes lanes;
    final Dispatcher dispatcher;
    final Placement placement;
    final Report report;
    final Detour detour;
    final Relay relay;
    final Lease lease;
    final Notices notices;
    final Channels channels;
    final Atlas atlas;

    /** For one request's part of a reply. */
    final Reader result = new Reader();

    private final Pools pools;
    private final Questions questions;
    private final Writer out = new Writer(1024);
    private final ProgramHeader header = new ProgramHeader();
    private final ReplyMessage reply = new ReplyMessage();
    private final ProvisionalReplyMessage provisionalReply = new ProvisionalReplyMessage();
    private final TermCheckReplyMessage termCheckReply = new TermCheckReplyMessage();
    private final ArrayDeque<Runnable> beforeFlush = new ArrayDeque<>();
    private long nowNs;
    private @Nullable Failure ended;

    public Program(Loop loop, Network network, List<String> seeds, Consumer<ClusterMap> onMap) {
        this.loop = loop;
        nowNs = loop.nanoTime();
        routes = new Routes(network);
        lanes = new Lanes(this);
        dispatcher = new Dispatcher(this);
        placement = new Placement(this);
        report = new Report(this);
        detour = new Detour(this);
        relay = new Relay(this);
        notices = new Notices(this);
        channels = new Channels(this);
        atlas = new Atlas(this, network, seeds, onMap);
        pools = new Pools(this);
        lease = new Lease(this);
        questions = new Questions(this);
    }

    /** Done when it has a lease and the cluster can take requests. A lease of 0 is the default, and -1 is "never". */
    public void join(String name, long leaseMs, long timeoutNs, Caller<Void> caller) {
        if (isRunning(caller)) lease.join(name, leaseMs, timeoutNs, caller);
    }

    /** 0 until it has joined. */
    public int id() {
        return lease.id();
    }

    /** Fails all its work, lets go of everything, and tells the directory. */
    public void close(Failure why, Runnable then) {
        long horizon = report.horizonToLeave();
        end(why);
        lease.leave(why, horizon, then);
    }

    /** Why it can do no more, or null. */
    public @Nullable Failure ended() {
        return ended;
    }

    /** The time when the current piece of the turn began. */
    public long now() {
        return nowNs;
    }

    /** How long after this turn began the next is best begun. It is advice, for whoever runs the loop. */
    public long turnSpacingNs(long lingerNs) {
        return tempo.spacingNs(lingerNs);
    }

    public void readClock() {
        nowNs = loop.nanoTime();
    }

    /** The references in it must be held at this instant. */
    public void submit(Request request, long deadlineNs) {
        dispatcher.submit(request, deadlineNs, 0);
    }

    /** The reference must be held already, or be from the reply that is being read. A released hand holds nothing. */
    public void hold(Hand hand, long ref) {
        if (hand.released) return;
        roots.hold(hand, ref);
        report.acquired(ref);
    }

    /** Holds all that an image points to. */
    public void holdEdges(Hand hand, byte[] bytes, int imageAt) {
        for (int field = Image.refs(Bytes.i64(bytes, imageAt)) - 1; field >= 0; field--) {
            long ref = Bytes.i64(bytes, imageAt + Image.refOffset(field));
            if (ref != Refs.NULL) hold(hand, ref);
        }
    }

    public void release(Hand hand) {
        roots.release(hand);
        if (hand.listed) notices.pollSoon();
    }

    /** Puts a blank object from each place in the hand. */
    public void reserve(Where[] places, Hand hand, long deadlineNs, Caller<long[]> caller) {
        if (isRunning(caller)) pools.reserve(places, hand, deadlineNs, caller);
    }

    /** Gives the next message's image, with its references in the hand, or no bytes if none came in time. */
    public void receive(long channel, Hand hand, long untilNs, long timeoutNs, Caller<byte[]> caller) {
        if (isRunning(caller)) channels.receive(channel, hand, untilNs, timeoutNs, caller);
    }

    /** Gives the reference that the object has where it is now. */
    public void locate(long home, long deadlineNs, Caller<Long> caller) {
        Probe.locate(this, home, deadlineNs, caller);
    }

    public void migrate(long home, Where destination, long deadlineNs, Caller<Void> caller) {
        if (isRunning(caller)) Migration.start(this, home, destination, deadlineNs, caller);
    }

    /** Asks the node at the address, or the coordinator if there is none. The program need not have joined. */
    public void ask(@Nullable String address, String verb, byte[] arguments, long deadlineNs, Caller<byte[]> caller) {
        if (isRunning(caller)) questions.ask(address, verb, arguments, deadlineNs, caller);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (ended == null) lanes.midTurn();
        else readClock();
        Message type = Message.read(frame);
        int group = frame.u16();
        if (type == Message.EXPIRED) {
            expired(ExpiredMessage.read(frame));
        } else if (group == Refs.DIRECTORY || type == Message.MAP) {
            fromDirectory(type, from, frame);
        } else {
            Lane lane = lanes.find(group);
            if (lane != null && ended == null) fromShard(type, lane, from, frame);
        }
    }

    private void fromDirectory(Message type, Link from, Reader in) {
        switch (type) {
            case MAP -> {
                boolean first = routes.map().nodes().isEmpty();
                if (!atlas.received(MapMessage.read(in).map())) return;
                lease.mapChanged();
                if (first) questions.redirected();
            }
            case REDIRECT -> {
                RedirectMessage redirect = RedirectMessage.read(in);
                int leader = redirect.leader();
                if (leader != 0 && routes.toNode(leader) == null) atlas.refreshFrom(from);
                if (!routes.redirect(Refs.DIRECTORY, redirect.term(), leader)) return;
                lease.redirected();
                questions.redirected();
            }
            case JOINED -> lease.joined(from, JoinedMessage.read(in));
            case JOIN_REFUSED -> lease.refused(JoinRefusedMessage.read(in));
            case RENEWED -> {
                lease.heard(from);
                atlas.heardOf(from, RenewedMessage.read(in).mapVersion());
            }
            case ROOTS -> {
                if (id() != 0 && ended == null) report.asked(from, RootsMessage.read(in));
            }
            case DETOUR_BACK -> {
                DetourBackMessage back = DetourBackMessage.read(in);
                if (back.program() == id()) unwrap(from, back.inner());
            }
            case ANSWER -> questions.answered(AnswerMessage.read(in));
            default -> throw new MalformedException("the directory does not send " + type + " to a program");
        }
    }

    private void unwrap(Link from, Reader in) {
        Message type = Message.read(in);
        int group = in.u16();
        if (type == Message.EXPIRED) expired(ExpiredMessage.read(in));
        else if (group != Refs.DIRECTORY) byDetour(type, lanes.find(group), in);
        else if (type != Message.RENEWED) fromDirectory(type, relay, in);
        else {
            // Not the lease's business: the coordinator itself is as silent as before.
            relay.heard(from);
            atlas.heardOf(from, RenewedMessage.read(in).mapVersion());
        }
    }

    /** A redirect is left to the coordinator, which finds the leader by itself. */
    private void byDetour(Message type, @Nullable Lane lane, Reader in) {
        boolean isAnswer = type == Message.REPLY || type == Message.MARK_ACK;
        if (isAnswer && lane != null && ended == null) fromShard(type, lane, detour, in);
    }

    private void fromShard(Message type, Lane lane, Link from, Reader in) {
        switch (type) {
            case REPLY -> lane.replied(from, reply.read(in), in);
            case PROVISIONAL_REPLY -> lane.repliedProvisionally(from, provisionalReply.read(in), in);
            case VOUCH -> lane.vouched(from, termCheckReply.read(in));
            case REDIRECT -> lane.redirected(from, RedirectMessage.read(in));
            case MARK_ACK -> lane.marks.acknowledged(from, MarkAckMessage.read(in));
            case NOTICE_ACK ->
                lane.loans.acknowledged(RootUpdateAckMessage.read(in).sequence());
            case WAKE -> channels.woken(WakeMessage.read(in).channel());
            default -> throw new MalformedException("a shard does not send " + type + " to a program");
        }
    }

    @Override
    public void disconnected(Link link) {
        if (ended == null) lanes.disconnected(link);
    }

    @Override
    public boolean endTurn() {
        if (ended != null) return false;
        lanes.midTurn();
        while (!beforeFlush.isEmpty()) beforeFlush.remove().run();
        channels.beforeFlush();
        boolean more = roots.step();
        lanes.flush();
        return more;
    }

    private void expired(ExpiredMessage message) {
        if (message.program() != id() || id() == 0) return;
        Failure why = new Failure(Failure.Kind.EXPIRED, "program " + id() + " has expired, and its handles are void");
        end(why);
        lease.expired(why);
    }

    private void end(Failure why) {
        if (ended != null) return;
        ended = why;
        channels.end(why);
        pools.end(why);
        questions.end(why);
        for (Request request : roots.requests()) dispatcher.fail(request, why);
    }

    private boolean isRunning(Caller<?> caller) {
        if (ended != null) caller.failed(ended);
        return ended == null;
    }

    /** A timer that does not outlive the program. It counts from {@link #now}, which on a busy machine is long ago. */
    void after(long delayNs, Runnable task) {
        loop.schedule(Math.max(0, delayNs - (loop.nanoTime() - nowNs)), () -> {
            readClock();
            if (ended == null) task.run();
        });
    }

    void beforeFlush(Runnable task) {
        beforeFlush.add(task);
    }

    /** Makes a frame in the one buffer, so it must be sent before the next is made. */
    Writer frame(int group, MessageBody body) {
        return frame(out, group, body);
    }

    Writer frame(Writer buffer, int group, MessageBody body) {
        buffer.begin(body.type(), group);
        if (body.type().sender() == Message.Sender.PROGRAM)
            header.set(lease.id(), lease.key()).write(buffer);
        body.write(buffer);
        return buffer;
    }
}
