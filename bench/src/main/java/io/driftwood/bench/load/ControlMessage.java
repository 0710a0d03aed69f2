package io.driftwood.bench.load;

import io.driftwood.client.Ref;

/** What a driver and its workers send each other. */
sealed interface ControlMessage {
    /** What the driver's named root points to. */
    record Rendezvous(Ref hellos, String book) implements ControlMessage {}

    /** A reading of a worker's clock, for the worker that hands replans to it: see {@link PartnerClock}. */
    record Tick(long clockNs) implements ControlMessage {}

    /** From the driver to each worker. A worker obeys one at a time, and answers each with {@link Done}. */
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

    record Load() implements Command {}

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
    record GetAckedWrites() implements Command {}

    /** Its answer is the findings of an audit of the worker's share. */
    record RunAudit(byte[] nodeOfShard) implements Command {}

    record Leave() implements Command {}

    /** From a worker to the driver. */
    sealed interface Report extends ControlMessage {}

    /** @param clock the same for workers that read the same monotonic clock */
    record Hello(Ref commands, Ref reports, Ref handOffs, String clock) implements Report {}

    record Done(byte[] answer) implements Report {}

    /** So many more orders have been loaded or audited. */
    record Progress(long orders) implements Report {}

    /** Tallies of the replans that ended in one second of a run, by whether they began during its warm-up. */
    record Second(int number, byte[] warmUp, byte[] measured) implements Report {}

    /** The first of a kind of error in a run, or if it is fatal, why the worker has given up. */
    record Failure(String what, boolean fatal) implements Report {}
}
