import io.driftwood.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CancellationException;

/**
 * Jobs pass through two queues on different shards, whose consumers are rivals. A job carries the only reference to a parcel, on any shard.
 * Queues 0 and 1 are emptied in every way that leases a message, and queues 2 and 3 only by {@code tx.receive}.
 * Each transaction also replaces the version of one page of a logbook, so the judge knows exactly which have committed, even of a killed program.
 */
final class Jobs {
    static final int QUEUES = 4, PAGES = 1024, CAPACITY = 4000;
    private static final int MIXED = 0, BULK = 2, MOST_IN_A_SEND = 50, WAIT_MS = 200, HOT_PAGES = 16;

    /** One delivery. It has a line of its own in the record, which is written again just before its holder lets go of it. */
    private static final class Given {
        final int queue, attempt;
        final long job;
        private final Map<String, Object> line = new HashMap<>();

        /** @param leaseMs the least time for which nobody else may be given it */
        Given(int queue, Message message, long asked, long leaseMs) {
            this.queue = queue;
            attempt = message.attempt();
            job = message.view().getLong(0);
            Call.require(message.isRepeat() == (attempt > 1), "D20", "attempt " + attempt + " is marked wrongly");
            line.putAll(Map.of("id", Call.newId(), "load", "job", "op", "given", "outcome", "done", "many", true, "start", asked, "end", Call.now()));
            line.putAll(Map.of("lease", name(), "until", asked + leaseMs * 1000));
            Call.write(line);
        }

        List<Number> name() {
            return List.of(queue, job, attempt);
        }

        void letGo() {
            line.putIfAbsent("let_go", Call.now());
            Call.write(line);
        }
    }

    static void start() {
        Program.start(1, 500, (world, scope) -> send(world, scope, MIXED, 1 + Program.dice(6)));
        for (int queue : List.of(MIXED, MIXED + 1)) {
            Program.start(1, 60, (world, scope) -> receive(world, scope, queue, 1 + Program.dice(3), Program.dice(8) == 0));
            Program.start(1, 200, (world, scope) -> lease(world, scope, queue));
        }
    }

    static void startWorking() {
        for (int queue : List.of(BULK, BULK + 1)) Program.start(24, 0, (world, scope) -> receive(world, scope, queue, 1, false));
    }

    /** Sends so many jobs, and returns when none is waiting any longer. */
    static void feed(int count) {
        World world = Program.insist(Program::world);
        for (int left = count; left > 0; ) {
            try (Scope scope = Program.heap.scope()) {
                int some = Math.min(left, MOST_IN_A_SEND);
                send(world, scope, BULK, some);
                left -= some;
            } catch (Call.Failed failed) {
                if (!failed.outcome.equals("refused")) throw failed;
                Program.sleep(50);
            }
        }
        try (Scope scope = Program.heap.scope()) {
            for (Ref queue : world.queues.subList(BULK, BULK + 2))
                while (Program.insist("job", "length", () -> scope.getLong(queue, 0)) > 0) Program.sleep(200);
        }
    }

