package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.world.SeededRandom;
import java.util.List;
import java.util.stream.Stream;

/**
 * How the programs of one run behave.
 *
 * @param lanes how many calls each makes at once
 * @param thinkNs the longest rest between a lane's calls, outside bursts
 * @param burst how many calls a program makes flat out when a cycle asks for its report, where the races are
 * @param handLimit how many references it plays with; few, so that most are the only one
 * @param giveAwayPercent how often it lets go of a reference as soon as it has passed it to a call
 * @param walkOnPercent how often it lets go of a call's target too
 * @param games the weights of registers, channels, the shell game and ledgers
 * @param moves the weights of the shell game's moves
 * @param spine how long a rooted chain across the shards is, which makes marks take many hops
 * @param plans whether two runs in five also publish, read and migrate plans, on top of the games
 * @param watches whether in half of the runs those who play with a ledger also watch it
 */
public record WorkloadMix(
        int programs,
        int lanes,
        long thinkNs,
        int burst,
        int handLimit,
        int giveAwayPercent,
        int walkOnPercent,
        int nullPercent,
        List<Integer> games,
        List<Integer> moves,
        int spine,
        int migratePercent,
        long deadlineMs,
        boolean plans,
        boolean watches) {
    /** For a run whose programs are started by something else. */
    public static final WorkloadMix NO_GAMES =
            new WorkloadMix(0, 0, 0, 0, Integer.MAX_VALUE, 0, 0, 0, List.of(), List.of(), 0, 0, 0, false, false);

    public static WorkloadMix draw(SeededRandom random) {
        // Some seeds make nothing but rings by transactions, so that the collector's other races are not crowded out.
        int transactions = random.oneOf(0, 1, 1, 3);
        List<Integer> moves = Stream.of(ShellMove.values())
                .map(move -> random.oneOf(0, 1, 1, 3, 8) * (move.compareTo(ShellMove.HANG) < 0 ? 1 : transactions)
                        + (move == ShellMove.RING || move == ShellMove.SWAP ? 1 : 0))
                .toList();
        List<Integer> games = List.of(
                random.oneOf(0, 1, 2, 12),
                random.oneOf(0, 1, 4),
                random.oneOf(1, 10, 10, 20),
                transactions * random.oneOf(0, 1, 3));
        int lanes = random.oneOf(1, 1, 2, 3);
        return new WorkloadMix(
                random.oneOf(1, 2, 2, 3),
                lanes,
                random.oneOf(30, 60, 150) * MS * lanes,
                random.oneOf(0, 4, 8, 20),
                random.oneOf(1, 2, 2, 3, 5),
                random.oneOf(30, 90, 100),
                random.oneOf(0, 20, 60),
                random.oneOf(10, 40, 70),
                games,
                moves,
                random.oneOf(0, 0, 4, 8, 16),
                random.oneOf(0, 3, 15),
                random.oneOf(100, 400, 2000),
                true,
                true);
    }
}
