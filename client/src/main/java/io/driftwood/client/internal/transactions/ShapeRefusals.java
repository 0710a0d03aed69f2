package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.wire.Misfits;
import io.driftwood.wire.TableLayout;

/** X8: a shard calls it a bad argument if an object lacks a field, but in a transaction the object may only have changed. */
final class ShapeRefusals {
    private ShapeRefusals() {}

    /** A guard's field was there when it was read, so that is a conflict. An edit's is marked, since it has yet to be proved. */
    static CallFailure interpret(CallFailure failure, CommitPlan.Portion portion, ForwardingCache forwarding) {
        if (failure.kind() != CallFailure.Kind.BAD_ARGUMENT) return failure;
        for (Access guard : portion.guards())
            if (isOf(failure.message(), guard, forwarding))
                return new CallFailure(CallFailure.Kind.CONFLICT, "an object had lost a field since it was read");
        for (Access edit : portion.edits())
            if (isOf(failure.message(), edit, forwarding)) return failure.at(new Obstacle.Misfit(edit.object()));
        return failure;
    }

    private static boolean isOf(String why, Access access, ForwardingCache forwarding) {
        long at = forwarding.locationOf(access.object());
        if (access instanceof Access.ExpectRef read) return why.startsWith(Misfits.noRef(at, read.field()));
        if (access instanceof Access.ExpectLong read) return why.startsWith(Misfits.noLong(at, read.field()));
        if (access instanceof Access.ExpectBytes read) return why.startsWith(Misfits.noBytes(at, read.field()));
        if (access instanceof Access.SetRef set) return why.startsWith(Misfits.noRef(at, set.field()));
        if (access instanceof Access.SetLong set) return why.startsWith(Misfits.noLong(at, set.field()));
        if (access instanceof Access.SetBytes set) return why.startsWith(Misfits.noBytes(at, set.field()));
        if (access instanceof Access.Add add) return why.startsWith(Misfits.noLong(at, add.field()));
        if (access instanceof Access.Append append) return why.startsWith(Misfits.noLong(at, append.counter()));
        if (access instanceof Access.ExpectEntry && why.startsWith(Misfits.noLong(at, TableLayout.TAG))) return true;
        return (access instanceof Access.ExpectEntry || access instanceof Access.PutEntry)
                && why.equals(Misfits.noTable(at));
    }
}
