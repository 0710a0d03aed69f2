package io.driftwood.simulator.collections;

/** One program's way into a collection or an object that all programs share. Its threads use it at once. */
interface Game {
    /** The name of the root that leads to it. */
    String root();

    /** Opens it, or makes it, unless it is open already. It runs outside any transaction. */
    void open(Turn turn);

    /** Makes one call, or a few that belong together, in the turn's scope or transaction. */
    void play(Turn turn);

    /** Reads all of it, in the turn's transaction. */
    void audit(Turn turn);

    void close();
}
