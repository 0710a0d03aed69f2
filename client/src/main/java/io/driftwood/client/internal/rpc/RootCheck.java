package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Reader;
import java.util.List;
import java.util.function.Consumer;

/** B9: asks the roots' shard whether each root still points to its collection. */
final class RootCheck extends Request {
    private final List<Delegation> roots;
    private final Runnable ifSo;
    private final Consumer<CallFailure> otherwise;

    RootCheck(List<Delegation> roots, Runnable ifSo, Consumer<CallFailure> otherwise) {
        super(32);
        this.roots = roots;
        this.ifSo = ifSo;
        this.otherwise = otherwise;
        where(Where.ROOTS);
        for (Delegation root : roots) CommitWriter.expectRoot(ops, root.utf8, root.object);
    }

    @Override
    protected void onReply(Reader in) {
        ifSo.run();
    }

    @Override
    protected void onFailure(CallFailure failure) {
        otherwise.accept(failure.kind() == CallFailure.Kind.CONFLICT ? Delegation.deleted(roots) : failure);
    }
}
