package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For collections: changes what an attempt's commit checks in tables, without reading them. */
public final class TableGuards {
    private final Workspace work;

    TableGuards(Workspace work) {
        this.work = work;
    }

    /** Whether a wrong guess would cost little: this is the first attempt, it has been quick, and another may follow. */
    public boolean mayGuess() {
        return work.timeLeftNs() >= work.minLeftToGuessNs;
    }

    /** The commit validates this as if the attempt had looked the key up. The key must not be changed afterwards. */
    public void assumeEntry(Ref table, long tag, byte[] key, @Nullable Ref value) {
        synchronized (work) {
            work.checkRunning();
            work.addUnproven(List.of(new Access.ExpectEntry(work.idOf(table), tag, key, work.idOf(value))));
        }
    }

    /**
     * For {@link Deferred} changes that will look so many keys up again after a split: the commit no longer validates them in this table.
     * It does nothing, and returns false, if the attempt has used the table for anything else.
     */
    public boolean withdrawLookUps(Ref table, int count) {
        synchronized (work) {
            work.checkRunning();
            return !work.writes.changes(work.idOf(table)) && work.withdrawEntries(table.id, count);
        }
    }
}
