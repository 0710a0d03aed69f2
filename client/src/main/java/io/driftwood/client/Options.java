package io.driftwood.client;

import io.driftwood.client.internal.threads.LongWaits;
import io.driftwood.transport.Address;
import io.driftwood.transport.AddressBook;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.Utf8;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How to connect. Each method gives a changed copy: {@code Options.seeds("freight-1@10.0.0.1:7400").name("planner-3")}. */
public final class Options {
    static final long NEVER = -1;

    /** In place of a linger: the client chooses one for each turn. */
    static final long ADAPTIVE = -1;

    private static final Duration MAX_LINGER = Duration.ofMillis(10);
    static final int MAX_LOOPS = 16;

    final List<String> seeds;

    /** The name or the id of the only cluster that may be joined, or empty. */
    String cluster = "";

    /** The id of the one that an earlier program of the client has joined, or 0. */
    long joinedCluster;

    /** Shared by all the connections of one client, and by no others. Null until it connects. */
    @Nullable
    AddressBook addresses;

    String name = "program";
    long leaseMs;
    Duration deadline = Duration.ofSeconds(5);
    Duration connectTimeout = Duration.ofSeconds(30);
    long lingerNs = ADAPTIVE;

    Credentials credentials = Credentials.NONE;
    boolean closesAtExit = true;

    @Nullable
    CallListener listener;

    boolean rejoins = true;
    int leastLoops = 1;
    int mostLoops = 1;
    /** It takes a core for the caller and one for the loop, which should not be all that there are. */
    boolean spins = Runtime.getRuntime().availableProcessors() > 2;

    /** Each client has its own. */
    AtomicReference<TypeNames> typeNames = new AtomicReference<>(TypeNames.NONE);

    LongWaits longWaits = new LongWaits();

    private Options(List<String> seeds) {
        this.seeds = List.copyOf(seeds);
    }

    /**
     * Nodes to ask for the cluster's map, each as {@code host:port}, singly or joined by commas. Any one that is up will do. The
     * {@link #cluster cluster's name} may come first, as in {@code freight-1@10.0.0.1:7400,10.0.0.2:7400}.
     */
    public static Options seeds(String... addresses) {
        return seeds(List.of(addresses));
    }

    public static Options seeds(List<String> addresses) {
        SeedList list = checked(() -> SeedList.parse(String.join(",", addresses)));
        if (list.addresses().isEmpty())
            throw new BadArgumentException("give the address of at least one node, as host:port");
        Options options = new Options(list.addresses());
        options.cluster = list.cluster();
        return options;
    }

    /**
     * The only cluster that may be joined, by its name or its id. Unless this or the seeds give one, it is taken from the variable
     * {@code DRIFTWOOD_CLUSTER}. It may be left out only if every seed is on loopback, and is a node of the cluster.
     */
    public Options cluster(String nameOrId) {
        Options changed = copy();
        changed.cluster = checked(() -> SeedList.agreed(cluster, SeedList.clusterIn(nameOrId)));
        return changed;
    }

    /** What the cluster's status calls this program. */
    public Options name(String name) {
        Utf8.encode(name, BadArgumentException::new);
        Options changed = copy();
        changed.name = name;
        return changed;
    }

    /**
     * Exactly how long the program may be silent before it expires. That is honoured even if the heap fills meanwhile,
     * and it may: while any program is silent, no garbage from before its silence is freed.
     *
     * <p>Unless this is set, the cluster's default applies, which is a range: a silent program is safe for 30 seconds,
     * and after that for as long as the heap has room to wait, up to ten minutes.
     */
    public Options lease(Duration lease) {
        Options changed = copy();
        changed.leaseMs = Math.max(1, nanos(positive(lease, "lease")) / 1_000_000);
        return changed;
    }

