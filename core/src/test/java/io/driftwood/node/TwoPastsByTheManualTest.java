package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Reads the steps under "Two pasts" from the manual, and takes them. The past to give up is on all the nodes of the roots' shard. */
class TwoPastsByTheManualTest {
    private static final Pattern COMMAND = Pattern.compile("`\\./driftwood recover ([^`]*)`");

    private final TestCluster cluster = TestCluster.of(9);
    private final ClusterMap first = cluster.node("n1").map();
    private final ShardEntry roots = requireNonNull(first.shard(first.rootShard()));
    private final ShardEntry shard = first.shards().stream()
            .filter(each -> Arrays.stream(each.nodes()).noneMatch(first.directoryGroup()::isOn))
            .findFirst()
            .orElseThrow();
    private final List<String> keepers = addresses(shard);
    private final List<String> others = addresses(roots);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void givingUpOneShardsPastCostsNoOtherShardAnything() throws IOException {
        keepers.forEach(cluster::kill);
        cluster.run(5000 * MS);
        recover("GROUP --force");
        keepers.forEach(cluster::start);
        cluster.run(5000 * MS);
        assertEquals(
                others.stream().sorted().toList(), placed().stream().sorted().toList());
        long kept = member(keepers.getFirst(), shard).lastIndex();
        long ofRoots = member(others.getFirst(), roots).appliedIndex();

        steps().forEach(this::take);

        cluster.awaitSettled(9);
        String loss = member(placed().getFirst(), shard).loss();
        assertTrue(loss.contains("from entry " + kept + " "), loss);
        for (var each : cluster.status().shards()) assertEquals(each.id() == shard.id() ? 2 : 0, each.epoch());
        assertTrue(member(others.getFirst(), roots).appliedIndex() >= ofRoots);
    }

    private static List<String> steps() throws IOException {
        return Files.readAllLines(Path.of("../docs/operations.md")).stream()
                .dropWhile(line -> !line.equals("### Two pasts"))
                .dropWhile(line -> !line.startsWith("1. "))
                .takeWhile(line -> !line.isEmpty())
                .toList();
    }

    private void take(String step) {
        if (step.contains("Stop ")) others.forEach(cluster::kill);
        if (step.contains("empty")) others.forEach(node -> cluster.files(node).clear());
        if (step.contains("Start ")) others.forEach(cluster::start);
        cluster.run(5000 * MS);
        COMMAND.matcher(step).results().forEach(command -> recover(command.group(1)));
    }

    private void recover(String options) {
        String words = options.replace("--give-up SHARD --force", "give-up force SHARD")
                .replace("--", "")
                .replaceAll("GROUP|SHARD", "" + shard.id());
        TestCluster.Answer answer = cluster.ask(
                words.startsWith("0 ") ? keepers.getFirst() : cluster.coordinator(),
                Link.Role.OPERATOR,
                AdminCommand.RECOVER,
                words);
        assertTrue(answer.ok(), answer.text());
        cluster.run(5000 * MS);
    }

    private List<String> placed() {
        return addresses(
                requireNonNull(cluster.node(cluster.coordinator()).map().shard(shard.id())));
    }

    private List<String> addresses(ShardEntry group) {
        return Arrays.stream(group.nodes())
                .mapToObj(node -> requireNonNull(first.node(node)).address())
                .toList();
    }

    private MemberStatus member(String node, ShardEntry group) {
        return requireNonNull(cluster.node(node).member(group.id()));
    }
}
