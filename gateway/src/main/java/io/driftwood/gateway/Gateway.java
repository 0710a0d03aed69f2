package io.driftwood.gateway;

import static java.util.Map.entry;

import io.driftwood.admin.json.SimpleValues;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Predecessor;
import io.driftwood.client.typed.HeapType;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one caller, until its input ends. */
public final class Gateway {
    /** It rises with any change that an older caller could misread. */
    private static final int PROTOCOL = 2;

    private final Pipes pipes;
    private final Numbering numbers = new Numbering();
    private final Supplier<Options> cluster;
    private final Supplier<HeapViews> views;
    private final boolean isWidened;
    private volatile @Nullable Driftwood heap;
    private volatile @Nullable ServedHeap served;
    private int toldProgram;

    private interface Method {
        void serve(RpcCall call) throws InterruptedException, ExecutionException;
    }

    private final Map<String, Method> methods = Map.ofEntries(
            entry("connect", this::connect),
            entry("close", call -> call.write(() -> numbers.close(call.whole("number")))),
            entry("outcome", Gateway::outcome),
            entry(
                    "readTypes",
                    call -> call.write(() -> ServedHeap.in(call).types().readAgain())),
            entry("recordsFor", ServedHeap::recordsFor),
            entry("recordOf", ObjectCalls::recordOf),
            entry("scope", this::scope),
            entry("keep", ObjectCalls::keep),
            entry("objectId", ObjectCalls::objectId),
            entry("get", ObjectCalls::get),
            entry("getAll", ObjectCalls::getAll),
            entry("getField", ObjectCalls::getField),
            entry("create", ObjectCalls::create),
            entry("declare", ObjectCalls::declare),
            entry("define", ObjectCalls::define),
            entry("set", ObjectCalls::set),
            entry("add", ObjectCalls::add),
            entry("expect", ObjectCalls::expect),
            entry("getRoot", ObjectCalls::getRoot),
            entry("setRoot", ObjectCalls::setRoot),
            entry("listRoots", ObjectCalls::listRoots),
            entry("begin", RelayedTransaction::begin),
            entry("commit", RelayedTransaction::commit),
            entry("abort", RelayedTransaction::abort),
            entry("map.open", CallOnMap::open),
            entry("map.get", call -> new CallOnMap(call).get()),
            entry("map.getAll", call -> new CallOnMap(call).getAll()),
            entry("map.handle", call -> new CallOnMap(call).handle()),
            entry("map.put", call -> new CallOnMap(call).put()),
            entry("map.putAll", call -> new CallOnMap(call).putAll()),
            entry("map.remove", call -> new CallOnMap(call).remove()),
            entry("map.size", call -> new CallOnMap(call).size()),
            entry("map.expect", call -> new CallOnMap(call).expect()),
            entry("map.scan", call -> new CallOnMap(call).scan()),
            entry("map.find", call -> new CallOnMap(call).find()),
            entry("map.indexType", call -> new CallOnMap(call).indexType()),
            entry("map.visit", CallOnMap::visit),
            entry("map.changes", CallOnMap::changes),
            entry("next", RowPages::next),
            entry("channel.open", ChannelCalls::open),
            entry("channel.send", ChannelCalls::send),
            entry("channel.receive", ChannelCalls::receive),
            entry("channel.settle", Offer::settle),
            entry("channel.lease", ChannelCalls::lease),
            entry("channel.acknowledge", ChannelCalls::acknowledge),
            entry("view.open", this::openView),
            entry("view.list", this::listViews));

    /**
     * The suppliers are asked only when the caller does, so that it is told what they throw.
     *
     * @param isWidened see {@link ValueReader}
     */
    public Gateway(
            InputStream in, OutputStream out, Supplier<Options> cluster, Supplier<HeapViews> views, boolean isWidened) {
        pipes = new Pipes(in, out);
        this.cluster = cluster;
        this.views = views;
        this.isWidened = isWidened;
    }

    /** Returns when the input has ended, and the client has been closed. */
    public void run() {
        try {
            pipes.serve(this::serve);
        } finally {
            Driftwood connected = heap;
            if (connected != null) connected.close();
        }
    }

