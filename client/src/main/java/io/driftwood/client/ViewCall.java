package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.platform.Actor;
import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.views.ViewAnswer;
import io.driftwood.wire.views.ViewFrame;
import io.driftwood.wire.views.ViewQuestion;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * For tools: one question to a view server, on somebody else's loop, and the client of the view if the answer opens one. It uses no
 * other clock or thread. Programs use {@link HeapViews}.
 */
public final class ViewCall implements Actor {
    private static final long FIRST_REPEAT_NS = 5_000_000;
    private static final long MAX_REPEAT_NS = 100_000_000;
    private static final int MAX_IDLE_BYTES = 256 << 10;

    private final Options options;
    private final Loop loop;
    private final Runnable wake;
    private final String address;
    private final Link server;
    private final ViewQuestion question;
    private final long giveUpNs;
    private final CompletableFuture<ViewAnswer> answer = new CompletableFuture<>();
    private final CompletableFuture<Driftwood> connected = new CompletableFuture<>();
    private long heardNs;
    private String trouble = "";
    private @Nullable InView inView;

    /** The way to the server, as the view's client has it. */
    private final class InView implements ForwardingLink {
        private final Writer out = new Writer();
        final long instantMs;
        final SnapshotClient client;

        InView(long instantMs, long cluster) {
            this.instantMs = instantMs;
            client = new SnapshotClient(options.forSnapshotOf(cluster), loop, any -> this, wake);
        }

        @Override
        public Link next() {
            return server;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            boolean isQueued =
                    server.send(ViewFrame.IN_VIEW.begin(out).i64(instantMs).raw(frame, offset, length));
            out.reset(MAX_IDLE_BYTES);
            return isQueued;
        }

        @Override
        public String toString() {
            return address;
        }
    }

    /**
     * Call it on the loop.
     *
     * @param patience for a server that is at work on the answer. The options' deadline is for one that is silent
     * @param wake asks the loop for a turn
     */
    public ViewCall(
            Options options,
            ViewQuestion.Kind kind,
            long instantMs,
            Duration patience,
            Loop loop,
            Network network,
            Runnable wake) {
        this.options = options;
        this.loop = loop;
        this.wake = wake;
        address = options.seeds.get(0);
        server = network.link(address);
        question = new ViewQuestion(kind, options.cluster, instantMs);
        heardNs = loop.nanoTime();
        giveUpNs = heardNs + Options.nanos(patience);
        loop.schedule(0, () -> ask(FIRST_REPEAT_NS));
    }

    private void ask(long repeatNs) {
        if (answer.isDone()) return;
        if (loop.nanoTime() - heardNs > Options.nanos(options.deadline)) {
            fail(new RefusedException("no view server answers at " + address + trouble));
        } else if (loop.nanoTime() - giveUpNs > 0) {
            fail(new RefusedException("the view server at " + address + " has not had the view ready in time"));
        } else {
            server.send(question.frame());
            loop.schedule(repeatNs, () -> ask(Math.min(MAX_REPEAT_NS, repeatNs + repeatNs / 2)));
        }
    }

    /** The final answer, if that is no failure. */
    public CompletableFuture<ViewAnswer> answer() {
        return answer;
    }

    /** The client of the view that the answer has opened. */
    public CompletableFuture<Driftwood> connected() {
        return connected;
    }

    /** Once it has {@link #connected}. */
    public Instant instant() {
        return Instant.ofEpochMilli(Reader.of(answer.join().body()).i64());
    }

    /** The server will not let this client in. Once a view is open that is no worse than a server that is down. */
    void turnedAway(String from, String reason) {
        if (!answer.isDone()) fail(new BadArgumentException(from + ": " + reason));
    }

    void unresolved(String from, String why) {
        trouble = " (" + from + ": " + why + ")";
    }

    /** Ends the question, or every call on the view. */
    void broke(Throwable cause) {
        String why = "the view's loop has failed: " + cause;
        if (inView != null) inView.client.fail(why);
        fail(new DriftwoodException(why));
    }

    /** Before the loop stops, since no call would end afterwards. */
    void end() {
        if (inView != null) inView.client.fail(Engine.STOPPED);
    }

    private void fail(DriftwoodException failure) {
        answer.completeExceptionally(failure);
        connected.completeExceptionally(failure);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (!ViewFrame.begins(frame)) {
            if (inView != null) inView.client.actor().receive(inView, frame);
        } else if (ViewFrame.read(frame) == ViewFrame.ANSWER) {
            heardNs = loop.nanoTime();
            answered(ViewAnswer.read(frame));
        }
    }

    private void answered(ViewAnswer said) {
        if (inView != null && said.kind() == ViewAnswer.Kind.ENDED)
            inView.client.fail(new CallFailure(CallFailure.Kind.VIEW_ENDED, said.text()));
        if (answer.isDone()) return;
        if (options.cluster.isEmpty() && !server.isLoopback()) {
            fail(new BadArgumentException("the cluster must be named, since the view server is not on loopback."
                    + " Give it as NAME@" + address + " or set DRIFTWOOD_CLUSTER"));
            return;
        }
        switch (said.kind()) {
            case WAIT -> {}
            case OPENED -> open(said);
            case DONE -> answer.complete(said);
            case REFUSED -> fail(new RefusedException(said.text()));
            case BAD_ARGUMENT -> fail(new BadArgumentException(address + ": " + said.text()));
            case ENDED -> fail(new ViewEndedException(said.text()));
        }
    }

    private void open(ViewAnswer said) {
        Reader body = Reader.of(said.body());
        inView = new InView(body.i64(), body.i64());
        answer.complete(said);
        var unused = inView.client
                .connected()
                .handle((heap, failure) ->
                        failure == null ? connected.complete(heap) : connected.completeExceptionally(failure));
    }

    @Override
    public void disconnected(Link link) {
        if (inView != null) inView.client.actor().disconnected(inView);
        else if (!server.clusterName().isEmpty())
            trouble = ". That is a node of the cluster '" + server.clusterName() + "'";
    }

    @Override
    public boolean endTurn() {
        return inView != null && inView.client.actor().endTurn();
    }
}
