package io.driftwood.node;

import io.driftwood.node.loops.FrameExchange;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A loop beside the main one, as its own thread runs it. Frames come and go through the exchange, or on connections of its own (N8). */
final class OtherLoop implements Actor {
    final NodeLoop state;
    final FrameExchange exchange;

    private final Loop loop;
    private final Loop main;
    private final MemberLinks members;
    private ClusterMap map = ClusterMap.EMPTY;
    private final Consumer<LoopView> told;
    private final BiConsumer<String, byte[]> toMain;
    private boolean isHeld;

    /**
     * @param direct the main loop's network for replication
     * @param routed its network for all else
     * @param toMain takes a frame from the node at an address, on the main loop
     * @param told given a view of this loop at every tick, on the main loop
     */
    OtherLoop(
            int number,
            LoopContext ofMain,
            HostProcess.AddedLoop platform,
            Storage storage,
            MemoryBudget budget,
            Network direct,
            Network routed,
            BiConsumer<String, byte[]> toMain,
            Consumer<LoopView> told) {
        loop = platform.loop();
        this.told = told;
        this.toMain = toMain;
        main = ofMain.loop();
        exchange = new FrameExchange(main, loop, this::handle, this::disconnected);
        Routes routes = new Routes(exchange.other.share(routed));
        members = new MemberLinks(platform.network(), exchange.other.share(direct));
        IntFunction<@Nullable Link> linkTo = node -> {
            String address = routes.address(node);
            return address == null ? null : members.to(address);
        };
        state = new NodeLoop(new LoopContext(
                number, ofMain.settings(), ofMain.layout(), loop, storage, budget, routes, linkTo, this::sendNow));
        loop.schedule(0, this::tick);
    }

    private void sendNow() {
        exchange.other.flush();
        loop.sendNow();
    }

    private void tick() {
        if (map != state.self.map()) {
            map = state.self.map();
            members.update(map);
        }
        loop.schedule(state.self.settings().directory().tickNs(), this::tick);
        tellMain();
    }

    void tellMain() {
        LoopView view = state.snapshot();
        main.post(() -> told.accept(view));
    }

    /** For a salvage: from now on its members hear nothing and have no turns. */
    void hold() {
        isHeld = true;
    }

    private void handle(MessageType type, int group, Link from, Reader body) {
        if (!isHeld) state.handle(type, group, from, body);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (frame.hasMore() && frame.array()[frame.position()] == MessageType.MEMBERSHIP.code()) {
            passToMain(from, frame.rest());
            return;
        }
        MessageType type = MessageType.read(frame);
        int group = frame.u16();
        if (!state.self.holds(group)) throw new MalformedException("group " + group + " is not on this loop");
        if (type == MessageType.REPLICATION && from.role() == Link.Role.NODE) {
            if (ClusterIdFilter.stripClusterId(frame) != state.self.map().cluster()) return;
        } else if (type.sender() != MessageType.Sender.PROGRAM && type != MessageType.TERM_CHECK) {
            throw new MalformedException("only a node's main loop takes " + type);
        }
        handle(type, group, from, frame);
    }

    /** A node that has lost its disk, or has an old one, asks whoever replicates to it for the map. Only the main loop can answer. */
    private void passToMain(Link from, byte[] frame) {
        String address = members.addressOf(from);
        if (address != null) main.post(() -> toMain.accept(address, frame));
    }

    @Override
    public void disconnected(Link link) {
        members.disconnected(link, state::disconnected);
    }

    @Override
    public boolean endTurn() {
        boolean busy = exchange.other.takeFromClients();
        busy |= state.endTurn(isHeld);
        exchange.other.flush();
        return busy;
    }
}
