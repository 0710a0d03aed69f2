package io.driftwood.node.loops;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.platform.PacketPrice;
import io.driftwood.routing.FrameHandler;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The frames between the main loop and one other. Each of the two may use only its own end. */
public final class FrameExchange {
    /** M1. What a queue may hold when a frame is added: of a node, of a client that has little in it, and of any other client. */
    private static final int MAX_NODE_BYTES = 16 << 20;

    private static final int MAX_CLIENT_BYTES = 12 << 20;
    private static final int MAX_BULK_BYTES = 10 << 20;
    private static final int MAX_LITTLE_BYTES = 256 << 10;
    /** M3. The most that the three queues can hold together. */
    public static final long MAX_BYTES = 2L * MAX_NODE_BYTES + MAX_CLIENT_BYTES;

    /** M4. A turn takes no more of the programs' frames once it has had so many, or they have taken so long. */
    private static final int TURN_BYTES = 512 << 10;

    private static final long TURN_NS = 2_000_000;

    /** Nobody says when a party behind a relay has gone. So past this all are forgotten, and each one's next frame brings it back. */
    private static final int MAX_SENDERS = 1 << 16;

    /** The label of an outgoing frame that can wait. Any other has none. */
    private static final String DEFERRED = "deferred";

    public final MainEnd main;
    public final OtherEnd other;

    private final FrameQueue<Sender> fromNodes;
    private final FrameQueue<Sender> fromClients;
    private final FrameQueue<SharedLink> outgoing;

    /**
     * @param handler takes frames on the other loop
     * @param onDisconnected told there of a link that has lost its connection
     */
    public FrameExchange(Loop mainLoop, Loop otherLoop, FrameHandler handler, Consumer<Link> onDisconnected) {
        main = new MainEnd(new LoopMail(otherLoop));
        other = new OtherEnd(otherLoop, new LoopMail(mainLoop), handler, onDisconnected);
        fromNodes = new FrameQueue<>(otherLoop, other::takeFromNodes);
        fromClients = new FrameQueue<>(otherLoop, () -> {});
        outgoing = new FrameQueue<>(mainLoop, main::sendAll);
    }

    private static boolean hasRoom(FrameQueue<?> queue, Link.Role role, int ownBytes, int length) {
        int maxBytes = role == Link.Role.NODE
                ? MAX_NODE_BYTES
                : ownBytes + length <= MAX_LITTLE_BYTES ? MAX_CLIENT_BYTES : MAX_BULK_BYTES;
        if (queue.heldBytes() + length > maxBytes) queue.reclaim();
        return queue.heldBytes() + length <= maxBytes;
    }

    /** Used on the main loop. */
    public final class MainEnd {
        public final LoopMail mail;

        private final IdentityHashMap<Link, Sender> accepted = new IdentityHashMap<>();
        private final IdentityHashMap<Link, SharedLink> dialed = new IdentityHashMap<>();
        /** Those whose real links had bytes waiting when they were last looked at. */
        private final List<SharedLink> backlogged = new ArrayList<>();

        private final FrameQueue.Taker<SharedLink> send = this::send;
        private final Writer deferred = new Writer();

        private MainEnd(LoopMail mail) {
            this.mail = mail;
        }

        /** Copies a frame for the other loop, or drops it if that is too far behind. */
        public void pass(MessageType type, int group, Link from, Reader body) {
            Sender sender = senderOf(from);
            FrameQueue<Sender> queue = sender.link.role == Link.Role.NODE ? fromNodes : fromClients;
            int length = 3 + body.remaining();
            // A4. A program's reports are not lost behind its own requests.
            int ownBytes = MessageType.goesFirst((byte) type.code()) ? 0 : sender.heldBytes;
            if (!hasRoom(queue, sender.link.role, ownBytes, length)) return;
            queue.add(sender, from.token(), length)
                    .code(type)
                    .u16(group)
                    .raw(body.array(), body.position(), body.remaining());
        }

        private Sender senderOf(Link from) {
            Sender sender = accepted.get(from);
            if (sender != null) return sender;
            if (accepted.size() == MAX_SENDERS) accepted.clear();
            sender = new Sender(new SharedLink(from.role(), () -> from));
            accepted.put(from, sender);
            return sender;
        }

        /** Tells the other loop, after the frames that came from nodes before. */
        public void disconnected(Link link) {
            Sender sender = accepted.remove(link);
            // A loss only hastens an election, and peers can come and go without end.
            if (sender != null) tellOfLoss(sender.link.role, sender.link);
            SharedLink shared = dialed.get(link);
            if (shared != null) tellOfLoss(shared, shared);
        }

        private void tellOfLoss(Object subject, SharedLink link) {
            link.isConnected = false;
            fromNodes.flush();
            mail.postNews(subject, () -> other.onDisconnected.accept(link));
        }

        /** Posts what has gathered. Call it in every turn. */
        public void flush() {
            mail.flush();
            fromNodes.flush();
            fromClients.flush();
        }

