package io.driftwood.platform;

import io.driftwood.wire.Reader;

/**
 * A node or a program, as its loop sees it. A <em>turn</em> is some frames, timers and disk completions, then {@link
 * #endTurn}, and then the sending of all that was queued on links. So whatever arrives together is batched together.
 */
public interface Actor {
    long ARRIVING_NS = 50_000_000;

    /**
     * Takes one frame, whose bytes are lent only until this returns.
     *
     * @throws MalformedException and the loop closes the link
     */
    void receive(Link from, Reader frame);

    /** A link has failed to connect or has lost its connection. Only a hint: a silent peer gives none. */
    void disconnected(Link link);

    /**
     * The node with this address is sending a frame that is slow to arrive, and all else from it waits behind that. It is said every
     * {@link #ARRIVING_NS} or so, for as long as bytes come. Only a hint.
     */
    default void arriving(String address) {}

    /** Sends what the turn has batched and does a slice of background work. True asks for another turn at once. */
    boolean endTurn();

    /**
     * Called in the middle of a turn, by {@link Loop#reap}, to keep the log going. It must leave alone whatever the turn may be
     * working on. What it sends leaves at once.
     */
    default void afterReap() {}
}
