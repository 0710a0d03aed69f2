package io.driftwood.embedded;

import static io.driftwood.embedded.LossyCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No seed that is dead, silent, foreign or of another version fails a connect, or a command, that another seed would serve. */
@WithDriftwood
class SeedsTest {
    private static final String DEAD = "127.0.0.1:1";
    private static final String OTHER_VERSION = "this node speaks protocol version 99, not yours";

    private final List<AutoCloseable> toClose = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : toClose) each.close();
    }

    /** A server that says this to whoever connects, and no more. */
    private String saying(byte[] bytes) throws IOException {
        var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        toClose.add(listener);
        Thread.startVirtualThread(new FutureTask<>(() -> {
            while (true) {
                Socket socket = listener.accept();
                toClose.add(socket);
                socket.getOutputStream().write(bytes);
            }
        }));
        return "127.0.0.1:" + listener.getLocalPort();
    }

    private String refusing(String reason) throws IOException {
        Writer answer = new Writer().raw("DRFT".getBytes(UTF_8), 0, 4).u16(99).string(reason);
        return saying(new Writer().bytes(answer.i64(1).toArray()).toArray());
    }

    private List<String> badSeeds() throws IOException {
        return List.of(
                DEAD,
                saying(new byte[0]),
                saying("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8)),
                refusing(OTHER_VERSION),
                refusing("this cluster requires TLS and credentials"));
    }

    /** With each seed first in turn. */
    private static void assertServedBy(EmbeddedCluster cluster, List<String> given) {
        List<String> seeds = new ArrayList<>(given);
        for (int i = 0; i < seeds.size(); i++) {
            Collections.rotate(seeds, 1);
            Options options = Options.seeds(seeds).connectTimeout(Duration.ofSeconds(5));
            try (Driftwood heap = Driftwood.connect(options);
                    Operator operator = Operator.connect(options)) {
                assertEquals(
                        cluster.status().cluster(), heap.operator().status().cluster(), seeds.toString());
                assertEquals(cluster.status().cluster(), operator.status().cluster(), seeds.toString());
            }
        }
    }

    @Test
    void oneGoodSeedIsEnoughBesideAnyBadOne(EmbeddedCluster cluster) throws IOException {
        for (String bad : badSeeds())
            assertServedBy(cluster, List.of(bad, cluster.node(1).address()));
    }

    @Test
    void orBesideAllOfThem(EmbeddedCluster cluster) throws IOException {
        List<String> seeds = new ArrayList<>(badSeeds());
        seeds.add(cluster.node(2).address());
        assertServedBy(cluster, seeds);
    }

    @Test
    void aSeedThatIsStillStartingIsWaitedForThoughAnotherHasRefused(EmbeddedCluster cluster) throws Exception {
        cluster.node(3).stop();
        var connected = Driftwood.connectAsync(
                Options.seeds(refusing(OTHER_VERSION), cluster.node(3).address()));
        Thread.sleep(1000);
        cluster.node(3).start();
        connected.join().close();
    }

    @Test
    void aSeedOfAnotherClusterIsOutvotedAndATieIsAnError(EmbeddedCluster cluster) {
        try (EmbeddedCluster other = EmbeddedCluster.start()) {
            String stranger = other.node(1).address();
            for (int i = 0; i < 5; i++)
                assertServedBy(
                        cluster,
                        List.of(
                                stranger,
                                cluster.node(1).address(),
                                cluster.node(2).address()));

            var tie = assertThrows(
                    BadArgumentException.class,
                    () -> Driftwood.connect(stranger, DEAD, cluster.node(1).address()));
            assertTrue(String.valueOf(tie.getMessage()).contains("of different clusters"), tie.getMessage());
            assertTrue(String.valueOf(tie.getMessage()).contains(stranger), tie.getMessage());
            assertEquals(List.of(), other.status().programs());
        }
    }

    @Test
    void ifMostSeedsRefuseAndTheRestAreDeadThatIsSaidAtOnce() throws IOException {
        Options options = Options.seeds(refusing("the token is wrong"), DEAD, refusing("the token is wrong"));
        var refusal = assertThrows(BadArgumentException.class, () -> Driftwood.connect(options));
        assertTrue(String.valueOf(refusal.getMessage()).endsWith(": the token is wrong"), refusal.getMessage());
        try (Operator operator = Operator.connect(options)) {
            assertThrows(BadArgumentException.class, operator::status);
        }
    }

    @Test
    void aConnectThatRunsOutOfTimeSaysWhatTheSeedsSaid() throws IOException {
        Options options = Options.seeds(refusing(OTHER_VERSION), DEAD).connectTimeout(Duration.ofSeconds(2));
        var refusal = assertThrows(RefusedException.class, () -> Driftwood.connect(options));
        assertTrue(String.valueOf(refusal.getMessage()).contains(OTHER_VERSION), refusal.getMessage());
    }

    @Test
    void aQuestionForANodeThatRefusesFailsAloneAndAtOnce(EmbeddedCluster cluster) throws IOException {
        String refuser = refusing(OTHER_VERSION);
        try (Operator operator =
                Operator.connect(Options.seeds(refuser, cluster.node(1).address()))) {
            assertThrows(BadArgumentException.class, () -> operator.nodeStatus(refuser));
            assertEquals(cluster.status().cluster(), operator.status().cluster());
        }
    }

    @Test
    void aStraySeedThatAnswersAloneIsNotJoined() throws IOException {
        try (EmbeddedCluster other = EmbeddedCluster.start()) {
            assertNotJoined(saying(new byte[0]), DEAD, other.node(1).address());
        }
    }

    @Test
    void norIsOneThatIsKnownByAnotherNameThanItsOwn() throws IOException {
        try (EmbeddedCluster other = EmbeddedCluster.start()) {
            assertNotJoined(saying(new byte[0]), DEAD, other.node(1).address().replace("127.0.0.1", "localhost"));
        }
    }

    @Test
    void norOneThatAloneAdmitsTheClient(EmbeddedCluster other) throws IOException {
        assertNotJoined(
                refusing("the token is wrong"),
                refusing("the token is wrong"),
                other.node(1).address());
    }

    @Test
    void norOneWhoseClusterHasForgottenOtherNodesThanThose() throws IOException {
        try (EmbeddedCluster other = EmbeddedCluster.start(4, 64);
                Operator operator = Operator.connect(other.options())) {
            String retired = other.node(4).address();
            operator.ask(AdminCommand.DRAIN, retired);
            await(() -> other.status().nodes().stream().anyMatch(node -> node.state() == NodeState.DRAINED));
            other.node(4).stop();
            String live = other.node(1).address();
            await(() -> operator.askAsync(AdminCommand.FORGET, retired)
                    .handle((_, refusal) -> refusal == null)
                    .join());
            long version = other.status().mapVersion();
            await(() -> operator.nodeStatus(live).mapVersion() >= version);

            assertNotJoined(saying(new byte[0]), DEAD, live);
            assertServedBy(other, List.of(retired, DEAD, live));
        }
    }

    @Test
    @KnownBug("stray-seed-behind-a-name")
    void norOneOfTwo(EmbeddedCluster other) {
        assertNotJoined(DEAD, other.node(1).address());
    }

    @Test
    void seedsThatAreDownBreakATieForTheClusterThatListsThem(EmbeddedCluster cluster) {
        try (EmbeddedCluster other = EmbeddedCluster.start()) {
            cluster.node(3).stop();
            assertServedBy(
                    cluster,
                    List.of(
                            other.node(1).address(),
                            cluster.node(1).address(),
                            cluster.node(3).address()));
        } finally {
            cluster.node(3).start();
        }
    }

    private void assertNotJoined(String... seeds) {
        Options options = Options.seeds(seeds).connectTimeout(Duration.ofSeconds(5));
        var refusal = assertThrows(
                RefusedException.class, () -> Driftwood.connect(options).close());
        assertTrue(String.valueOf(refusal.getMessage()).contains("may be of another cluster"), refusal.getMessage());
        try (Operator operator = Operator.connect(options.deadline(Duration.ofSeconds(2)))) {
            assertThrows(RefusedException.class, operator::status);
        }
    }
}
