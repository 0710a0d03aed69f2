package io.driftwood.routing;

/**
 * One end of a relayed exchange.
 *
 * @param id a node's, or a program's negated
 * @param loop which of a program's loops
 */
record Party(int id, int loop) {
    static final Party NONE = new Party(0, 0);
}
