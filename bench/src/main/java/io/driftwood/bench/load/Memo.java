package io.driftwood.bench.load;

import io.driftwood.client.Ref;

/** What a fleet and its desks send each other. */
sealed interface Memo {
    /** What the fleet's named root points to. */
    record Office(Ref hellos, String book) implements Memo {}

    /** A reading of a desk's clock, for the desk that hands replans to it: see {@link PartnerClock}. */
    record Tick(long clockNs) implements Memo {}

    /** From the fleet to each desk. A desk obeys one at a time, and answers each with {@link Done}. */
    sealed interface Command extends Memo {}

    /** The desks form a ring, in which each hands replans to the next. */
    record Sit(int index, int of, Ref nextTray, boolean nextSharesClock, Ref previousTray, boolean previousSharesClock)
            implements Command {}

    record Load() implements Command {}

    record FindPages() implements Command {}

    /** @param kind the name of a {@link Task.Kind} */
    record Work(int shift, String kind, double ratePerS, int warmUpS) implements Command {}

    record JoinGame(String root) implements Command {}

    /** Its answer is a census of the desk's share of the shell game. The desk keeps its peas until it is told to leave it. */
    record CountPeas() implements Command {}

    record LeaveGame() implements Command {}

    /** Its answer is a {@link Shift.Effort}. */
    record Stop() implements Command {}

    /** Its answer is a tally of the measured replans that have ended since the last one. */
    record Count() implements Command {}

    /** Its answer is the desk's ledger. */
    record ShowLedger() implements Command {}

    /** Its answer is the findings of an audit of the desk's share. */
    record Inspect(byte[] nodeOfShard) implements Command {}

    record Leave() implements Command {}

    /** From a desk to the fleet. */
    sealed interface Report extends Memo {}

    /** @param clock the same for desks that read the same monotonic clock */
    record Hello(Ref commands, Ref reports, Ref tray, String clock) implements Report {}

    record Done(byte[] answer) implements Report {}

    /** So many more orders have been loaded or audited. */
    record Progress(long orders) implements Report {}

    /** Tallies of the replans that ended in one second of a shift, by whether they began during its warm-up. */
    record Second(int number, byte[] warmUp, byte[] measured) implements Report {}

    /** The first of a kind of error in a shift, or if it is fatal, why the desk has given up. */
    record Trouble(String what, boolean fatal) implements Report {}
}
