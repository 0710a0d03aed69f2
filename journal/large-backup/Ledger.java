import io.driftwood.client.*;
import io.driftwood.embedded.OpenBackup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A heap whose every byte can be worked out. Each shard has a table of pages of records. A record has its number, a version and a balance,
 * and 4,000 random bytes that follow from the first two. A transfer rewrites two records of any shards, in one transaction.
 *
 * <pre>
 * load SEEDS MIB RATE       fills the heap, prints "loaded", and then makes so many transfers a second
 * check SEEDS | DIRECTORY   reads every record of a cluster or a backup, and prints what it found
 * </pre>
 */
public class Ledger {
    static final int RECORD_BYTES = 4000, PAGE_RECORDS = 128, NUMBER = 0, VERSION = 1, BALANCE = 2;
    static final Duration PATIENCE = Duration.ofSeconds(120);

    public static void main(String[] args) throws Exception {
        if (args[1].startsWith("/")) {
            try (OpenBackup backup = OpenBackup.open(Path.of(args[1]))) {
                check(backup.heap());
            }
            return;
        }
        try (Driftwood heap = Driftwood.connect(Options.seeds(args[1]).neverSpin())) {
            if (args[0].equals("check")) check(heap);
            else transfer(heap, fill(heap, Long.parseLong(args[2]) << 20), Integer.parseInt(args[3]));
        }
    }

    static byte[] contents(long number, long version) {
        byte[] bytes = new byte[RECORD_BYTES];
        new SplittableRandom(number << 20 ^ version).nextBytes(bytes);
        return bytes;
    }

    static List<Ref> fill(Driftwood heap, long bytes) throws Exception {
        List<Integer> shards = heap.nodes().stream().flatMap(node -> node.shards().stream()).distinct().sorted().toList();
        int pagesEach = (int) Math.ceilDiv(bytes, (long) shards.size() * PAGE_RECORDS * RECORD_BYTES);
        Scope kept = heap.scope(PATIENCE);
        Ref top = kept.allocate(Draft.of(0, shards.size(), 0, 0));
        kept.setRoot("ledger", top);
        Ref[] pages = new Ref[shards.size() * pagesEach];
        inParallel(shards.size(), i -> {
            Place place = Place.onShard(shards.get(i));
            Ref table = patiently(() -> kept.allocate(place, Draft.of(0, pagesEach, 0, 0)));
            patiently(() -> kept.swapRef(top, i, table));
            for (int p = 0; p < pagesEach; p++) {
                int field = p, page = i * pagesEach + p;
                pages[page] = patiently(() -> {
                    try (Scope scope = heap.scope(PATIENCE)) {
                        Batch batch = scope.batch(place);
                        Draft records = Draft.of(0, PAGE_RECORDS, 0, 0);
                        for (int r = 0; r < PAGE_RECORDS; r++) {
                            long number = (long) page * PAGE_RECORDS + r;
                            records.setRef(r, batch.allocate(Draft.of().longs(number, 0, 0).bytes(contents(number, 0))));
                        }
                        Ref made = batch.allocate(records);
                        batch.setRef(table, field, made).commit();
                        return kept.keep(made);
                    }
                });
            }
        });
        System.out.println("loaded " + (long) pages.length * PAGE_RECORDS + " records in " + shards.size() + " shards");
        return List.of(pages);
    }

    /** Each second it prints how many have begun, been confirmed and failed in all, and the longest of that second. */
    static void transfer(Driftwood heap, List<Ref> pages, int rate) throws InterruptedException {
        AtomicLong confirmed = new AtomicLong(), failed = new AtomicLong(), longestNs = new AtomicLong();
        long startNs = System.nanoTime();
        for (long begun = 0; ; begun++) {
            TimeUnit.NANOSECONDS.sleep(startNs + begun * 1_000_000_000 / rate - System.nanoTime());
            if (begun % rate == 0)
                System.out.println(begun + " begun, " + confirmed + " confirmed, " + failed + " failed, longest " + longestNs.getAndSet(0) / 1_000_000 + " ms");
            Thread.startVirtualThread(() -> {
                long beganNs = System.nanoTime();
                try (Scope scope = heap.scope()) {
                    Ref from = anyRecord(scope, pages), to = anyRecord(scope, pages);
                    long amount = ThreadLocalRandom.current().nextLong(1, 1 << 30);
                    scope.transact(tx -> change(tx, from, -amount) + change(tx, to, amount));
                    confirmed.incrementAndGet();
                } catch (DriftwoodException e) {
                    if (failed.incrementAndGet() < 20) System.err.println(e);
                }
                longestNs.accumulateAndGet(System.nanoTime() - beganNs, Math::max);
            });
        }
    }

    static Ref anyRecord(Scope scope, List<Ref> pages) {
        var random = ThreadLocalRandom.current();
        return scope.getRef(pages.get(random.nextInt(pages.size())), random.nextInt(PAGE_RECORDS));
    }

    static long change(Transaction tx, Ref record, long amount) {
        View old = tx.read(record);
        long version = old.getLong(VERSION) + 1;
        tx.setLong(record, VERSION, version);
        tx.setLong(record, BALANCE, old.getLong(BALANCE) + amount);
        tx.setBytes(record, 0, contents(old.getLong(NUMBER), version));
        return version;
    }

    static void check(Driftwood heap) throws Exception {
        AtomicLong records = new AtomicLong(), wrong = new AtomicLong(), versions = new AtomicLong(), balances = new AtomicLong(), digest = new AtomicLong();
        Scope kept = heap.scope(PATIENCE);
        View top = kept.read(kept.getRoot("ledger"));
        inParallel(top.refCount(), i -> {
            View table = patiently(() -> kept.read(top.getRef(i)));
            for (int p = 0; p < table.refCount(); p++) {
                Ref ref = table.getRef(p);
                try (Scope scope = heap.scope(PATIENCE)) {
                    Iterator<View> page = patiently(() -> scope.read(ref, ReadPath.each(ReadPath.NONE))).followEach().iterator();
                    for (int r = 0; r < PAGE_RECORDS; r++) {
                        View record = page.next();
                        long number = ((long) i * table.refCount() + p) * PAGE_RECORDS + r, version = record.getLong(VERSION);
                        if (record.getLong(NUMBER) != number || !Arrays.equals(record.getBytes(0), contents(number, version))) wrong.incrementAndGet();
                        records.incrementAndGet();
                        versions.addAndGet(version);
                        balances.addAndGet(record.getLong(BALANCE));
                        digest.addAndGet(new SplittableRandom(new SplittableRandom(number << 20 ^ version).nextLong() ^ record.getLong(BALANCE)).nextLong());
                    }
                }
            }
        });
        System.out.printf("%s transfers, %s records, %s wrong, balance %s, digest %x%n", versions.get() / 2, records, wrong, balances, digest.get());
        if (wrong.get() != 0 || balances.get() != 0 || versions.get() % 2 != 0) System.exit(1);
    }

    /** For calls that may be repeated, and that a crowded cluster may refuse. */
    static <T> T patiently(Callable<T> call) {
        for (int tries = 1; ; tries++) {
            try {
                return call.call();
            } catch (Exception e) {
                System.err.println(e);
                if (tries == 100) throw new IllegalStateException(e);
                java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
            }
        }
    }

    static void inParallel(int count, java.util.function.IntConsumer each) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
            List<Future<?>> all = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                int index = i;
                all.add(threads.submit(() -> each.accept(index)));
            }
            for (Future<?> one : all) one.get();
        }
    }
}
