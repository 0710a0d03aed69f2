import io.driftwood.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Messages that are taken for receives that are then given up. Each tray is a channel with one sender, and what
 * is released must come once, marked as a repeat. A tray has a named root until it is empty, so the audit finds what nobody else took.
 */
final class Returns {
    private static final String PREFIX = "tray-";
    private static final Duration WAIT = Duration.ofSeconds(1);

    private final long number;
    private final Ref channel;

    private Returns(long number, Ref channel) {
        this.number = number;
        this.channel = channel;
    }

    /** Some messages are large. Some carry the only reference to a ring. */
    private static Returns fill(World world, Scope scope, Place place) {
        Returns tray = new Returns(Call.newId(), new Call("tray", "open").writing().run(() -> scope.openChannel(place, 16)));
        new Call("tray", "name").writing().run(() -> scope.replaceRoot(PREFIX + tray.number, tray.channel));
        byte[] padding = new byte[Program.dice(3) == 0 ? 30_000 : 0];
        for (int i = 0; i < 16; i++) {
            Call c = new Call("mail", "send").with("channel", tray.number).with("waits", true);
            if (Program.dice(4) > 0) c.sending().run(() -> Program.heap.await(scope.async().send(tray.channel, Draft.of().longs(c.id).bytes(padding))));
            else try (Scope brief = Program.heap.scope()) {
                c.run(() -> brief.transact(tx -> {
                    c.attempt();
                    tx.send(tray.channel, Draft.of().longs(c.id).refs(Couriers.ring(world, tx, c.id)));
                    return c.sending();
                }));
            }
        }
        return tray;
    }

    /** Another client gives up receives, may let go of the tray and receive again, and closes. What it leaves is taken here, by a rival even before it has left. */
    static void giveUpAndClose(World world, Scope scope, boolean isRival) throws InterruptedException {
        Returns tray = fill(world, scope, world.somewhere());
        Driftwood other = Driftwood.connect(Program.options);
        try {
            for (int rounds = 1 + Program.dice(3); rounds > 0; rounds--) {
                Scope theirs = other.scope();
                Returns same = find(theirs, PREFIX + tray.number);
                for (int left = Program.dice(3); left > 0; left--) same.receive(theirs);
                same.giveUp(theirs);
                if (isRival) Mail.take(tray.receiving().with("rival", true), scope, tray.channel, 100, -1);
                if (Program.dice(2) == 0) theirs.close();
            }
        } finally {
            Mail.close(other);
        }
        tray.drain(scope);
    }

    /** Leaves this program with messages that no caller has, and says so with a file. It may let go of the trays a little later. After an expiry it receives again from two. */
    static void giveUpAndWait(int shard, Path ready, Path stop) throws Exception {
        List<String> names = new ArrayList<>();
        CountDownLatch rejoined = new CountDownLatch(1);
        Program.heap.afterEachRejoin(rejoined::countDown);
        for (int i = 0; i < 4; i++) {
            Scope scope = Program.heap.scope();
            try {
                Returns tray = fill(Program.insist(Program::world), scope, Place.onShard(shard));
                if (i % 3 == 0) names.add(PREFIX + tray.number);
                tray.receive(scope);
                if (i < 2) tray.interruptWhileReading(scope);
                else tray.cancel(scope);
            } catch (Call.Failed _) {
            }
            if (i % 2 == 0) CompletableFuture.runAsync(() -> {
                while (!Files.exists(ready)) Program.sleep(10);
                Program.sleep(Program.dice(1000));
                scope.close();
            }, Thread::startVirtualThread);
        }
        Files.createFile(ready);
        while (!Files.exists(stop)) Program.sleep(10);
        if (rejoined.getCount() > 0) return;
        try (Scope scope = Program.heap.scope()) {
            for (String name : names) {
                for (int left = 6; left > 0; left--) try {
                    find(scope, name).receive(scope);
                } catch (Call.Failed _) {
                }
            }
        }
    }