    private void serve(Map<?, ?> request) {
        var call = new RpcCall(pipes, numbers, request);
        Method method = methods.get(String.valueOf(request.get("method")));
        try {
            if (method != null) method.serve(call);
            else if (request.containsKey("id"))
                pipes.fail(request.get("id"), Pipes.NO_METHOD, "there is no method " + request.get("method"), null);
        } catch (InterruptedException | ExecutionException | RuntimeException | Error thrown) {
            if (thrown instanceof DriftwoodException ours) noteInAttempt(call, ours);
            call.fail(thrown);
        }
    }

    private void noteInAttempt(RpcCall call, DriftwoodException failure) {
        if (call.json("in") instanceof Number number
                && numbers.find(number.longValue()) instanceof HandleTable table
                && table.verdicts != null) table.verdicts.latestFailure = failure;
    }

    private synchronized void connect(RpcCall call) {
        if (call.whole("protocol") != PROTOCOL)
            throw new BadArgumentException("this gateway speaks version " + PROTOCOL + " of its protocol, and not "
                    + call.whole("protocol") + ". Use the package and the command of one release");
        if (heap != null) throw new BadArgumentException("it has been told to connect already");
        if (call.has("after")) Predecessor.leaveFor(Base64.getDecoder().decode(call.text("after")), cluster.get());
        Driftwood connected = Driftwood.connect(cluster.get());
        // As in an object's id: a salvage keeps it, and a restore does not.
        long id = connected.objectId(0).cluster();
        if (call.whole("cluster", id) != id) {
            connected.close();
            throw new BadArgumentException("the seeds now lead to another cluster than the one that this program"
                    + " joined, or to one that has been restored. To use that, connect again");
        }
        heap = connected;
        ServedHeap own = numbers.make(Numbering.NOBODY, number -> ServedHeap.of(number, connected, isWidened, pipes));
        served = own;
        call.replyWith(Map.of("heap", own.number(), "program", connected.programId(), "cluster", id));
    }

    /** Every write is made in a scope, so by then the caller knows which program a successor would have to end. */
    private void scope(RpcCall call) {
        long scope = ObjectCalls.scope(call);
        tellIdentity();
        call.replyWith(scope);
    }

    private synchronized void tellIdentity() {
        int program = connected().programId();
        if (program == toldProgram) return;
        pipes.tell(
                "joined", Map.of("identity", Base64.getEncoder().encodeToString(Predecessor.identityOf(connected()))));
        toldProgram = program;
    }

    private static void outcome(RpcCall call) throws InterruptedException, ExecutionException {
        var late = call.numbered("outcome", RpcCall.LateOutcome.class, "the outcome");
        try {
            Object result = call.has("timeout")
                    ? late.outcome().get(call.seconds("timeout").toNanos(), TimeUnit.NANOSECONDS)
                    : late.outcome().get();
            call.reply(late.result().apply(result));
        } catch (TimeoutException e) {
            call.fail(new OutcomeUnknownException("the outcome is still unknown", late.outcome()));
        }
    }

    private ServedHeap served() {
        ServedHeap own = served;
        if (own == null) throw new BadArgumentException("it has not been told to connect");
        return own;
    }

    private Driftwood connected() {
        return served().schema().heap();
    }

    private void openView(RpcCall call) {
        HeapViews server = views.get().of(connected());
        HeapView view = switch (call.text("which")) {
            case "new" -> server.take();
            case "latest" -> server.latest();
            case "asOf" -> server.asOf(instantIn(call));
            case "exactly" -> server.open(instantIn(call));
            default -> throw new BadArgumentException("a view is new, latest, asOf or exactly");
        };
        try {
            ServedHeap its = numbers.make(Numbering.NOBODY, number -> served().asOf(number, view, pipes));
            call.replyWith(
                    Map.of("heap", its.number(), "instant", view.instant().toString()));
        } catch (RuntimeException e) {
            view.close();
            throw e;
        }
    }

    private static Instant instantIn(RpcCall call) {
        return (Instant) SimpleValues.plain(HeapType.of(HeapType.Form.SIMPLE, "Instant"), call.text("instant"), false);
    }

    private void listViews(RpcCall call) {
        call.replyWith(views.get().of(connected()).list().stream()
                .map(Instant::toString)
                .toList());
    }
}
