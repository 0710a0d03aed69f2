package io.driftwood.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Verb;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Asks a cluster {@link Verb}s. Unlike a program it needs no lease, so it works while the directory is down, which is
 * when an operator needs it most. Callers on several threads take turns.
 */
public final class Operator implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final long RESEND_NS = 500_000_000;
    private static final long REDIRECT_NS = 30_000_000;

    private final EventLoop loop;
    private final List<String> seeds;
    private final Asker asker = new Asker();

    /** @param role PROGRAM is enough for verbs that only look */
    public Operator(List<String> seeds, Credentials credentials, Link.Role role) {
        this.seeds = seeds.stream().map(seed -> Address.parse(seed).toString()).toList();
        loop = EventLoop.forClient("driftwood-operator", role, credentials).onRefused(asker::refused);
        loop.start(() -> asker);
    }

    /** The coordinator's view if any node can find it, and otherwise what one node knows by itself. */
    public ClusterStatus status() {
        ClusterStatus status = ClusterStatus.read(Reader.of(ask(Verb.STATUS, "")));
        for (int tries = 1; status.coordinator() == 0 && tries < Math.min(seeds.size(), 5); tries++) {
            loop.execute(asker::tryAnother);
            ClusterStatus other = ClusterStatus.read(Reader.of(ask(Verb.STATUS, "")));
            if (other.coordinator() != 0 || other.mapVersion() > status.mapVersion()) status = other;
        }
        return status;
    }

    public String askText(Verb verb, String arguments) {
        return new String(ask(verb, arguments), UTF_8);
    }

    /** @throws CommandException if the cluster says no, or says nothing for 10 s */
    public synchronized byte[] ask(Verb verb, String arguments) {
        var question = new Question(verb, arguments, System.nanoTime() + PATIENCE.toNanos(), new CompletableFuture<>());
        loop.execute(() -> asker.begin(question));
        try {
            CompletableFuture.anyOf(question.answer(), loop.stopped()).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof CommandException cause ? cause : e;
        }
        if (!question.answer().isDone()) throw new CommandException("the connection has been closed");
        return question.answer().join();
    }

    @Override
    public void close() {
        loop.close();
    }

    private record Question(Verb verb, String arguments, long deadlineNs, CompletableFuture<byte[]> answer) {}

    private final class Asker implements Actor {
        private final Writer frame = new Writer();
        private final Map<String, String> refusals = new LinkedHashMap<>();
        private ClusterMap map = ClusterMap.EMPTY;
        private @Nullable Question question;
        private @Nullable String target;
        private long id;
        private long attempt;
        private int turn;
        private int leader;
        private boolean redirected;

        void begin(Question next) {
            question = next;
            id++;
            redirected = false;
            refusals.clear();
            if (target == null) tryAnother();
            send();
        }

        void tryAnother() {
            List<String> known = new ArrayList<>(seeds);
            for (var node : map.nodes()) {
                if (known.size() < 8 && !known.contains(node.address())) known.add(node.address());
            }
            target = known.get(turn++ % known.size());
        }

        private void send() {
            if (question == null || target == null) return;
            if (System.nanoTime() - question.deadlineNs() > 0) {
                fail(redirected ? "the cluster has no coordinator; see `driftwood status`" : silence());
                return;
            }
            Link link = loop.link(target);
            link.send(frame.begin(Message.GET_MAP, Refs.DIRECTORY)
                    .i64(map.cluster())
                    .i64(map.version()));
            link.send(frame.begin(Message.ASK, Refs.DIRECTORY)
                    .i64(id)
                    .string(question.verb().word())
                    .string(question.arguments()));
            leader = 0;
            retryIn(RESEND_NS);
        }

        private String silence() {
            return refusals.isEmpty()
                    ? "no node answers at " + String.join(",", seeds)
                    : refusals.values().iterator().next();
        }

        private void retryIn(long delayNs) {
            long mine = ++attempt;
            loop.schedule(delayNs, () -> {
                if (mine != attempt || question == null) return;
                tryAnother();
                for (var node : map.nodes()) {
                    if (node.id() == leader) target = node.address();
                }
                send();
            });
        }

        @Override
        public void receive(Link from, Reader in) {
            Message type = Message.read(in);
            in.u16();
            if (type == Message.MAP) {
                ClusterMap next = ClusterMap.read(in);
                if (next.cluster() != map.cluster() || next.version() > map.version()) map = next;
            } else if (type == Message.REDIRECT) {
                in.i64();
                leader = in.i32();
                redirected = true;
                retryIn(REDIRECT_NS);
            } else if (type == Message.ANSWER && in.i64() == id && question != null) {
                target = from.toString();
                if (in.bool()) question.answer().complete(in.bytes());
                else fail(in.string());
                question = null;
            }
        }

        void refused(String address, String reason) {
            refusals.put(address, address + " refused: " + reason);
            if (refusals.keySet().containsAll(seeds)) fail(silence());
        }

        private void fail(String why) {
            if (question != null) question.answer().completeExceptionally(new CommandException(why));
            question = null;
        }

        @Override
        public void disconnected(Link link) {
            if (target != null && link == loop.link(target)) retryIn(REDIRECT_NS);
        }

        @Override
        public boolean endTurn() {
            return false;
        }
    }
}
