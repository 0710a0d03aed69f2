package io.driftwood.system;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes and two programs, shared by a class's tests. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
abstract class SmallCluster {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    LocalCluster cluster;
    Driftwood heap;
    Driftwood other;

    @BeforeAll
    void start(@TempDir Path directory) {
        cluster =
                LocalCluster.start(adjust(PortRange.planOnOwnPorts(directory, 3).memory(memoryBytes())));
        heap = connect();
        other = connect();
    }

    ClusterPlan adjust(ClusterPlan plan) {
        return plan;
    }

    long memoryBytes() {
        return 512 << 20;
    }

    Driftwood connect() {
        return Driftwood.connect(options());
    }

    Options options() {
        return Options.seeds(cluster.seeds()).deadline(PATIENCE);
    }

    static void inParallel(int threads, IntConsumer work) throws Exception {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var done : IntStream.range(0, threads)
                    .mapToObj(i -> executor.submit(() -> work.accept(i)))
                    .toList()) done.get();
        }
    }

    void cycles(int count) throws InterruptedException {
        Operator operator = heap.operator();
        for (long until = operator.status().fullCycles() + count;
                operator.status().fullCycles() < until;
                Thread.sleep(20)) operator.collect();
    }

    @AfterEach
    void noNodeHasDied() {
        cluster.checkAlive();
    }

    @AfterAll
    void stop() {
        heap.close();
        other.close();
        cluster.close();
    }
}
