package io.driftwood.torture.fault;

import io.driftwood.torture.hostile.HostileClient;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Attacks whose few bytes turn into much memory or time, one after another. */
public record CostlyAttacks(
        Testbed testbed, StatusPoller poller, Recorder recorder, ClusterAccess access, SplittableRandom random) {
    private static final int WHOLE_MS = 30_000;

    public void perform() {
        onShard("costly-writes", HostileClient::costlyWrites);
        onShard("colliding-claims", HostileClient::collidingClaims);
        onShard("colliding-waits", HostileClient::collidingWaits);
        if (access.programCredentials().isEmpty())
            recorder.begin(LoadNames.WATCH, "skipped", "greedy-hellos")
                    .note("it needs --tls")
                    .done(0);
        else
            strike("greedy-hellos", (context, name) -> ClientFaults.onNode(context, name, HostileClient::greedyHellos));
    }

    private void onShard(String word, Consumer<HostileClient> attack) {
        strike(word, (context, name) -> ClientFaults.onShard(context, name, (client, _) -> attack.accept(client)));
    }

    private void strike(String word, BiConsumer<FaultContext, String> attack) {
        poller.await(StatusPoller::isWhole, WHOLE_MS);
        List<NodeProcess> nodes = testbed.nodes();
        NodeProcess node = nodes.get(random.nextInt(nodes.size()));
        FaultContext context = new FaultContext(
                testbed,
                poller,
                access,
                recorder,
                random.split(),
                node,
                testbed.programs().getFirst(),
                new ArrayList<>());
        Recorder.Entry entry = recorder.begin(LoadNames.FAULT, word, node.name());
        attack.accept(context, word);
        entry.note(String.join("; ", context.details())).done(0);
    }
}
