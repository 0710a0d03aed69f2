package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.WriteSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For collections: changes what an attempt's commit checks in tables, without reading them. */
public final class TableGuards {
    private final Transaction tx;
    private final AttemptReads readings;
    private final WriteSet writes;
    private final Workspace workspace;

    TableGuards(Transaction tx, WriteSet writes, Workspace workspace) {
        this.tx = tx;
        this.readings = tx.readings;
        this.writes = writes;
        this.workspace = workspace;
    }

    /** Whether a wrong guess would cost little: this is the first attempt, it has been quick, and another may follow. */
    public boolean mayGuess() {
        return tx.timeLeft().toNanos() >= readings.minLeftToGuessNs;
    }

    /** The commit validates this as if the attempt had looked the key up. The key must not be changed afterwards. */
    public void assumeEntry(Ref table, long tag, byte[] key, @Nullable Ref value) {
        synchronized (readings) {
            readings.checkRunning();
            readings.addUnproven(
                    List.of(new Access.ExpectEntry(workspace.idOf(table), tag, key, workspace.idOf(value))));
        }
    }

    /**
     * For {@link Deferred} changes that will look so many keys up again after a split: the commit no longer validates them in this table.
     * It does nothing, and returns false, if the attempt has used the table for anything else.
     */
    public boolean withdrawLookUps(Ref table, int count) {
        synchronized (readings) {
            readings.checkRunning();
            return !writes.changes(workspace.idOf(table)) && readings.withdrawEntries(table.id, count);
        }
    }
}
