package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;

import io.driftwood.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The scripts of golden/conversation, in the order that they need. */
final class GoldenScripts {
    static final Path GOLDEN = Path.of("..", "golden");

    private GoldenScripts() {}

    static String script(String name) throws IOException {
        return Files.readString(GOLDEN.resolve("conversation").resolve(name + ".txt"));
    }

    static Conversation join(TestCluster cluster) throws IOException {
        Conversation program = new Conversation(cluster);
        ClusterMap map = cluster.node("n1").map();
        int root = map.rootShard();
        program.play("let cluster %d\nlet root %d\nlet other %d\nlet third %d"
                .formatted(map.cluster(), root, root % 3 + 1, (root + 1) % 3 + 1));
        program.play(script("version-" + map.protocol()));
        program.play(script("join"));
        return program;
    }

    /** Uses every operation, under a named root of its own, and returns the variables that then describe the heap. */
    static Map<String, String> operate(Conversation program, String root, int firstNumber) throws IOException {
        program.variables.keySet().removeIf(name -> !name.matches("cluster|root|other|third|program|key"));
        program.play("let name " + root + "\nlet n " + firstNumber);
        for (String name : new String[] {"operations", "collect", "state"}) program.play(script(name));
        return Map.copyOf(program.variables);
    }

    /** Writes enough to the shard with the roots, and takes it back, for its members to make checkpoints. */
    static void causeCheckpoint(TestCluster cluster, Conversation program) {
        for (int number = 50; number < 52; number++) {
            program.play("""
                    send   @write number:i64=$n+%1$d resolved:i64=0 previous:i64=0
                           { SET_BYTES=17 i64=$b field:i32=0 string=%2$s   SET_BYTES=17 i64=$b field:i32=0 string= }
                    expect @reply number:i64=$n+%1$d OK=0 { }
                    """.formatted(number, "x".repeat(10_000)));
        }
        cluster.run(1000 * MS);
    }
}
