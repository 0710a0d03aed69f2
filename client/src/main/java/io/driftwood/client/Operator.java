package io.driftwood.client;

import io.driftwood.client.internal.common.Caller;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Utf8;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Status and commands. It holds nothing and has no lease, so it works on a cluster that is unwell or has not formed.
 *
 * <p>A command that the cluster turns down fails with {@link BadArgumentException} and its reason. One that gets no
 * answer fails with {@link RefusedException}: unlike a call on the heap it may have been heard, but a repeat does no harm.
 */
public final class Operator implements AutoCloseable {
    private final Connection connection;
    private final Engine engine;
    private final long timeoutNs;
    private final boolean ownsConnection;

    /** An operator on somebody else's loop, which must drive the actor. */
    public record Embedded(Actor actor, Operator operator) {}

    Operator(Connection connection, long timeoutNs, boolean ownsConnection) {
        this.connection = connection;
        this.engine = connection.engine;
        this.timeoutNs = timeoutNs;
        this.ownsConnection = ownsConnection;
    }

    /** Returns at once: nodes are dialled when there is something to ask. */
    public static Operator connect(Options options) {
        return new Operator(
                Connection.open(options.forNewClient(), Link.Role.OPERATOR), Options.nanos(options.deadline), true);
    }

    /** See {@link Driftwood#embed}. */
    public static Embedded embed(Options options, Loop loop, Network network, Runnable wake) {
        Engine engine = new Engine(options, loop, network, wake, null);
        return new Embedded(engine, new Operator(new Connection(engine), Options.nanos(options.deadline), true));
    }

    public ClusterStatus status() {
        engine.checkMayBlock();
        return await(statusAsync());
    }

    public CompletableFuture<ClusterStatus> statusAsync() {
        return ask(null, AdminCommand.STATUS, "", Operator::readStatus);
    }

    /** What the node at this address knows by itself. */
    public ClusterStatus nodeStatus(String address) {
        engine.checkMayBlock();
        return await(nodeStatusAsync(address));
    }

    public CompletableFuture<ClusterStatus> nodeStatusAsync(String address) {
        return ask(Options.checkAddress(address), AdminCommand.NODE_STATUS, "", Operator::readStatus);
    }

    /** The name of the cluster that has answered, or its id if its release tells no name. Empty until a seed has given its map. */
    public String cluster() {
        return engine.program.seeds().name();
    }

    /** The name of the cluster that the node at this address is for, or empty if its release tells none. */
    public String clusterAt(String address) {
        engine.checkMayBlock();
        return await(ask(
                Options.checkAddress(address),
                AdminCommand.NODE_STATUS,
                "",
                answer -> engine.program.seeds().nameAt(address)));
    }

    /** Asks for a cycle to start soon. {@link ClusterStatus#fullCycles} shows when one has completed. */
    public void collect() {
        engine.checkMayBlock();
        await(collectAsync());
    }

    public CompletableFuture<Void> collectAsync() {
        return askAsync(AdminCommand.COLLECT).thenAccept(answer -> {});
    }

    /** Any command. Its answer is as {@link AdminCommand} says, which for most is UTF-8 text. */
    public byte[] ask(AdminCommand command, String... arguments) {
        engine.checkMayBlock();
        return await(askAsync(command, arguments));
    }

    public CompletableFuture<byte[]> askAsync(AdminCommand command, String... arguments) {
        return ask(null, command, String.join(" ", arguments), answer -> answer);
    }

    /** A command that is for one node rather than for the coordinator. */
    public byte[] askNode(String address, AdminCommand command, String... arguments) {
        engine.checkMayBlock();
        return await(askNodeAsync(address, command, arguments));
    }

    public CompletableFuture<byte[]> askNodeAsync(String address, AdminCommand command, String... arguments) {
        return ask(Options.checkAddress(address), command, String.join(" ", arguments), answer -> answer);
    }

    private <T> CompletableFuture<T> ask(
            @Nullable String address, AdminCommand command, String words, Function<byte[], T> read) {
        CallFuture<T> promise = new CallFuture<>();
        Caller<byte[]> caller = promise.after(read);
        byte[] arguments = Utf8.encode(words, BadArgumentException::new);
        engine.start(
                () -> engine.program.ask(address, command.word(), arguments, engine.program.now() + timeoutNs, caller),
                promise);
        return promise;
    }

    <T> T await(CompletableFuture<T> answer) {
        return engine.await(answer, timeoutNs);
    }

    private static ClusterStatus readStatus(byte[] answer) {
        return ClusterStatus.read(Reader.of(answer));
    }

    /** Does nothing if this is a program's {@link Driftwood#operator}. */
    @Override
    public void close() {
        if (ownsConnection) connection.close();
    }
}
