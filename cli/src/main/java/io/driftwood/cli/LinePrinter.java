package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.client.DriftwoodException;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Prints lines of JSON, with progress, and stops once nobody takes them. */
final class LinePrinter {
    private static final int LINES_BETWEEN_CHECKS = 1024;

    private final PrintStream out =
            new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, StandardCharsets.UTF_8);
    private final ProgressLines progress = new ProgressLines();
    private long printed;
    private long passedOver;

    private LinePrinter() {}

    static void print(Consumer<LinePrinter> lines) {
        var printer = new LinePrinter();
        try {
            lines.accept(printer);
        } catch (DriftwoodException e) {
            if (printer.printed == 0) throw e;
            throw new CommandException("the output is not whole, and ends after " + Units.count(printer.printed, "line")
                    + ": " + e.getMessage());
        } finally {
            printer.out.flush();
        }
        printer.checkOutput();
        if (printer.progress.hasReported()) System.err.println("Printed " + Units.count(printer.printed, "line") + ".");
    }

    void line(JsonLine line) {
        out.writeBytes((line + "\n").getBytes(StandardCharsets.UTF_8));
        if (++printed % LINES_BETWEEN_CHECKS != 0) return;
        checkOutput();
        progress.show("%s lines so far.", printed);
    }

    /** For one that has only been compared. */
    void passOver() {
        if (++passedOver % LINES_BETWEEN_CHECKS == 0)
            progress.show("%s lines so far, and %s compared.", printed, passedOver);
    }

    private void checkOutput() {
        if (System.out.checkError())
            throw new CommandException("the output is not whole, since it could not be written");
    }
}
