package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;

import io.driftwood.node.FramePattern.Misfit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays a program from a script, as golden/README.md describes. Each frame goes to every node, again and again until
 * the expected answer comes. So a script says what is sent and never when, nor who leads.
 */
final class Conversation {
    private static final long RESEND_NS = 50 * MS;
    private static final int MAX_SENDINGS = 600;

    final Map<String, String> variables = new TreeMap<>();
    private final Map<String, List<String>> definitions = new HashMap<>();
    private final TestCluster cluster;
    private final List<Consumer<byte[]>> nodes = new ArrayList<>();
    private final List<byte[]> received = new ArrayList<>();

    record Statement(String verb, List<String> tokens) {
        @Override
        public String toString() {
            return verb + " " + String.join(" ", tokens);
        }
    }

    private record Reflex(FramePattern cause, FramePattern answer) {}

    Conversation(TestCluster cluster) {
        this.cluster = cluster;
        for (String address : TestCluster.SEEDS) nodes.add(cluster.connect(address, received::add));
    }

    /** The script's statements, less its definitions, which are put in their places. */
    List<Statement> parse(String script) {
        List<Statement> statements = new ArrayList<>();
        for (String text : script.replaceAll("#.*", "").strip().split("\\s*\n(?=\\S)", -1)) {
            List<String> words = new ArrayList<>();
            for (String word : text.split("\\s+", -1))
                words.addAll(
                        word.startsWith("@")
                                ? requireNonNull(definitions.get(word.substring(1)), word)
                                : List.of(word));
            if (words.getFirst().equals("define")) definitions.put(words.get(1), words.subList(2, words.size()));
            else statements.add(new Statement(words.getFirst(), words.subList(1, words.size())));
        }
        return statements;
    }

    void play(String script) {
        List<byte[]> always = new ArrayList<>();
        List<Reflex> reflexes = new ArrayList<>();
        byte[] question = {};
        for (Statement statement : parse(script)) {
            List<String> tokens = statement.tokens();
            switch (statement.verb()) {
                case "let" -> variables.put(tokens.get(0), tokens.get(1));
                case "always" -> always.add(new FramePattern(tokens).build(variables));
                case "when" -> {
                    int arrow = tokens.indexOf("=>");
                    reflexes.add(new Reflex(
                            new FramePattern(tokens.subList(0, arrow)),
                            new FramePattern(tokens.subList(arrow + 1, tokens.size()))));
                }
                case "send" -> question = new FramePattern(tokens).build(variables);
                case "expect" -> expect(question, statement, always, reflexes);
                default -> throw new IllegalArgumentException("no such statement: " + statement);
            }
        }
    }

    private void expect(byte[] question, Statement answer, List<byte[]> always, List<Reflex> reflexes) {
        FramePattern pattern = new FramePattern(answer.tokens());
        @Nullable Misfit closest = null;
        byte[] closestFrame = {};
        for (int sendings = 0; sendings < MAX_SENDINGS; sendings++) {
            received.clear();
            always.forEach(this::send);
            send(question);
            cluster.run(RESEND_NS);
            for (byte[] frame : received) {
                for (Reflex reflex : reflexes) react(reflex, frame);
                Misfit misfit = pattern.match(frame, variables);
                if (misfit == null) return;
                if (closest != null && misfit.offset() < closest.offset()) continue;
                closest = misfit;
                closestFrame = frame;
            }
        }
        String instead = closest == null
                ? "Nothing came."
                : "The closest differs " + closest.why() + ": " + HexFormat.of().formatHex(closestFrame);
        throw new AssertionError(answer + "\n" + instead + "\nA format has changed. See golden/README.md.");
    }

    private void react(Reflex reflex, byte[] frame) {
        Map<String, String> local = new HashMap<>(variables);
        if (reflex.cause().match(frame, local) == null) send(reflex.answer().build(local));
    }

    private void send(byte[] frame) {
        for (Consumer<byte[]> node : nodes) node.accept(frame);
    }
}
