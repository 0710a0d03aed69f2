package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.bench.load.LoadSpec;

/**
 * One of the trials that {@code --step} puts before the main run, so that one load of a large heap serves them all.
 *
 * @param cycles it ends once it has spanned so many, if that is before its seconds are up
 * @param hurry whether each cycle is asked for as soon as the last has ended
 * @param searches whether its rate is only where a search begins
 * @param orders for bookings, or 0 for as many as the main run has
 */
record BenchStep(
        String text,
        LoadSpec task,
        int seconds,
        long cycles,
        boolean hurry,
        boolean searches,
        int vessels,
        long orders) {
    /** The audit reads them in one transaction. */
    private static final int MAX_VESSELS = 4000;

    /** Takes words such as {@code rate=50000,seconds=60,scatter}. */
    static BenchStep parse(String text) {
        LoadSpec.Kind kind = LoadSpec.Kind.REPLANS;
        double rate = 0;
        double surgeRate = 0;
        int warmUpS = 2;
        int seconds = 20;
        long cycles = Long.MAX_VALUE;
        boolean hurry = false;
        boolean searches = false;
        boolean blocks = false;
        int vessels = 200;
        long orders = 0;
        for (String word : text.split(",", -1)) {
            String[] parts = word.split("=", 2);
            switch (parts[0]) {
                case "rate" -> rate = number(parts);
                case "surge" -> surgeRate = number(parts);
                case "seconds" -> seconds = number(parts);
                case "cycles" -> cycles = number(parts);
                case "warm-up" -> warmUpS = number(parts);
                case "scatter" -> kind = LoadSpec.Kind.SCATTERED_REPLANS;
                case "owners" -> kind = LoadSpec.Kind.OWNED_REPLANS;
                case "shell-game" -> kind = LoadSpec.Kind.SHELL_GAME;
                case "bookings" -> kind = LoadSpec.Kind.BOOKINGS;
                case "vessels" -> vessels = number(parts);
                case "orders" -> orders = number(parts);
                case "blocking" -> blocks = true;
                case "search" -> searches = true;
                case "hurry" -> hurry = true;
                default -> throw new CommandException("a step can't have '" + word + "': see bench/README.md");
            }
        }
        if (rate == 0) throw new CommandException("the step '" + text + "' needs a rate, as in rate=50000");
        if (vessels < 2 || vessels > MAX_VESSELS)
            throw new CommandException("a step can have from 2 to " + MAX_VESSELS + " vessels");
        if (searches && surgeRate > 0) throw new CommandException("a step can't both search and surge");
        var surge = surgeRate == 0
                ? LoadSpec.Surge.NONE
                : new LoadSpec.Surge(surgeRate, warmUpS + seconds / 3, warmUpS + 2 * seconds / 3);
        return new BenchStep(
                text,
                new LoadSpec(kind, rate, warmUpS, surge, blocks),
                seconds,
                cycles,
                hurry,
                searches,
                vessels,
                orders);
    }

    static int number(String[] parts) {
        if (parts.length < 2 || !parts[1].matches("\\d{1,9}"))
            throw new CommandException("a step's " + parts[0] + " needs a whole number, as in " + parts[0] + "=10");
        return Integer.parseInt(parts[1]);
    }

    boolean goesOnAfter(SecondStats stats) {
        return stats.second() - task.warmUpS() < seconds && stats.cycles() < cycles;
    }
}
