package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.Reader;
import java.util.List;
import java.util.function.Consumer;

/** A read that asks a shard whether some guards still hold. It says nothing unless one of them has failed. */
final class GuardCheck extends Request {
    private static final long[] NO_BLANKS = {};

    private final Consumer<CallFailure> onConflict;

    GuardCheck(int shard, List<Access> guards, Consumer<CallFailure> onConflict) {
        super(64 * guards.size());
        this.onConflict = onConflict;
        onlyAt(shard);
        for (Access guard : guards) guard.addTo(this, NO_BLANKS);
    }

    @Override
    protected boolean mayWait() {
        return false;
    }

    @Override
    protected void onReply(Reader in) {}

    @Override
    protected void onFailure(CallFailure failure) {
        if (failure.kind() == CallFailure.Kind.CONFLICT) onConflict.accept(failure);
    }
}