    /** Never rests from giving up receives, so whatever befalls it comes while messages are being leased or released. */
    static void giveUpUntilStopped(int shard, Path ready, Path stop) throws Exception {
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            Scope scope = Program.heap.scope();
            Returns tray = Program.insist(() -> fill(Program.insist(Program::world), scope, Place.onShard(shard)));
            threads.add(Thread.ofPlatform().daemon().unstarted(() -> {
                try {
                    for (; !Files.exists(stop); Program.sleep(Program.dice(20))) tray.interruptWhileReading(scope);
                } catch (InterruptedException _) {
                }
            }));
        }
        threads.forEach(Thread::start);
        Files.createFile(ready);
        for (Thread thread : threads) thread.join();
    }

    /** Nothing is ever sent to its channel. It returns with its receives under way. */
    static void pollUntilStopped(Path ready, Path stop) throws Exception {
        Scope scope = Program.heap.scope();
        for (int shard : Program.insist(Program::world).shards) {
            Ref channel = Program.insist(() -> new Call("tray", "open").writing().run(() -> scope.openChannel(Place.onShard(shard), 1)));
            Thread.ofPlatform().daemon().start(() -> {
                while (!Program.stopping) try {
                    scope.receive(channel, Duration.ofMillis(100));
                } catch (Exception _) {
                    Program.sleep(10);
                }
            });
        }
        Files.createFile(ready);
        while (!Files.exists(stop)) Program.sleep(10);
    }

    private void giveUp(Scope scope) throws InterruptedException {
        if (Program.dice(4) == 0) interruptWhileReading(scope);
        else cancel(scope);
    }

    /** The receives are cancelled in any order, about when their takes are under way. */
    private void cancel(Scope scope) throws InterruptedException {
        List<CompletableFuture<?>> receives = new ArrayList<>();
        List<Thread> waiting = new ArrayList<>();
        for (int left = 1 + Program.dice(5); left > 0; left--) {
            Call c = receiving();
            CompletableFuture<Optional<Message>> receive = scope.async().receive(channel, WAIT);
            receives.add(receive);
            waiting.add(record(c, receive::get));
        }
        java.util.concurrent.locks.LockSupport.parkNanos(1000L * Program.dice(2000));
        while (!receives.isEmpty()) receives.remove(Program.dice(receives.size())).cancel(false);
        for (Thread thread : waiting) thread.join();
    }

    /** Each receive has its message, and waits for the rest of it, which never comes. The record notes which message that was. */
    private void interruptWhileReading(Scope scope) throws InterruptedException {
        List<Thread> readers = new ArrayList<>();
        CountDownLatch reading = new CountDownLatch(2 + Program.dice(4));
        for (long left = reading.getCount(); left > 0; left--) {
            Call c = receiving().with("many", true);
            readers.add(record(c, () -> scope.receive(channel, WAIT, message -> {
                c.with("saw", message.view().getLong(0));
                reading.countDown();
                return new CompletableFuture<Message>();
            })));
        }
        reading.await(1, TimeUnit.SECONDS);
        for (Thread reader : readers) reader.interrupt();
        for (Thread reader : readers) reader.join();
    }

    private static Thread record(Call c, Callable<Optional<Message>> receive) {
        return Thread.startVirtualThread(() -> {
            try {
                c.run(() -> {
                    try {
                        return receive.call();
                    } catch (ExecutionException e) {
                        throw (Exception) e.getCause();
                    }
                }, message -> message.ifPresent(m -> Mail.got(c, m)));
            } catch (Call.Failed _) {
            }
        });
    }

    private Call receiving() {
        return Mail.receiving(number, WAIT.toMillis());
    }

    private boolean receive(Scope scope) {
        return Mail.take(scope, channel, number, 100, -1);
    }

    private void drain(Scope scope) {
        while (Program.insist(() -> receive(scope))) {}
        Program.insist(() -> new Call("tray", "remove").writing().run(() -> scope.replaceRoot(PREFIX + number, null)));
    }

    private static Returns find(Scope scope, String name) {
        Ref channel = new Call("tray", "find").run(() -> scope.getRoot(name), found -> Call.require(found != null, "B1 G1", "the root " + name + " is gone"));
        return new Returns(Long.parseLong(name.substring(PREFIX.length())), channel);
    }

    static void audit(Scope scope) {
        List<String> names = Program.insist("tray", "list", () -> scope.listRoots(PREFIX, 1024)).stream().filter(name -> name.startsWith(PREFIX)).toList();
        World.each(names.size(), i -> find(scope, names.get(i)).drain(scope));
    }
}
