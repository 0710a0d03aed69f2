package io.driftwood.admin.local;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.StatusText;
import io.driftwood.client.Founding;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.server.Certificates;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.transport.Address;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes on loopback. Nodes are <em>numbered</em> from 1 in the order of their ports. The first
 * three are the seeds, and only theirs are sure to be their ids too. Each has a host label of its own, so shards are
 * placed as they would be on separate machines.
 */
public final class LocalCluster implements AutoCloseable {
    private static final int SEEDS = 3;
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);

    private static final Duration OPERATOR_PATIENCE = Duration.ofSeconds(10);

    private final ClusterPlan plan;
    private final ClusterDirectory home;
    private final String name;
    private Operator operator;
    private String operatorsSeeds;
    /** Those that should be running, so that one that dies by itself is noticed. */
    private final Set<Integer> started = ConcurrentHashMap.newKeySet();

    private volatile int size;

    private LocalCluster(ClusterPlan plan) throws IOException {
        this.plan = plan;
        home = new ClusterDirectory(plan.directory);
        home.checkUsable(seeds(), plan.nodes);
        for (int port = plan.basePort; port < plan.basePort + 2 * plan.nodes; port++) {
            if (!ClusterPlan.isFree(port))
                throw new CommandException(
                        "port " + port + " is in use, perhaps by another cluster. Choose others with --port");
        }
        name = home.prepare(seeds());
        if (plan.tls && !isSecured())
            Certificates.make(plan.directory.resolve(ClusterOptions.CREDENTIALS_DIRECTORY), Certificates.FOR_EVER);
        operatorsSeeds = namedSeeds();
        operator = connect();
    }

    private Operator connect() {
        return Operator.connect(
                ClusterOptions.options(ClusterOptions.readSeeds(plan.directory), credentials(Certificates.OPERATOR)));
    }

    /** Starts every node, on whatever data the directory has, and returns when the cluster has settled. */
    public static LocalCluster start(ClusterPlan plan) {
        LocalCluster cluster;
        try {
            cluster = new LocalCluster(plan);
        } catch (IOException e) {
            throw new CommandException("cannot use " + plan.directory + ": " + e);
        }
        if (!plan.detached) Runtime.getRuntime().addShutdownHook(new Thread(cluster::killAll));
        try {
            for (int i = 0; i < plan.nodes; i++) cluster.addNode();
            cluster.foundIfNew();
            if (!plan.detached) cluster.awaitSettled(START_PATIENCE);
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        if (plan.detached) cluster.awaitSettledOrOperator();
        return cluster;
    }

    /** If it fails, the nodes are left running: a cluster that has lost a disk while it was down may need a command. */
    private void awaitSettledOrOperator() {
        Predicate<ClusterStatus> isSettled = settledFromNow();
        long deadlineNs = System.nanoTime() + OPERATOR_PATIENCE.toNanos();
        try {
            ClusterStatus status = await(
                    "settle",
                    START_PATIENCE,
                    now -> isSettled.test(now) || (System.nanoTime() - deadlineNs > 0 && needsOperator(now)));
            if (needsOperator(status))
                throw new CommandException("the cluster needs an operator:\n" + StatusText.of(status));
        } catch (CommandException e) {
            operator.close();
            throw new CommandException(
                    e.getMessage() + "\nIts nodes are left running, until `driftwood cluster down`.");
        }
    }

    private static boolean needsOperator(ClusterStatus status) {
        return status.problems().stream()
                .anyMatch(problem -> problem.contains("only an operator") || problem.contains("driftwood restore"));
    }

    private void foundIfNew() {
        var founding = new Founding(operator, name, START_PATIENCE, this::checkAlive);
        // Whoever took a port after it was seen to be free would otherwise pass for a node of this cluster.
        for (int number = 1; number <= size; number++) founding.checkName(address(number));
        if (home.isBeingFounded()) {
            founding.found(address(1));
            home.founded();
        } else {
            followSalvage();
        }
    }

    /** Each node has owned to the directory's name, so one that gives another has been salvaged since. */
    private void followSalvage() {
        List<String> others = IntStream.rangeClosed(1, size)
                .mapToObj(number -> operator.clusterAt(address(number)))
                .filter(told -> !told.equals(name))
                .toList();
        if (others.isEmpty()
                || others.contains(ClusterOptions.readSeeds(plan.directory).cluster())) return;
        home.noteSalvage(others.getFirst());
    }

    /** Notes the name that a salvage has given to the cluster in a directory. */
    public static void noteSalvage(Path directory, String name) {
        new ClusterDirectory(directory).noteSalvage(name);
    }

    /** How many nodes have left their data in a directory, or else the fewest that make a cluster. */
    public static int earlierSize(Path directory) {
        return Math.max(SEEDS, new ClusterDirectory(directory).highestNumber());
    }

    /** The first port of the cluster that ran in a directory, or else the default. */
    public static int earlierPort(Path directory) {
        if (!FileChecks.Unchecked.exists(directory.resolve(ClusterOptions.SEEDS_FILE))) return ClusterPlan.DEFAULT_PORT;
        return Address.parse(ClusterOptions.readSeeds(directory).addresses().getFirst())
                .port();
    }

    /** Gracefully stops whatever runs in a cluster's directory, whoever started it. Returns how many nodes that was. */
    public static int stopAll(Path directory) {
        List<LocalNode> nodes = new ClusterDirectory(directory).nodes();
        List<LocalNode> running = nodes.stream().filter(LocalNode::isRunning).toList();
        running.forEach(node -> node.process.terminate());
        nodes.forEach(LocalNode::awaitEnd);
        return running.size();
    }

    /** Removes what a stopped cluster keeps in its directory, and the directory if nothing else is in it. */
    public static void wipe(Path directory) {
        new ClusterDirectory(directory).wipe();
    }

    /** If a backup is of a local cluster's whole directory, makes one of the restored data too, and returns true. */
    public static boolean finishRestore(Path backup, Path restored, String name) throws IOException {
        return new ClusterDirectory(restored).takeOver(new ClusterDirectory(backup), name);
    }

    public static Path dataOf(Path directory, int number) {
        return new ClusterDirectory(directory).node(number).data();
    }

    /** Makes a local cluster of a directory that has been given the data of the nodes at these addresses. */
    public static void adopt(Path directory, String name, List<String> addresses) throws IOException {
        new ClusterDirectory(directory).adopt(name, addresses.subList(0, SEEDS));
    }

    /** The name of the local cluster in a directory, if there is one. One that has had none is given one now. */
    public static Optional<String> nameOf(Path directory) {
        Path seeds = directory.resolve(ClusterOptions.SEEDS_FILE);
        try {
            if (!FileChecks.Unchecked.exists(seeds)) return Optional.empty();
            return Optional.of(new ClusterDirectory(directory).prepare(Files.readAllLines(seeds)));
        } catch (IOException e) {
            throw new CommandException("cannot use " + directory + ": " + e);
        }
    }

    public static void delete(Path tree) {
        ClusterDirectory.delete(tree);
    }

    private LocalNode node(int number) {
        return home.node(number);
    }

    public int size() {
        return size;
    }

    public List<String> seeds() {
        return IntStream.rangeClosed(1, SEEDS).mapToObj(this::address).toList();
    }

    /** The same with the cluster's present name, as programs and commands take them. */
    public String namedSeeds() {
        return ClusterOptions.readSeeds(plan.directory).toString();
    }

    public String address(int number) {
        return plan.address(number);
    }

    public String httpAddress(int number) {
        return "127.0.0.1:" + (plan.basePort + 2 * (number - 1) + 1);
    }

    /** The number of the node that has this id in {@link #status}. */
    public int numberOf(int id) {
        String address = status().nodes().stream()
                .filter(node -> node.id() == id)
                .findAny()
                .orElseThrow()
                .address();
        return IntStream.rangeClosed(1, size)
                .filter(number -> address(number).equals(address))
                .findAny()
                .orElseThrow();
    }

    public Path data(int number) {
        return node(number).data();
    }

    public Path log(int number) {
        return node(number).process.log();
    }

    public long pid(int number) {
        return node(number).process.handle().orElseThrow().pid();
    }

    /** The directory that a program connects with, or null if the cluster is not secured. */
    public @Nullable Path programCredentials() {
        return credentials(Certificates.PROGRAM);
    }

    /** How a program connects to it. */
    public Options options() {
        Options options = Options.seeds(namedSeeds());
        Path credentials = programCredentials();
        return credentials == null ? options : options.credentials(credentials);
    }

    private boolean isSecured() {
        return FileChecks.Unchecked.exists(plan.directory.resolve(ClusterOptions.CREDENTIALS_DIRECTORY));
    }

    private @Nullable Path credentials(String whose) {
        return isSecured()
                ? plan.directory.resolve(ClusterOptions.CREDENTIALS_DIRECTORY).resolve(whose)
                : null;
    }

    /** Starts one more node, and returns its number. */
    public int addNode() {
        return addNode(plan.memoryBytes);
    }

    /** The same, with its own limit on objects. */
    public synchronized int addNode(long memoryBytes) {
        int number = size + 1;
        size = number;
        start(number, memoryBytes);
        return number;
    }

    /** Starts a node that was stopped or killed, on whatever its directory now holds. It does not wait. */
    public void start(int number) {
        start(number, plan.memoryBytes);
    }

    /** The same, with a limit on objects that is no more than the plan's. */
    public void start(int number, long memoryBytes) {
        List<String> command = new ArrayList<>();
        // In a session of its own, a node does not get the signals that are meant for this terminal.
        if (plan.detached && FileChecks.Unchecked.exists(Path.of("/usr/bin/setsid"))) command.add("/usr/bin/setsid");
        String listen = plan.delay.isZero() ? address(number) : startProxy(number, command);
        // A program talks to all the nodes, and with no more of the cores than one of them it would refuse its own
        // calls.
        if (plan.isCrowded()) command.add("nice");
        String cores = plan.cores.apply(number);
        if (!cores.isEmpty()) command.addAll(List.of("taskset", "-c", cores));
        boolean hasOwnCores = plan.coresAreExclusive && cores.contains(",");
        command.addAll(LocalNode.command(plan.heapOptions(number, hasOwnCores), plan.jvmOptions));
        command.addAll(List.of("--cluster", name, "--listen", listen, "--advertise", address(number)));
        command.addAll(List.of("--http", httpAddress(number), "--host", "local-" + number));
        command.addAll(List.of(
                "--seeds", String.join(",", seeds()), "--data", data(number).toString()));
        command.addAll(List.of("--memory", String.valueOf(memoryBytes)));
        if (isSecured()) command.add("--credentials=" + credentials(Certificates.NODE));
        if (hasOwnCores) command.add("--loop-core=" + cores.substring(0, cores.indexOf(',')));
        if (plan.given("--loops").isEmpty()) command.add("--loops=" + plan.loops(number));
        command.addAll(plan.nodeOptions);
        node(number).process.start(command);
        started.add(number);
    }

    /** Returns where the node is to listen: on the same port of another loopback address. */
    private String startProxy(int number, List<String> prefix) {
        String real = address(number).replace("127.0.0.1", "127.0.0.2");
        List<String> command = new ArrayList<>(prefix);
        command.addAll(DelayProxy.command(address(number), real, plan.delay));
        if (node(number).process.handle().isEmpty()) node(number).awaitEnd();
        node(number).proxy.start(command);
        return real;
    }

    /** SIGTERM, and waits for it to end. */
    public void stop(int number) {
        started.remove(number);
        node(number).process.terminate();
        node(number).awaitEnd();
    }

    /** SIGKILL, and waits for it to end. */
    public void kill(int number) {
        started.remove(number);
        node(number).process.kill();
        node(number).awaitEnd();
    }

    /** Signals every node before it waits for any. */
    public void killAll() {
        List<Integer> numbers = List.copyOf(started);
        for (int number : numbers) node(number).process.kill();
        for (int number : numbers) kill(number);
    }

    public void pause(int number) {
        node(number).process.pause();
    }

    public void resume(int number) {
        node(number).process.signal("CONT");
    }

    /** Holds up every connection that was made to the node, as a cut link would. It takes a plan with a delay, for the proxy. */
    public void cutOff(int number) {
        node(number).proxy.pause();
    }

    public void reconnect(int number) {
        node(number).proxy.signal("CONT");
    }

    /** A client never takes another cluster's map, so after a salvage this is a new one. */
    public synchronized Operator operator() {
        String seeds = namedSeeds();
        if (!seeds.equals(operatorsSeeds)) {
            operator.close();
            operatorsSeeds = seeds;
            operator = connect();
        }
        return operator;
    }

    public ClusterStatus status() {
        return operator().status();
    }

    /** Waits until every running node has been heard from since this call, and every group is as it should be. */
    public ClusterStatus awaitSettled(Duration patience) {
        return await("settle", patience, settledFromNow());
    }

    private Predicate<ClusterStatus> settledFromNow() {
        long beganNs = System.nanoTime();
        return status -> {
            long waitedMs = (System.nanoTime() - beganNs) / 1_000_000;
            List<String> heard = status.nodes().stream()
                    .filter(node -> node.state() != ClusterStatus.NodeState.SILENT
                            && node.state() != ClusterStatus.NodeState.DEAD)
                    .filter(node -> node.silentMs() < waitedMs - 100)
                    .map(ClusterStatus.Node::address)
                    .toList();
            return status.ready()
                    && status.settled()
                    && started.stream().map(this::address).allMatch(heard::contains);
        };
    }

    /**
     * @param what completes "the cluster did not..."
     * @throws CommandException if time runs out, or a node dies by itself
     */
    public ClusterStatus await(String what, Duration patience, Predicate<ClusterStatus> condition) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        while (true) {
            checkAlive();
            String seen;
            try {
                ClusterStatus status = status();
                if (condition.test(status)) return status;
                seen = StatusText.of(status);
            } catch (RefusedException e) {
                seen = e.getMessage();
            }
            if (System.nanoTime() - deadlineNs > 0)
                throw new CommandException(
                        "the cluster did not " + what + " within " + patience.toSeconds() + " s:\n" + seen);
            LocalProcess.sleep(100 + 2L * size);
        }
    }

    /** Throws, with the end of its log, if a node has ended that was not told to. */
    public void checkAlive() {
        for (int number : started) {
            checkAlive(number, node(number).process, "node ");
            if (!plan.delay.isZero()) checkAlive(number, node(number).proxy, "the proxy of node ");
        }
    }

    private void checkAlive(int number, LocalProcess process, String what) {
        if (process.handle().isEmpty() && started.contains(number))
            throw new CommandException(what + number + " has ended. " + process.log() + " says:\n" + process.logTail());
    }

    /** Kills the nodes. Their data and logs stay. */
    @Override
    public void close() {
        operator.close();
        killAll();
    }
}
