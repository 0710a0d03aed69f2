package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.bench.scenario.HoldMoves;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.freight.Retry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process after another that moves holds, with so many callers that it is always in mid-commit, until it is struck. */
public final class Victims {
    private static final int CALLERS = 16;
    private static final int MOVES_BEFORE_READY = 200;
    private static final Duration OUTAGE = Duration.ofSeconds(2);
    /** Longer than the outage, so that it is not the lease that frees a victim's locks. */
    private static final Duration LEASE = Duration.ofSeconds(10);

    private final List<String> command = new ArrayList<>();

    Victims(List<String> seeds, @Nullable Path credentials, String root) {
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(PlannerProcesses.jvmOptions());
        command.add(PlannerProcesses.LITTLE_MEMORY);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Victims.class.getName()));
        command.addAll(List.of(String.join(",", seeds), Objects.toString(credentials, ""), root));
    }

    /** Starts one, sends it a signal once it is busy, and lets the outage last a while. */
    void strikeOne(String signal) throws InterruptedException {
        try {
            Process victim = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            try {
                if (victim.getInputStream().read() < 0) throw new CommandException("a victim ended before its time");
                new ProcessBuilder("sh", "-c", "kill -" + signal + " " + victim.pid())
                        .start()
                        .waitFor();
                Thread.sleep(OUTAGE);
            } finally {
                victim.destroyForcibly().waitFor();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One victim. The arguments are the seeds, the credentials' directory or "", and the shipments' root. */
    public static void main(String[] args) throws InterruptedException {
        PlannerProcesses.endWithParentOrFailure();
        Options options = PlannerProcesses.connection(
                List.of(args[0].split(",", -1)), args[1].isEmpty() ? null : Path.of(args[1]));
        HoldMoves moves = new HoldMoves(Driftwood.connect(options.name("victim").lease(LEASE)), args[2]);
        CountDownLatch busy = new CountDownLatch(MOVES_BEFORE_READY);
        for (int i = 0; i < CALLERS; i++) {
            Thread.startVirtualThread(() -> {
                for (RandomGenerator random = new SplittableRandom(); ; busy.countDown()) moveOne(moves, random);
            });
        }
        busy.await();
        System.out.println();
        Thread.currentThread().join();
    }

    private static void moveOne(HoldMoves moves, RandomGenerator random) {
        Retry.run(() -> moves.moveOne(random));
    }
}
