package io.driftwood.cli;

import io.driftwood.cli.admin.ClusterOptions;
import io.driftwood.cli.admin.Why;
import io.driftwood.client.Operator;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "why", description = "Shows what keeps an object alive, or says that it is garbage.")
final class WhyCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Parameters(paramLabel = "REF", description = "The object, as shard:slot:generation.")
    private String text = "";

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws InterruptedException {
        long ref = Refs.parse(text);
        try (Operator operator = Operator.connect(cluster.options().deadline(PATIENCE))) {
            System.out.println(new Why(operator, afterFreshReports(operator)).explain(ref));
            return 0;
        }
    }

    /** Shards learn what programs hold only from their reports, so a cycle is run first. */
    private static ClusterStatus afterFreshReports(Operator operator) throws InterruptedException {
        long before = operator.status().cycle().cycle();
        operator.collect();
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            ClusterStatus status = operator.status();
            if (status.lastFullCycle() > before) return status;
            if (System.nanoTime() - deadlineNs > 0) {
                System.out.println(
                        "No cycle is completing, so what programs hold may be missed. See `driftwood status`.");
                return status;
            }
            Thread.sleep(100);
        }
    }
}
