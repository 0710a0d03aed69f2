package io.driftwood.bench;

import io.driftwood.bench.load.LoadDriver.Progress;
import java.io.PrintWriter;
import java.util.function.Consumer;

/** Prints how far a pass over the orders has got, if it takes long, and at the end how long its tail was. */
final class PassProgress implements Consumer<Progress> {
    private static final double PRINT_EVERY_S = 5;

    private final PrintWriter out;
    private final String verb;
    private final long beganNs = System.nanoTime();
    private double printedS;
    private double halfS;
    private double mostS;

    PassProgress(PrintWriter out, String verb) {
        this.out = out;
        this.verb = verb;
    }

    @Override
    public void accept(Progress progress) {
        double nowS = (System.nanoTime() - beganNs) / 1e9;
        double percent = 100.0 * progress.done() / progress.pieces();
        if (halfS == 0 && percent >= 50) halfS = nowS;
        if (mostS == 0 && percent >= 90) mostS = nowS;
        if (progress.done() == progress.pieces()) {
            out.printf(
                    "  Half were %s in %.1f s, 90%% in %.1f and all in %.1f: %,d pieces, and %d repeats.%n",
                    verb, halfS, mostS, nowS, progress.pieces(), progress.repeats());
        } else if (nowS - printedS >= PRINT_EVERY_S) {
            printedS = nowS;
            out.printf(
                    "  %.1f%% %s in %.0f s, with %d repeats. The oldest piece went to %s.%n",
                    percent, verb, nowS, progress.repeats(), progress.slowest());
        }
    }
}
