package io.driftwood.node;

import io.driftwood.node.loops.FrameExchange;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.Network;
import io.driftwood.storage.Storage;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A loop beside the main one, as its own thread runs it. It has no connections: frames come and go through the exchange. */
final class OtherLoop implements Actor {
    final NodeLoop state;
    final FrameExchange exchange;

    private final Loop loop;
    private final Consumer<LoopView> told;
    private boolean isHeld;

    /**
     * @param direct the main loop's network for replication
     * @param routed its network for all else
     * @param told given a view of this loop at every tick, on the main loop
     */
    OtherLoop(
            int number,
            LoopContext ofMain,
            Loop loop,
            Storage storage,
            MemoryBudget budget,
            Network direct,
            Network routed,
            Consumer<LoopView> told) {
        this.loop = loop;
        this.told = told;
        exchange = new FrameExchange(ofMain.loop(), loop, this::handle, this::disconnected);
        Routes routes = new Routes(exchange.other.share(routed));
        Network members = exchange.other.share(direct);
        IntFunction<@Nullable Link> linkTo = node -> {
            String address = routes.address(node);
            return address == null ? null : members.link(address);
        };
        state = new NodeLoop(new LoopContext(
                number,
                ofMain.settings(),
                ofMain.layout(),
                loop,
                storage,
                budget,
                ofMain.restoreRoom(),
                routes,
                linkTo,
                exchange.other::flush,
                ofMain.versions()));
        loop.schedule(0, this::tick);
    }

    private void tick() {
        loop.schedule(state.self.settings().directory().tickNs(), this::tick);
        tellMain();
    }

    void tellMain() {
        LoopView view = state.snapshot();
        exchange.other.mail.postNews("view", () -> told.accept(view));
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
        throw new IllegalStateException("only the main loop has connections");
    }

    @Override
    public void disconnected(Link link) {
        state.disconnected(link);
    }

    @Override
    public boolean endTurn() {
        boolean busy = exchange.other.takeFromClients();
        busy |= state.endTurn(isHeld);
        exchange.other.flush();
        return busy;
    }

    @Override
    public void afterReap() {
        state.afterReap(isHeld);
        exchange.other.flush();
    }
}
