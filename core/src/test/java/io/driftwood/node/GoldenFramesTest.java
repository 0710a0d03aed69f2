package io.driftwood.node;

import static io.driftwood.node.GoldenScripts.GOLDEN;
import static io.driftwood.node.GoldenScripts.script;
import static io.driftwood.node.TestCluster.MS;
import static io.driftwood.node.TestCluster.SEEDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.node.Conversation.Statement;
import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Op;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.VersionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes take and send just the bytes that golden/ spells out. */
class GoldenFramesTest {
    @Test
    void theScriptUsesEveryOperation() throws IOException {
        String script = script("operations");
        for (Op op : Op.values())
            assertTrue(script.contains(" " + op + "=" + op.code() + " "), "operations.txt lacks " + op);
        for (RequestKind kind : RequestKind.values())
            assertTrue(script.contains(" " + kind + "=" + kind.code() + " "), "operations.txt lacks " + kind);
    }

    @ParameterizedTest
    @ValueSource(ints = {11, 12})
    void everyFrameHasItsPinnedLayout(int protocol) throws IOException {
        List<byte[]> betweenNodes = new ArrayList<>();
        try (TestCluster cluster = new TestCluster(1)) {
            cluster.versions = new VersionRange(protocol, protocol);
            cluster.tap = betweenNodes::add;
            SEEDS.forEach(cluster::start);
            cluster.awaitSettled(3);
            Conversation program = GoldenScripts.join(cluster);
            GoldenScripts.operate(program, "checkpointed", 0);
            GoldenScripts.causeCheckpoint(cluster, program);
            program.play(script("mark"));
            program.play(script("recall"));
            program.play(script("messages"));
            failAndRecover(cluster);
            checkLayouts(betweenNodes, program, protocol);
        }
    }

    /** Brings out the frames that a healthy cluster never sends. */
    private static void failAndRecover(TestCluster cluster) {
        String coordinator = cluster.coordinator();
        cluster.destroy(coordinator);
        cluster.run(2000 * MS);
        cluster.start(coordinator);
        cluster.awaitSettled(3);

        SEEDS.forEach(cluster::kill);
        cluster.start("n1");
        cluster.run(2000 * MS);
        cluster.ask("n1", Link.Role.OPERATOR, AdminCommand.STATUS, "");
        cluster.start("n2");
        cluster.ask("n2", Link.Role.OPERATOR, AdminCommand.STATUS, "");
        cluster.start("n3");
        cluster.awaitSettled(3);

        cluster.kill("n3");
        cluster.start("n4");
        cluster.run(2000 * MS);
        cluster.start("n3");
        cluster.awaitSettled(4);
    }

    private static void checkLayouts(List<byte[]> frames, Conversation program, int protocol) throws IOException {
        Map<Statement, FramePattern> layouts = new LinkedHashMap<>();
        for (Statement layout : program.parse(Files.readString(GOLDEN.resolve("peer-frames.txt")))) {
            assertTrue(layout.verb().matches("(layout|rare)(:(11|12))?"), layout::toString);
            if (!layout.verb().contains(":") || layout.verb().endsWith(":" + protocol))
                layouts.put(layout, new FramePattern(layout.tokens()));
        }
        List<Statement> unmet = new ArrayList<>(layouts.keySet());
        unmet.removeIf(layout -> layout.verb().startsWith("rare"));
        for (byte[] stamped : frames) {
            byte[] frame = Arrays.copyOf(stamped, stamped.length - 8);
            long stamp = ByteBuffer.wrap(stamped).order(ByteOrder.LITTLE_ENDIAN).getLong(frame.length);
            if (stamp != 0) assertEquals(program.variables.get("cluster"), Long.toString(stamp));
            unmet.remove(layoutOf(frame, layouts, program.variables));
        }
        assertEquals(List.of(), unmet, "layouts that no frame had");
    }

    private static Statement layoutOf(byte[] frame, Map<Statement, FramePattern> layouts, Map<String, String> known) {
        TreeMap<Integer, String> misfits = new TreeMap<>();
        for (var layout : layouts.entrySet()) {
            var misfit = layout.getValue().match(frame, new HashMap<>(known));
            if (misfit == null) return layout.getKey();
            misfits.put(misfit.offset(), layout.getKey() + "\ndiffers " + misfit.why());
        }
        throw new AssertionError(
                "No layout in golden/peer-frames.txt fits " + HexFormat.of().formatHex(frame) + ". The closest:\n"
                        + misfits.lastEntry().getValue());
    }
}