    private static void send(World world, Scope scope, int queue, int count) {
        Call c = new Call("job", "send").with("waits", queue == BULK);
        c.run(() -> scope.transact(tx -> {
            c.attempt();
            List<List<Number>> puts = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                long job = Call.newId();
                tx.send(world.queues.get(queue), Draft.of().longs(job).refs(tx.create(world.somewhere(), Plans.part(job))));
                puts.add(List.of(queue, job));
            }
            sign(world, tx, c, queue);
            return c.with("puts", puts).sending();
        }));
    }

    /** One transaction receives up to so many. Returns whether it had any. */
    private static boolean receive(World world, Scope scope, int queue, int most, boolean givesUp) {
        Call c = new Call("job", "receive").with("waits", queue == BULK);
        Map<List<Number>, Given> all = new HashMap<>();
        long[] waited = {0};
        return c.run(() -> scope.transact(tx -> {
            c.attempt();
            Map<Given, Message> received = new LinkedHashMap<>();
            try {
                for (int waitMs = WAIT_MS; received.size() < most; waitMs = 0) {
                    long asked = Call.now();
                    c.with("extra", waited[0] + waitMs * 1000L);
                    Message message = tx.receive(world.queues.get(queue), Duration.ofMillis(waitMs)).orElse(null);
                    c.with("extra", waited[0] += Math.min(waitMs * 1000L, Call.now() - asked));
                    if (message == null) break;
                    List<Number> name = List.of(message.view().getLong(0), message.attempt());
                    received.put(all.computeIfAbsent(name, _ -> new Given(queue, message, asked, Program.DEADLINE.toMillis())), message);
                }
                if (received.isEmpty()) return false;
                work(world, tx, c, received);
                if (givesUp) throw new CancellationException();
                c.sending();
                return true;
            } finally {
                // From here on the transaction may end, and release them.
                all.values().forEach(Given::letGo);
            }
        }));
    }

    /** Checks each job's parcel, and passes the job on if there is a later queue. */
    private static void work(World world, Transaction tx, Call c, Map<Given, Message> jobs) {
        List<List<Number>> puts = new ArrayList<>();
        jobs.forEach((given, message) -> {
            Plans.check(tx.read(message.ref(0)), given.job);
            if (given.queue % 2 == 1) return;
            tx.send(world.queues.get(given.queue + 1), message.asDraft());
            puts.add(List.of(given.queue + 1, given.job));
        });
        sign(world, tx, c, jobs.keySet().iterator().next().queue);
        c.with("puts", puts).with("acks", jobs.keySet().stream().map(Given::name).toList());
    }

    /** The few transactions of the first queues share a few pages, so that some abort when they have been prepared. */
    private static void sign(World world, Transaction tx, Call c, int queue) {
        int page = Program.dice(queue < BULK ? HOT_PAGES : PAGES);
        c.reads("page" + page, tx.read(world.pages.get(page)).getLong(0)).writes("page" + page);
        tx.setLong(world.pages.get(page), 0, c.id);
    }

    /** Leases one or a batch. It may release one, or outstay their time, and acknowledge all the same. Or it just closes its scope. */
    private static void lease(World world, Scope scope, int queue) {
        int most = Program.dice(2) == 0 ? 1 : 2 + Program.dice(8), leaseMs = 50 + Program.dice(1000), how = Program.dice(10);
        Duration time = Duration.ofMillis(leaseMs), wait = Duration.ofMillis(WAIT_MS);
        Ref channel = world.queues.get(queue);
        Map<Given, Message> jobs = new LinkedHashMap<>();
        Call c = new Call("job", "lease").with("extra", WAIT_MS * 1000);
        long asked = Call.now();
        List<LeasedMessage<Message>> leases = c.run(() -> most == 1 ? scope.lease(channel, time, wait).stream().toList() : scope.lease(channel, most, time, wait), some -> {
            Call.require(some.size() <= most, "D19", some.size() + " messages were leased, where at most " + most + " were asked for");
            for (var lease : some) jobs.put(new Given(queue, lease.message(), asked, leaseMs), lease.message());
            c.with("batch", jobs.keySet().stream().map(Given::name).toList());
        });
        if (leases.isEmpty()) return;
        try {
            if (how < 2) Program.sleep(leaseMs + Program.dice(400));
            if (how == 2) {
                int which = Program.dice(leases.size());
                List.copyOf(jobs.keySet()).get(which).letGo();
                leases.get(which).release();
            }
            // Another consumer may have finished with them by now.
            jobs.forEach((given, message) -> Program.insist(() -> new Call("job", "verify").run(() -> scope.read(message.ref(0)), view -> Plans.check(view, given.job))));
            if (how != 3) acknowledge(world, scope, leases, jobs, queue % 2 == 1 && Program.dice(2) == 0);
        } finally {
            jobs.keySet().forEach(Given::letGo);
        }
    }

    private static void acknowledge(World world, Scope scope, List<LeasedMessage<Message>> leases, Map<Given, Message> jobs, boolean isPlain) {
        Call c = new Call("job", "acknowledge").allowing(LeaseEndedException.class);
        if (isPlain) c.with("acks", jobs.keySet().stream().map(Given::name).toList()).sending();
        c.run(() -> {
            if (isPlain) return Program.heap.await(leases.size() == 1 ? leases.getFirst().acknowledgeAsync() : scope.async().acknowledge(leases));
            return scope.transact(tx -> {
                c.attempt();
                leases.forEach(tx::acknowledge);
                work(world, tx, c, jobs);
                return c.sending();
            });
        });
    }

    /** Finishes every job that is left, and then reads the logbook. */
    static void audit(World world, Scope scope) {
        for (int i = 0; i < QUEUES; i++) {
            int queue = i;
            World.each(16, _ -> {
                while (receive(world, scope, queue, 1, false)) {}
            });
        }
        World.each(PAGES, page -> {
            Call c = new Call("job", "read");
            c.run(() -> scope.getLong(world.pages.get(page), 0), version -> c.reads("page" + page, version));
        });
    }
}
