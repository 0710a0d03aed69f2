package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.GivenIds;
import io.driftwood.admin.Types;
import io.driftwood.admin.Why;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Operator;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "why", description = "Shows what keeps an object alive, or says that it has been freed.")
final class WhyCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Parameters(paramLabel = "REF", description = "The object, as shard:slot:generation[@cluster].")
    private String text = "";

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Override
    public Integer call() throws InterruptedException {
        try (Operator operator = Operator.connect(cluster.options().deadline(PATIENCE))) {
            long ref = GivenIds.resolve(text, GivenIds.anyMap(operator));
            System.out.println(new Why(operator, afterFreshReports(operator), new Types(cluster)).explain(ref));
            return 0;
        }
    }

    /** Shards learn what programs hold only from their reports, so a cycle is run first. */
    private static ClusterStatus afterFreshReports(Operator operator) throws InterruptedException {
        ClusterStatus status = operator.status();
        long before = status.cycle().cycle();
        boolean isComing = status.coordinator() != 0 && startsCycle(operator);
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (isComing && status.coordinator() != 0 && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(100);
            status = operator.status();
            if (status.lastFullCycle() > before) return status;
        }
        System.out.println("No cycle is completing, so what programs hold may be missed. See `driftwood status`.");
        return status;
    }

    private static boolean startsCycle(Operator operator) {
        try {
            operator.collect();
            return true;
        } catch (BadArgumentException cyclesWait) {
            return false;
        }
    }
}
