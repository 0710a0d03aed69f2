package io.driftwood.simulator.check;

import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.shard.Shard;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** T4: a migration succeeds only if its object was at the destination at some instant of the call. */
public final class MoveCheck {
    private final World world;
    private final ShadowShards shadows;

    /** Those whose objects have yet to be seen at their destinations. */
    private final List<Move> awaited = new ArrayList<>();

    private record Move(long object, int destination, BooleanSupplier isOrphan) {}

    public MoveCheck(World world, ShadowShards shadows) {
        this.world = world;
        this.shadows = shadows;
    }

    /** @param isOrphan whether its program has ended or expired, so that the object may be gone */
    public void follow(long object, int destination, CompletableFuture<?> call, BooleanSupplier isOrphan) {
        Move move = new Move(object, destination, isOrphan);
        awaited.add(move);
        look();
        judge(move, call);
    }

    private void judge(Move move, CompletableFuture<?> call) {
        var _ = call.whenComplete((_, failure) -> {
            if (failure instanceof OutcomeUnknownException unknown) {
                judge(move, unknown.outcome());
                return;
            }
            look();
            if (awaited.removeIf(each -> each == move) && failure == null)
                world.fail(
                        "a migration that did not happen was reported",
                        Refs.format(move.object) + " to shard " + move.destination);
        });
    }

    /** To be called as each frame arrives. An object cannot come and go again without one. */
    public void look() {
        if (awaited.isEmpty()) return;
        awaited.removeIf(move -> move.isOrphan.getAsBoolean() || shadows.shardOf(move.object) == move.destination);
    }

    /** T7: whether each copy knows its id, however old its move. No garbage may be left. */
    public static boolean haveAllTheirIds(ShadowShards shadows) {
        for (long id : shadows.objects()) {
            if (shadows.typeAt(id) != ObjectLayout.FORWARDER) continue;
            long copy = shadows.edges(id)[0];
            Shard shard = Objects.requireNonNull(shadows.shard(Refs.shard(copy)));
            if (shard.protocol() >= 10 && shard.origin(copy) != id) return false;
        }
        return true;
    }
}