        /** Lets the other loop see how much waits on the links that it has used. Call it in every turn, once frames have left. */
        public void measureBacklogs() {
            int kept = 0;
            for (int i = 0; i < backlogged.size(); i++) {
                SharedLink link = backlogged.get(i);
                int bytes = link.real().queuedBytes();
                if (bytes != link.backlogBytes) link.backlogBytes = bytes;
                link.isBacklogged = bytes > 0;
                if (link.isBacklogged) backlogged.set(kept++, link);
            }
            while (backlogged.size() > kept) backlogged.removeLast();
        }

        private void sendAll() {
            while (outgoing.hasArrivals()) outgoing.take(send);
        }

        private void send(SharedLink link, String label, Reader frame) {
            Link real = link.real();
            if (label.isEmpty()) real.send(frame.array(), frame.position(), frame.remaining());
            else real.defer(deferred.truncate(0).raw(frame.array(), frame.position(), frame.remaining()));
            if (link.isBacklogged) return;
            if (!link.isConnected && real.isConnected()) link.isConnected = true;
            link.isBacklogged = true;
            backlogged.add(link);
        }
    }

    /** Used on the other loop. */
    public final class OtherEnd {
        public final LoopMail mail;

        private final Loop loop;

        private final FrameHandler handler;
        private final Consumer<Link> onDisconnected;
        private final FrameQueue.Taker<Sender> take = this::take;

        private OtherEnd(Loop loop, LoopMail mail, FrameHandler handler, Consumer<Link> onDisconnected) {
            this.loop = loop;
            this.mail = mail;
            this.handler = handler;
            this.onDisconnected = onDisconnected;
        }

        /** This loop's way to the links of a network of the main loop's, which is called only there. */
        public Network share(Network network) {
            Map<String, SharedLink> links = new HashMap<>();
            Function<String, SharedLink> dial = address -> new SharedLink(network, address);
            return new Network() {
                @Override
                public Link link(String address) {
                    return links.computeIfAbsent(address, dial);
                }

                @Override
                public PacketPrice packetPrice() {
                    return network.packetPrice();
                }
            };
        }

        private void takeFromNodes() {
            while (fromNodes.hasArrivals()) fromNodes.take(take);
        }

        /** Takes a turn's share of the frames from programs and operators, and says whether any are left. */
        public boolean takeFromClients() {
            if (!fromClients.hasArrivals()) return false;
            long endNs = loop.nanoTime() + TURN_NS;
            for (int bytes = 0; fromClients.hasArrivals(); bytes += fromClients.take(take)) {
                if (bytes >= TURN_BYTES || loop.nanoTime() - endNs > 0) return true;
            }
            return false;
        }

        private void take(Sender sender, String token, Reader frame) {
            SharedLink from = sender.link;
            from.token = token;
            try {
                handler.handle(MessageType.read(frame), frame.u16(), from, frame);
            } catch (MalformedException e) {
                mail.postNews("malformed frame", () -> from.real().reject(e));
            }
        }

        /** Posts what has been sent. Call it in every turn. */
        public void flush() {
            mail.flush();
            outgoing.flush();
        }
    }

    /** The main loop's count of what one link has in a queue. */
    private static final class Sender implements FrameQueue.Party {
        final SharedLink link;
        int heldBytes;

        Sender(SharedLink link) {
            this.link = link;
        }

        @Override
        public void holds(int moreBytes) {
            heldBytes += moreBytes;
        }
    }

    /** One of the main loop's links, as the other loop sees it. */
    private final class SharedLink implements Link, FrameQueue.Party {
        final Link.Role role;

        // The main loop's.
        private final Supplier<Link> find;
        private @Nullable Link real;
        boolean isBacklogged;

        // The other loop's.
        String token = "";
        private int heldBytes;

        // Gauges, which the main loop sets and the other reads. They only pace things, so they may be a moment old.
        volatile int backlogBytes;
        volatile boolean isConnected = true;

        SharedLink(Link.Role role, Supplier<Link> find) {
            this.role = role;
            this.find = find;
        }

        SharedLink(Network network, String address) {
            role = Link.Role.NODE;
            find = () -> {
                Link found = network.link(address);
                main.dialed.put(found, this);
                return found;
            };
        }

        Link real() {
            if (real == null) real = find.get();
            return real;
        }

        @Override
        public void holds(int moreBytes) {
            heldBytes += moreBytes;
        }

        @Override
        public Link.Role role() {
            return role;
        }

        @Override
        public String token() {
            return token;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            return queue("", frame, offset, length);
        }

        @Override
        public boolean defer(Writer frame) {
            return queue(DEFERRED, frame.array(), 0, frame.length());
        }

        private boolean queue(String label, byte[] frame, int offset, int length) {
            if (length == 0 || length > MAX_FRAME_BYTES || !hasRoom(outgoing, role, heldBytes, length)) return false;
            outgoing.add(this, label, length).raw(frame, offset, length);
            return true;
        }

        @Override
        public boolean isConnected() {
            return isConnected;
        }

        @Override
        public int queuedBytes() {
            outgoing.reclaim();
            return heldBytes + backlogBytes;
        }
    }
}
