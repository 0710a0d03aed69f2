package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.workload.ShellGame.Move;
import io.driftwood.simulator.world.Dice;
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
 * @param games the weights of registers, channels and the shell game
 * @param moves the weights of the shell game's moves
 * @param spine how long a rooted chain across the shards is, which makes marks take many hops
 */
public record Habits(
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
        long deadlineMs) {
    /** For a run whose programs are started by something else. */
    public static final Habits NO_GAMES =
            new Habits(0, 0, 0, 0, Integer.MAX_VALUE, 0, 0, 0, List.of(), List.of(), 0, 0, 0);

    public static Habits draw(Dice dice) {
        List<Integer> moves = Stream.of(Move.values())
                .map(move -> dice.oneOf(0, 1, 1, 3, 8) + (move == Move.RING || move == Move.SWAP ? 1 : 0))
                .toList();
        List<Integer> games = List.of(dice.oneOf(0, 1, 2, 12), dice.oneOf(0, 1, 4), dice.oneOf(1, 10, 10, 20));
        int lanes = dice.oneOf(1, 1, 2, 3);
        return new Habits(
                dice.oneOf(1, 2, 2, 3),
                lanes,
                dice.oneOf(30, 60, 150) * MS * lanes,
                dice.oneOf(0, 4, 8, 20),
                dice.oneOf(1, 2, 2, 3, 5),
                dice.oneOf(30, 90, 100),
                dice.oneOf(0, 20, 60),
                dice.oneOf(10, 40, 70),
                games,
                moves,
                dice.oneOf(0, 0, 4, 8, 16),
                dice.oneOf(0, 3, 15),
                dice.oneOf(100, 400, 2000));
    }
}
