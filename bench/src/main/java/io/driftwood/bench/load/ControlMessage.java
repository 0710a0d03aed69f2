package io.driftwood.bench.load;

import io.driftwood.client.Ref;

/** What a driver and its workers send each other. */
sealed interface ControlMessage {
    /** What the driver's named root points to. */
    record Rendezvous(Ref hellos, String book) implements ControlMessage {}

    /** A reading of a worker's clock, for the worker that hands replans to it: see {@link PartnerClock}. */
    record Tick(long clockNs) implements ControlMessage {}

    /** From the driver to each worker. A worker obeys one at a time, and answers each but a {@link Piece} with {@link Done}. */
    sealed interface Command extends ControlMessage {}

    /** The workers form a ring, in which each hands replans to the next. */
    record JoinRing(
            int index,
            int of,
            Ref nextHandOffs,
            boolean nextSharesClock,
            Ref previousHandOffs,
            boolean previousSharesClock)
            implements Command {}

    /** A share of the index's pages. The worker does it beside any others, and answers with {@link PieceDone}. */
    record Piece(boolean isAudit, int index, int of) implements Command {}

    record FindPages() implements Command {}

    /** @param kind the name of a {@link LoadSpec.Kind} */
    record StartRun(
            int run,
            String kind,
            double ratePerS,
            int warmUpS,
            double surgePerS,
            int surgeFromS,
            int surgeToS,
            boolean blocks)
            implements Command {
        double ratePerS(double atS) {
            return atS >= surgeFromS && atS < surgeToS ? surgePerS : ratePerS;
        }
    }

    record JoinGame(String root) implements Command {}

    /** Its answer is a census of the worker's share of the shell game. The worker keeps its peas until it is told to leave it. */
    record CountPeas() implements Command {}

    record LeaveGame() implements Command {}

    /** The worker loads its share of the orders, and until it is told to leave, replans those and no others. */
    record JoinBookings(String root) implements Command {}

    /** Its answer is the count of the worker's share of the bookings. */
    record LeaveBookings() implements Command {}

    /** Its answer is a {@link Effort}. */
    record Stop() implements Command {}

    /** Its answer is a tally of the measured replans that have ended since the last one. */
    record GetTally() implements Command {}

    /** Its answer is the {@link TimeSpent} by the traced replans that took so long or longer. */
    record GetTimeSpent(double fromMs) implements Command {}

    /** Its answer is the worker's acknowledged writes. */
    record BeginAudit(byte[] nodeOfShard) implements Command {}

    record Leave() implements Command {}

    /** From a worker to the driver. */
    sealed interface Report extends ControlMessage {}

    /**
     * @param answers for what it says of pieces
     * @param clock the same for workers that read the same monotonic clock
     */
    record Hello(Ref commands, Ref reports, Ref answers, Ref handOffs, String clock, String name) implements Report {}

    record Done(int worker, byte[] answer) implements Report {}

    /** @param answer for an audit, its findings */
    record PieceDone(int worker, int piece, byte[] answer) implements Report {}

    /** The first thing that the audit of a piece has found wrong. */
    record Wrong(int piece, String what) implements Report {}

    /** Tallies of the replans that ended in one second of a run, by whether they began during its warm-up, and its {@link MachineTime}. */
    record Second(int worker, int number, byte[] warmUp, byte[] measured, byte[] machine) implements Report {}

    /** The first of a kind of error in a run, or if it is fatal, why the worker has given up. */
    record Failure(String what, boolean fatal) implements Report {}
}
