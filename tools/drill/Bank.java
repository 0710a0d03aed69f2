import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The drill's program, with default deadlines and no retries of its own.
 *
 * <p>Its arguments are the seeds, the credentials, and one of {@code fill}, {@code load NUMBER STOP_FILE}, {@code clear} and
 * {@code audit LEAST}, which is how many transfers of the first load must be there.
 */
public class Bank {
    private static final int ACCOUNTS = 1000;
    private static final int OPENING_BALANCE = 100;
    private static final int THREADS = 4;
    private static final int PAUSE_MS = 40;

    record Amount(long value) {}

    private final Schema schema;
    private final HeapMap<String, Amount> accounts;
    private final AtomicLong confirmed = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();
    private final AtomicLong slowestNs = new AtomicLong();

    Bank(Driftwood heap) {
        schema = Schema.declare(heap, Amount.class);
        accounts = open("accounts");
    }

    public static void main(String[] arguments) throws InterruptedException {
        Options options = Options.seeds(arguments[0].split(",")).credentials(Path.of(arguments[1]));
        try (Driftwood heap = Driftwood.connect(options.name(arguments[2]))) {
            Bank bank = new Bank(heap);
            try (TypedScope scope = bank.schema.scope()) {
                switch (arguments[2]) {
                    case "fill" -> bank.fill(scope);
                    case "load" -> bank.load(scope, arguments[3], Path.of(arguments[4]));
                    case "clear" -> scope.raw().removeRoot("orders");
                    case "audit" -> bank.audit(scope, Long.parseLong(arguments[3]));
                    default -> throw new IllegalArgumentException(arguments[2]);
                }
            }
        }
    }

    private HeapMap<String, Amount> open(String name) {
        return HeapMap.open(schema, name, String.class, Amount.class);
    }

    private void fill(TypedScope scope) {
        HeapMap<String, Amount> orders = open("orders");
        for (int number = 0; number < ACCOUNTS; number++) {
            accounts.put(scope, "account " + number, new Amount(OPENING_BALANCE));
            orders.put(scope, "order " + number, new Amount(number));
        }
    }

    /** Prints, every second, the time, the transfers so far, the failed calls so far and that second's slowest call. */
    private void load(TypedScope scope, String load, Path stop) throws InterruptedException {
        try (var threads = Executors.newFixedThreadPool(THREADS)) {
            for (int thread = 0; thread < THREADS; thread++) {
                String counter = counter(load, thread);
                accounts.put(scope, counter, new Amount(0));
                threads.submit(() -> {
                    for (; Files.notExists(stop); Thread.sleep(PAUSE_MS)) transfer(counter);
                    return null;
                });
            }
            for (threads.shutdown(); !threads.isTerminated(); ) {
                Thread.sleep(1000);
                long slowestMs = slowestNs.getAndSet(0) / 1_000_000;
                System.out.printf("%tT %s %s %d%n", LocalTime.now(), confirmed, failed, slowestMs);
            }
        }
        check(failed.get() == 0, failed + " calls failed");
        check(transfers(scope, load) == confirmed.get(), "the counters don't show " + confirmed + " transfers");
    }

    private void transfer(String counter) {
        String from = someAccount();
        String to = someAccount();
        long beganNs = System.nanoTime();
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> {
                accounts.put(tx, from, new Amount(accounts.get(tx, from).value() - 1));
                accounts.put(tx, to, new Amount(accounts.get(tx, to).value() + 1));
                accounts.put(tx, counter, new Amount(accounts.get(tx, counter).value() + 1));
            });
            confirmed.incrementAndGet();
        } catch (RuntimeException e) {
            failed.incrementAndGet();
            System.err.printf("%tT a call failed: %s%n", LocalTime.now(), e);
        }
        slowestNs.accumulateAndGet(System.nanoTime() - beganNs, Math::max);
    }

    /** The first takes a tenth of the draws. */
    private static String someAccount() {
        return "account " + (int) (ACCOUNTS * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
    }

    private static String counter(String load, int thread) {
        return "transfers " + load + "." + thread;
    }

    private long transfers(TypedScope scope, String load) {
        long count = 0;
        for (int thread = 0; thread < THREADS; thread++) count += accounts.get(scope, counter(load, thread)).value();
        return count;
    }

    /** No load may be running. */
    private void audit(TypedScope scope, long least) {
        HeapMap<String, Amount> orders = open("orders");
        long total = 0;
        for (int number = 0; number < ACCOUNTS; number++) {
            total += accounts.get(scope, "account " + number).value();
            check(new Amount(number).equals(orders.get(scope, "order " + number)), "order " + number + " is lost");
        }
        check(total == (long) ACCOUNTS * OPENING_BALANCE, "the accounts add up to " + total);
        long found = transfers(scope, "1");
        check(found >= least, found + " transfers are there, of " + least);
        System.out.println("The accounts add up, with every order and " + found + " transfers of at least " + least + ".");
    }

    private static void check(boolean holds, String otherwise) {
        if (!holds) throw new IllegalStateException(otherwise);
    }
}
