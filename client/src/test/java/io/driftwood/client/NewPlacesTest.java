package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R7: that the program's map lacks a shard or a node does not show that the cluster does. */
class NewPlacesTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref object = stage.lend(scope, id(1, 1));

    enum Call {
        ALLOCATE,
        MIGRATE,
        COMMIT
    }

    @BeforeEach
    void letTheDirectoryConfirmTheMap() {
        stage.latestMap = 3;
        stage.pass(1200);
    }

    private CompletableFuture<?> make(Call call, Place place) {
        return switch (call) {
            case ALLOCATE -> scope.async().allocate(place, Draft.of());
            case MIGRATE -> scope.async().migrate(object, place);
            case COMMIT -> commit(tx -> tx.create(place, Draft.of()));
        };
    }

    private CompletableFuture<?> commit(Consumer<Transaction> body) {
        return scope.async().transactOnce(tx -> {
            body.accept(tx);
            return completedFuture(true);
        });
    }

    /** It has a fourth node, which leads a fourth shard. */
    private void giveLargerMap(boolean isOpen) {
        List<ClusterMap.NodeEntry> nodes = new ArrayList<>();
        List<ClusterMap.ShardEntry> shards = new ArrayList<>();
        for (int n = 1; n <= 4; n++) {
            nodes.add(new ClusterMap.NodeEntry(n, "n:" + Math.min(n, 3), "host" + n));
            shards.add(new ClusterMap.ShardEntry(n, new int[] {n}, n < 4 || isOpen, 1 << 20));
        }
        Writer map = Stage.frame(MessageType.MAP, 0);
        new ClusterMap(99, 4, nodes, new int[] {1, 2, 3}, shards, 1).write(map);
        stage.latestMap = 4;
        stage.deliver(1, map);
    }

    private void goesOnWhenTheMapComes(CompletableFuture<?> call, int shard) {
        stage.latestMap = 4;
        stage.pass(300);
        assertFalse(call.isDone());
        giveLargerMap(true);
        stage.pass(65);
        for (Sent read : stage.take(MessageType.READ)) stage.reply(read, ok());
        assertEquals(shard, stage.last(MessageType.WRITE).group());
    }

    @ParameterizedTest
    @EnumSource
    void aCallWaitsForAShardThatHasJustOpened(Call call) {
        goesOnWhenTheMapComes(make(call, Place.onShard(4)), call == Call.MIGRATE ? 1 : 4);
    }

    @ParameterizedTest
    @EnumSource
    void andForANodeThatHasJustJoined(Call call) {
        goesOnWhenTheMapComes(make(call, Place.onNode(4)), call == Call.MIGRATE ? 1 : 4);
    }

    @Test
    void andForBlanksBesideAnObjectOfSuchAShard() {
        var read = scope.async().getRef(object, 0);
        stage.reply(stage.one(MessageType.READ), ok(new Writer().i64(id(4, 1))));
        Ref neighbour = Stage.result(read);
        goesOnWhenTheMapComes(commit(tx -> tx.setRef(object, 0, tx.create(Place.near(neighbour), Draft.of()))), 4);
    }

    private void endsIn(Class<? extends Throwable> type, CompletableFuture<?> call) {
        stage.pass(3000);
        failure(type, call);
    }

    @ParameterizedTest
    @EnumSource
    void itIsRefusedIfTheNewerMapNeverComes(Call call) {
        stage.latestMap = 4;
        endsIn(RefusedException.class, make(call, Place.onShard(4)));
    }

    @ParameterizedTest
    @EnumSource
    void orIfTheDirectoryHasJustFallenSilent(Call call) {
        stage.down.addAll(List.of(1, 2, 3));
        endsIn(RefusedException.class, make(call, Place.onNode(4)));
    }

    @ParameterizedTest
    @EnumSource
    void orIfTheShardHasYetToOpen(Call call) {
        giveLargerMap(false);
        endsIn(RefusedException.class, make(call, Place.onShard(4)));
    }

    @Test
    void orIfItNamesTheHomeNodeOfAShardThatTheMapLacked() {
        endsIn(RefusedException.class, make(Call.ALLOCATE, Place.onNode(stage.heap.nodeOf(4))));
    }

    @ParameterizedTest
    @EnumSource
    void itIsAMistakeOnceTheDirectoryHasConfirmedTheMap(Call call) {
        endsIn(BadArgumentException.class, make(call, Place.onShard(4)));
        endsIn(BadArgumentException.class, make(call, Place.onNode(4)));
    }
}
