package io.driftwood.client;

import io.driftwood.client.internal.rpc.Delegation;
import io.driftwood.wire.Utf8;
import java.util.List;

/**
 * A name, and the object that it pointed to when a data structure was opened by it. Removing or replacing the root deletes the
 * structure, but a program's handles keep that alive, so its calls have to check. See {@link Scope#writeUnder}. Keep one for as long as
 * the structure is open, since it remembers what the cluster has promised about the root.
 */
public final class NamedRoot {
    final Delegation delegation;
    final List<Delegation> alone;

    /** @param id the object's {@link Ref#id} */
    public NamedRoot(String name, long id) {
        delegation = new Delegation(name, Utf8.encode(name, BadArgumentException::new), id);
        alone = List.of(delegation);
    }

    /** The task is run on the client's loop whenever a check finds that this root may have gone. */
    public void whenInDoubt(Runnable task) {
        delegation.onDoubt = task;
    }

    /** See {@link Driftwood#keepChecking}. */
    public void stopChecking() {
        delegation.isHeld = false;
    }

    public String name() {
        return delegation.name;
    }

    public long id() {
        return delegation.object;
    }
}