    /**
     * The program never expires. If it dies, all garbage from before then stays until an operator evicts it, even if the heap fills.
     *
     * <p>It gains handles that outlast any pause, which is no matter of speed and was not measured. It is off because one
     * dead program can then fill the heap (journal/leases.md). Turn it on only under a debugger, or if a supervisor evicts
     * the program when it dies.
     */
    public Options neverExpire() {
        Options changed = copy();
        changed.leaseMs = NEVER;
        return changed;
    }

    /**
     * Once the program has expired or been evicted, every call fails. Otherwise the client joins again, and only old handles are void.
     *
     * <p>It gains a program that can't go on by mistake with what it knew before; there is no gain to measure. It is off
     * because a service then has to be restarted after each expiry (journal/leases.md). Turn it on if such a restart is what
     * you want.
     */
    public Options neverRejoin() {
        Options changed = copy();
        changed.rejoins = false;
        return changed;
    }

    /**
     * The client does not close by itself when the JVM exits. Shutdown hooks run in no order, so a program that uses the
     * heap in one needs this, and should close the client there.
     *
     * <p>There is no gain to measure. It is off because a program that exits without closing holds up full cycles for its
     * lease, up to ten minutes (journal/bugs.md, "A program that exited without closing").
     */
    public Options stayOpenAtExit() {
        Options changed = copy();
        changed.closesAtExit = false;
        return changed;
    }

    /** How long a call may take before it is refused or its outcome is unknown. The default is 5 seconds. */
    public Options deadline(Duration deadline) {
        Options changed = copy();
        changed.deadline = positive(deadline, "deadline");
        return changed;
    }

    /** How long connecting may take. The default is 30 seconds. */
    public Options connectTimeout(Duration timeout) {
        Options changed = copy();
        changed.connectTimeout = positive(timeout, "timeout");
        return changed;
    }

    /**
     * While many calls are in flight, packets leave at most this often, so that more calls share each. That saves CPU
     * here and on the nodes, and adds up to this much to a call. A program with few calls in flight never waits.
     *
     * <p>Unless this is set, a client with over 32 requests in flight waits for up to a quarter of their round trip, or more of a long one, and never
     * for more than 1 ms (journal/lingering.md). Set zero if latency matters more than the processor time of the program and its nodes.
     */
    public Options linger(Duration linger) {
        if (linger.isNegative() || linger.compareTo(MAX_LINGER) > 0)
            throw new BadArgumentException("the linger must be from 0 to 10 ms, not " + linger);
        Options changed = copy();
        changed.lingerNs = linger.toNanos();
        return changed;
    }

    /**
     * Lets the client use up to so many loops, each a thread with its own sockets, from 1 to 16. It starts with one, and spreads new scopes over more
     * only while those in use are busy. Callbacks may then run on several threads at once.
     *
     * <p>It gains the use of more than one core, though two loops took over half as much again for a replan as one. The default is one, because a program's callbacks then run one at a time (journal/client-loops.md). Raise it, to about
     * half of the program's cores, if the client's thread is what limits the program, and its callbacks guard what they share.
     */
    public Options loops(int most) {
        return loops(1, most);
    }

    /** The same, but it never uses fewer than so many. That spares a sudden load the tenth of a second that each further loop takes to be added. */
    public Options loops(int least, int most) {
        if (checkLoops(least) > checkLoops(most))
            throw new BadArgumentException("the least number of loops, " + least + ", is more than the most, " + most);
        Options changed = copy();
        changed.leastLoops = least;
        changed.mostLoops = most;
        return changed;
    }

    static int checkLoops(int count) {
        if (count < 1 || count > MAX_LOOPS)
            throw new BadArgumentException("a client has from 1 to " + MAX_LOOPS + " loops, not " + count);
        return count;
    }

    /**
     * Threads always sleep while they wait. Otherwise, while one thread alone makes blocking calls that take under 0.15 ms,
     * it and the client's loop stay awake between them. That halves a call's time, and keeps two cores busy.
     *
     * <p>It gains little: 125 to 132 µs of processor time for a read, against 134 to 155. It is off because the read then
     * takes about 180 µs, against 67 (journal/blocking-calls.md). Turn it on if the program's cores are rationed.
     */
    public Options neverSpin() {
        Options changed = copy();
        changed.spins = false;
        return changed;
    }

