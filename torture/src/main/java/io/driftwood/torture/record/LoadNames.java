package io.driftwood.torture.record;

import java.util.Set;

/** The values of {@link Call#load}. */
public final class LoadNames {
    /** {@code read}, {@code write}, {@code swap} and {@code cas} of values that are never repeated. */
    public static final String REGISTER = "register";

    /** {@code add} of one, and {@code read}. */
    public static final String COUNTER = "counter";

    /** A register for each order, whose value is its plan: {@code read} and {@code cas}. */
    public static final String REPLAN = "replan";

    /** The same for the orders that book room on vessels: {@code read} and {@code swap}. Each is a transaction that takes locks. */
    public static final String BOOKING = "booking";

    /** A register that is three objects, which batches write together: {@code read}, {@code swap} and {@code cas}. */
    public static final String BATCH = "batch";

    /** A register for each key of a {@code HeapMap}: {@code read} and {@code swap}. */
    public static final String MAP = "map";

    /** A {@code HeapList}, as a counter: {@code add} and {@code read}. A {@code get} checks what was just added. */
    public static final String LIST = "list";

    /** Transactions on a sorted map, its index and a plain map: {@code move}, {@code search} and {@code survey}. */
    public static final String YARD = "yard";

    /** Each value that a watch gives ({@code next}), and after each second without one, whether it {@code is-behind}. */
    public static final String FOLLOW = "follow";

    /** Transactions, and plain calls on objects that they lock or deliver. Each may depend on several shards. */
    public static final String TRANSACTION = "transaction";

    /** The {@link #TRANSACTION} that must fail, since its object is immutable. */
    public static final String WRITE_IMMUTABLE = "write-immutable";

    /** What those calls saw and did: a {@code read}, or one attempt at a {@code write}. The key is a {@link Footprint}. */
    public static final String LEDGER = "ledger";

    /** {@code take} of the messages that transactions have sent. */
    public static final String RECEIPT = "receipt";

    /** {@code send} and {@code take} on channels. */
    public static final String MAIL = "mail";

    /** The same on a channel whose receives are given up, and the {@code audit} that has emptied it. */
    public static final String PARCEL = "parcel";

    /** {@code replan} and {@code read} of a few orders whose shipments are kept. */
    public static final String SHIPMENT = "shipment";

    /** The shell game: {@code put}, {@code pick} and {@code swap} of peas. */
    public static final String SHELL = "shell";

    /** {@code probe} of an object, some complete cycles after it was dropped. */
    public static final String LITTER = "litter";

    /** {@code issue} and {@code redeem} of tickets that are kept until about the end of their lives. */
    public static final String TICKET = "ticket";

    /** Steps whose only checks are their outcome and their deadline, such as allocating and migrating. */
    public static final String STEP = "step";

    /** The {@code read} that is sent every millisecond, and the {@code write} every two. */
    public static final String PROBE = "probe";

    /** A program's {@code life}, and each status that it got: {@code contact} or {@code unlisted}. The key is its id. */
    public static final String LEASE = "lease";

    /** The machine's worst stall in each tenth of a second, and the times when a program's process was {@code stopped}. */
    public static final String CONTROL = "control";

    /** Something that was done to a node, a program or the network. The key names the victims. */
    public static final String FAULT = "fault";

    /** What torture saw or did between faults, such as {@code calm}, {@code count} and {@code outage}. */
    public static final String WATCH = "watch";

    private static final Set<String> NOT_CALLS = Set.of(LEDGER, LEASE, CONTROL, FAULT, WATCH);
    private static final Set<String> SEVERAL_CALLS = Set.of(REPLAN, BOOKING, MAP, LIST, YARD, FOLLOW, SHIPMENT);

    private LoadNames() {}

    /** Whether a line of this load is one call of the client. The others are several, each with its own deadline. */
    public static boolean isOneCall(String load) {
        return callsCluster(load) && !SEVERAL_CALLS.contains(load);
    }

    /** Whether lines of this load are calls to the cluster. */
    public static boolean callsCluster(String load) {
        return !NOT_CALLS.contains(load);
    }
}
