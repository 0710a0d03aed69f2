package io.driftwood.torture.fault;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.CredentialFiles;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.time.Duration;
import java.util.List;

/**
 * Changes both tokens and the certificates under load, as docs/operating/security.md says, with no restart. No call may fail. Between the steps it
 * tries each node's door with what should open it, and with what should not.
 */
public final class CredentialRotation {
    private static final List<String> AUTHORITIES = List.of("node/ca.pem", "program/ca.pem", "operator/ca.pem");
    private static final List<String> DIGESTS = List.of("node/program-tokens.sha256", "node/operator-tokens.sha256");
    private static final List<String> TOKENS = List.of("program/token", "operator/token");
    private static final List<String> CERTIFICATE = List.of("node/node.pem", "node/node.key");
    private static final Duration KNOCK = Duration.ofSeconds(2);
    private static final long JOIN_MS = 12_000;

    /** Twice what guarantee 14 gives a process to follow its files. */
    private static final long STEP_MS = 4_000;

    /** As the manual says. */
    private static final long RENEWAL_MS = 15_000;

    private final Testbed testbed;
    private final StatusPoller poller;
    private final Recorder recorder;
    private final CredentialFiles inUse;
    private final CredentialFiles old;
    private final CredentialFiles fresh;

    public CredentialRotation(Testbed testbed, StatusPoller poller, Recorder recorder, CredentialFiles inUse) {
        this.testbed = testbed;
        this.poller = poller;
        this.recorder = recorder;
        this.inUse = inUse;
        old = inUse.beside("old");
        fresh = inUse.beside("new");
    }

    public void perform() {
        inUse.copyTo(old);
        fresh.make();
        Recorder.Entry scenario = recorder.begin(LoadNames.WATCH, "maintenance", "");
        tryTokens("old", old, true);
        tryTokens("new", fresh, false);

        inUse.take(AUTHORITIES, old, fresh);
        inUse.take(DIGESTS, old, fresh);
        Clock.sleepMs(STEP_MS);
        tryTokens("old", old, true);
        tryTokens("new", fresh, true);

        inUse.take(TOKENS, fresh);
        inUse.take(CERTIFICATE, fresh);
        Clock.sleepMs(RENEWAL_MS);

        inUse.take(AUTHORITIES, fresh);
        inUse.take(DIGESTS, fresh);
        Clock.sleepMs(STEP_MS);
        tryTokens("old", old, false);
        tryTokens("new", fresh, true);
        tryOthers();
        scenario.done(0);
        tryNewNode();
    }

    private void tryTokens(String age, CredentialFiles keys, boolean good) {
        for (NodeProcess node : testbed.nodes()) {
            Options program = options(node, inUse, keys.read("program/token"));
            Options operator = options(node, inUse, keys.read("operator/token"));
            knock("the " + age + " program token", node, good, () -> join(program));
            knock("the " + age + " operator token", node, good, () -> command(node, operator));
            knock("a program's token, as an operator's", node, false, () -> command(node, program));
        }
    }

    private void tryOthers() {
        NodeProcess node = testbed.nodes().getFirst();
        String token = fresh.read("program/token");
        knock("a program that trusts only the old authority", node, false, () -> join(options(node, old, token)));
        knock(
                "a program without TLS",
                node,
                false,
                () -> join(Options.seeds(node.address())
                        .cluster(testbed.clusterName())
                        .connectTimeout(KNOCK)));
    }

    /** It trusts both authorities, so only the others can keep it out. That it then joins shows that it was able to. */
    private void tryNewNode() {
        NodeProcess node = testbed.addNode();
        // The running nodes follow their files, and would trust the old authority again if these were the same.
        CredentialFiles stale = inUse.beside("stale");
        inUse.copyTo(stale);
        stale.take(AUTHORITIES, old, fresh);
        stale.take(CERTIFICATE, old);
        node.use(stale);
        tryNode("a node with the old certificate", node, false);
        node.kill();
        node.use(inUse);
        tryNode("a node with the new certificate", node, true);
    }

    private void tryNode(String what, NodeProcess node, boolean good) {
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "door", what).expect(good ? 1 : 0);
        node.start();
        boolean listed = poller.await(
                        status -> status.nodes().stream()
                                .anyMatch(known -> known.address().equals(node.address())),
                        JOIN_MS)
                .isPresent();
        entry.done(listed ? 1 : 0);
    }

    private Options options(NodeProcess node, CredentialFiles trusted, String token) {
        return Options.seeds(node.address())
                .cluster(testbed.clusterName())
                .credentials(trusted.read("program/ca.pem"), token)
                .deadline(KNOCK)
                .connectTimeout(KNOCK);
    }

    private static void join(Options options) {
        Driftwood.connect(options).close();
    }

    private static void command(NodeProcess node, Options options) {
        try (Operator operator = Operator.connect(options)) {
            operator.nodeStatus(node.address());
        }
    }

    private void knock(String what, NodeProcess node, boolean good, Runnable attempt) {
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "door", what + " at " + node.name())
                .expect(good ? 1 : 0);
        try {
            attempt.run();
            entry.done(1);
        } catch (DriftwoodException e) {
            entry.note(e.toString()).done(0);
        }
    }
}
