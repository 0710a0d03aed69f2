package io.driftwood.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No seed that is dead, silent, foreign or of another version fails a connect, or a command, that another seed would serve, or leads it astray. */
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

    private static String nameOf(EmbeddedCluster cluster) {
        try (Operator operator = Operator.connect(cluster.options())) {
            operator.status();
            return operator.cluster();
        }
    }

    /** With each seed first in turn. */
    private static void assertServedBy(EmbeddedCluster cluster, List<String> given) {
        List<String> seeds = new ArrayList<>(given);
        for (int i = 0; i < seeds.size(); i++) {
            Collections.rotate(seeds, 1);
            Options options = Options.seeds(seeds).cluster(nameOf(cluster)).connectTimeout(Duration.ofSeconds(5));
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
                Options.seeds(refusing(OTHER_VERSION), cluster.node(3).address())
                        .cluster(nameOf(cluster)));
        Thread.sleep(1000);
        cluster.node(3).start();
        connected.join().close();
    }

    @Test
    void theNamedClusterIsJoinedHoweverManySeedsAreOfAnother(EmbeddedCluster cluster) {
        try (EmbeddedCluster other = EmbeddedCluster.start()) {
            List<String> seeds = new ArrayList<>(other.seeds());
            seeds.add(cluster.node(1).address());
            assertServedBy(cluster, seeds);
            assertEquals(List.of(), other.status().programs());
        }
    }

    @Test
    void aClusterMayBeNamedBeforeItsSeedsOrByItsId(EmbeddedCluster cluster) {
        for (Object name : List.of(nameOf(cluster), cluster.status().cluster())) {
            try (Driftwood heap =
                    Driftwood.connect(name + "@" + DEAD + "," + cluster.node(1).address())) {
                assertEquals(nameOf(cluster), heap.operator().cluster());
            }
        }
    }

    @Test
    void aSeedOfAnotherClusterIsNotJoinedThoughItAloneAnswers(EmbeddedCluster other) throws IOException {
        String stray = other.node(1).address();
        for (String wanted : List.of("mine", "12345"))
            for (String own : List.of(DEAD, saying(new byte[0])))
                assertNotJoined(other, "the cluster there is '" + nameOf(other) + "'", wanted + "@" + own, stray);
    }

    @Test
    void ifEverySeedIsOfAnotherClusterThatIsSaidAtOnce(EmbeddedCluster other) {
        assertThrows(
                BadArgumentException.class,
                () -> Driftwood.connect(Options.seeds(other.seeds()).cluster("mine")));
    }

    @Test
    void nodesOnLoopbackNeedNoNameHoweverTheyAreSpelt(EmbeddedCluster cluster) {
        String seeds = String.join(",", cluster.seeds());
        for (String spelt : List.of(seeds, seeds.replace("127.0.0.1", "localhost"))) {
            try (Driftwood heap = Driftwood.connect(spelt)) {
                assertEquals(nameOf(cluster), heap.operator().cluster());
            }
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
        try (Operator operator = Operator.connect(
                Options.seeds(refuser, cluster.node(1).address()).cluster(nameOf(cluster)))) {
            assertThrows(BadArgumentException.class, () -> operator.nodeStatus(refuser));
            assertEquals(cluster.status().cluster(), operator.status().cluster());
        }
    }

    @Test
    void withNoNameAClusterThatLacksAnySeedIsNotJoined(EmbeddedCluster other) throws IOException {
        String stray = other.node(1).address();
        String advice = "is not one of its nodes. If you mean the one there, give the seeds as " + nameOf(other) + "@";
        assertNotJoined(other, advice, DEAD, stray);
        assertNotJoined(other, advice, saying(new byte[0]), DEAD, stray.replace("127.0.0.1", "localhost"));
        assertNotJoined(other, advice, refusing("the token is wrong"), refusing("the token is wrong"), stray);
    }

    @Test
    void withNoNameNeitherOfTwoClustersIsJoinedHoweverManySeedsOneHas(EmbeddedCluster cluster) {
        try (EmbeddedCluster other = EmbeddedCluster.start()) {
            String stray = other.node(1).address();
            String why = "is not one of its nodes";
            assertNotJoined(other, why, stray, cluster.node(1).address());
            assertNotJoined(
                    other, why, cluster.node(1).address(), cluster.node(2).address(), stray);
        }
    }

    /** Neither a program nor a command gets through to it. */
    private static void assertNotJoined(EmbeddedCluster other, String why, String... seeds) {
        Duration patience = Duration.ofSeconds(2);
        Options options = Options.seeds(seeds).connectTimeout(patience).deadline(patience);
        var refusal = assertThrows(
                DriftwoodException.class, () -> Driftwood.connect(options).close());
        assertTrue(String.valueOf(refusal.getMessage()).contains(why), refusal.getMessage());
        try (Operator operator = Operator.connect(options)) {
            var maintenance = operator.askAsync(AdminCommand.MAINTENANCE, "60000 node 1");
            assertThrows(DriftwoodException.class, operator::status);
            assertThrows(CompletionException.class, maintenance::join);
        }
        assertEquals(List.of(), other.status().programs());
    }
}