    /**
     * Has the listener told how long each call took, and how it ended.
     *
     * <p>It gains metrics of calls. There is none by default, since each call then pays for two looks at the clock and a
     * callback, which was not measured (journal/spring-starter.md). Set one if you export metrics.
     */
    public Options listener(CallListener listener) {
        Options changed = copy();
        changed.listener = listener;
        return changed;
    }

    /**
     * Uses TLS, with the {@code program} or {@code operator} directory that {@code driftwood certs} makes. A running
     * program follows changes to its files.
     *
     * <p>It is off because the client can't guess where they are. A secured cluster needs it. It took about 5% more of a
     * planner's processor time, in one pair of runs (journal/jvm-and-transport.md).
     */
    public Options credentials(Path directory) {
        return with(() -> Credentials.ofToken(directory));
    }

    /** Uses TLS, given the text of the cluster's {@code ca.pem} and a token. To change them, connect anew. */
    public Options credentials(String authorityPem, String token) {
        return with(() -> Credentials.ofToken(authorityPem, token));
    }

    private Options with(Supplier<Credentials> credentials) {
        Options changed = copy();
        changed.credentials = checked(credentials);
        return changed;
    }

    static String checkAddress(String address) {
        checked(() -> Address.parse(address));
        return address;
    }

    private static <T> T checked(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (IllegalArgumentException e) {
            throw new BadArgumentException(String.valueOf(e.getMessage()));
        }
    }

    Options forNewClient() {
        String variable = System.getenv().getOrDefault(SeedList.CLUSTER_VARIABLE, "");
        Options changed = cluster.isEmpty() && !variable.isBlank() ? cluster(variable) : copy();
        changed.addresses = new AddressBook();
        changed.typeNames = new AtomicReference<>(TypeNames.NONE);
        changed.longWaits = new LongWaits();
        return changed;
    }

    /** For the next program of a client: the same cluster, by way of any node that the last one knew. */
    Options toRejoin(Topology known) {
        Stream<String> addresses =
                Stream.concat(seeds.stream(), known.nodes.stream().map(Node::address));
        Options changed = copy(addresses.distinct().toList());
        changed.joinedCluster = known.cluster;
        return changed;
    }

    /** Whichever it has named so far. */
    Options forCluster(String name) {
        Options changed = copy();
        changed.cluster = name;
        return changed;
    }

    /** For the client of a view, whose server has told the id of its cluster. */
    Options forSnapshotOf(long id) {
        Options changed = copy();
        changed.joinedCluster = id;
        return changed;
    }

    private Options copy() {
        return copy(seeds);
    }

    private Options copy(List<String> seeds) {
        Options copy = new Options(seeds);
        copy.cluster = cluster;
        copy.joinedCluster = joinedCluster;
        copy.addresses = addresses;
        copy.typeNames = typeNames;
        copy.longWaits = longWaits;
        copy.name = name;
        copy.leaseMs = leaseMs;
        copy.deadline = deadline;
        copy.connectTimeout = connectTimeout;
        copy.lingerNs = lingerNs;
        copy.credentials = credentials;
        copy.spins = spins;
        copy.listener = listener;
        copy.closesAtExit = closesAtExit;
        copy.rejoins = rejoins;
        copy.leastLoops = leastLoops;
        copy.mostLoops = mostLoops;
        return copy;
    }

    static Duration positive(Duration duration, String what) {
        if (duration.isNegative() || duration.isZero())
            throw new BadArgumentException("the " + what + " must be positive, not " + duration);
        return duration;
    }

    /** Caps at about 30 years, so that adding it to a clock cannot overflow. */
    static long nanos(Duration duration) {
        return duration.toSeconds() >= 1_000_000_000 ? 1_000_000_000_000_000_000L : Math.max(0, duration.toNanos());
    }
}
