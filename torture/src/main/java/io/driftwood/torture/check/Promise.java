package io.driftwood.torture.check;

/** The promises, in the order in which docs/guarantees.md numbers them. */
public enum Promise {
    DURABLE("a confirmed write survives"),
    LINEARIZABLE("each object is linearizable"),
    NEVER_FREED("nothing reachable is reclaimed"),
    PROMPT("garbage goes within three complete cycles"),
    PAUSELESS("collection pauses no program over 5 ms"),
    REFUSAL("an unreachable object gives a refusal in time"),
    NO_FREEZE("a paused node freezes nobody else"),
    RECOVERY("nodes come back and catch up"),
    OUTCOMES("a refused call never happens, and no call happens twice"),
    CHANNELS("messages arrive once and in order"),
    OUTAGE("collection goes on through an outage"),
    LEASES("only a silent program expires"),
    MAINTENANCE("planned work fails no call"),
    CREDENTIALS("current credentials admit, and no others"),
    HOSTILE_CLIENTS("no client ends a node, or keeps others out once it has gone"),
    STATUS("the status advises no recovery of a group that is serving"),
    TRANSACTIONS("transactions are strictly serializable"),
    IMMUTABLE("an immutable object never changes"),
    MID_COMMIT("a program that stops in mid-commit holds nobody up"),
    OVERLOAD("an overload is refused at once, and passes"),
    WATCHES("a watch comes to the latest value"),
    COLLECTIONS("an index agrees with its map, and a scan in a transaction is a snapshot");

    private final String words;

    Promise(String words) {
        this.words = words;
    }

    public String title() {
        return "promise " + (ordinal() + 1) + " (" + words + ")";
    }
}
