package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Contended registers: a long field and a byte field of each object, counters, and one named root. */
final class RegisterLoad {
    /** Every program turns to the same object for this long, which is what makes them collide. */
    private static final long TURN_US = 10_000;

    private static final int CALLS_AT_ONCE = 3;

    private final RecordingSession session;
    private final Recorder recorder;
    private final Fixtures fixtures;
    private final String rootRegister;
    private final Map<Ref, Long> lastSeen = new ConcurrentHashMap<>();

    RegisterLoad(RecordingSession session, Recorder recorder, Fixtures fixtures, String root) {
        this.session = session;
        this.recorder = recorder;
        this.fixtures = fixtures;
        rootRegister = root + "/register";
    }

    void start(double intensity) {
        startShared(intensity);
        session.atRate(80 * intensity, scope -> useBytes(scope, hot(RecordingSession.any(registers()))));
        session.atRate(200 * intensity, scope -> useCounter(scope, hot(fixtures.counters())));
        session.atRate(20 * intensity, this::useRoot);
    }

    /** The part that can be checked across machines whose clocks differ. */
    void startShared(double intensity) {
        session.atRate(150 * intensity, _ -> {
            Ref register = hot(RecordingSession.any(registers()));
            for (int i = 0; i < CALLS_AT_ONCE; i++)
                session.start(() -> session.inScope(scope -> useLong(scope, register)));
        });
        session.atRate(5 * intensity, scope -> session.migrate(scope, RecordingSession.any(fixtures.roaming())));
    }

    /** Reads every final value. */
    void audit(Scope scope) {
        for (List<Ref> kind : registers()) {
            for (Ref register : kind) {
                session.insist(() -> readLong(scope, LoadNames.REGISTER, register));
                session.insist(() -> readBytes(scope, register));
            }
        }
        for (Ref counter : fixtures.counters()) session.insist(() -> readLong(scope, LoadNames.COUNTER, counter));
        session.insist(() -> readRoot(scope));
    }

    private List<List<Ref>> registers() {
        return List.of(fixtures.settled(), fixtures.roaming());
    }

    private Ref hot(List<Ref> objects) {
        return objects.get((int) (recorder.clock().nowUs() / TURN_US % objects.size()));
    }

    private Entry begin(String load, String op, Ref object, String field) {
        return recorder.begin(load, op, object + field)
                .shard(fixtures.roaming().contains(object) ? 0 : object.homeShard());
    }

    private long readLong(Scope scope, String load, Ref object) {
        return session.number(begin(load, "read", object, ""), () -> scope.getLong(object, 0));
    }

    private void useLong(Scope scope, Ref register) {
        long value = RecordingSession.freshValue();
        long expect = lastSeen.getOrDefault(register, 0L);
        switch (RecordingSession.random().nextInt(8)) {
            case 0 ->
                session.run(write("write", register, "", value).announce(), () -> scope.setLong(register, 0, value));
            case 1, 2 ->
                session.number(write("swap", register, "", value).announce(), () -> scope.swapLong(register, 0, value));
            case 3, 4 -> {
                long found = session.number(
                        write("cas", register, "", value).expect(expect).announce(),
                        () -> scope.compareAndExchangeLong(register, 0, expect, value));
                lastSeen.put(register, found == expect ? value : found);
            }
            default -> lastSeen.put(register, readLong(scope, LoadNames.REGISTER, register));
        }
    }

    private Entry write(String op, Ref register, String field, long value) {
        return begin(LoadNames.REGISTER, op, register, field).value(value);
    }

    private Object readBytes(Scope scope, Ref register) {
        Entry entry = begin(LoadNames.REGISTER, "read", register, "/bytes");
        return session.call(entry, byte[].class, () -> scope.getBytes(register, 0), Payloads::check);
    }

    /** The lengths vary, so the object keeps changing its size. */
    private void useBytes(Scope scope, Ref register) {
        long value = RecordingSession.freshValue();
        byte[] bytes = Payloads.of(value);
        switch (RecordingSession.random().nextInt(4)) {
            case 0 ->
                session.run(
                        write("write", register, "/bytes", value).announce(), () -> scope.setBytes(register, 0, bytes));
            case 1 ->
                session.call(
                        write("swap", register, "/bytes", value).announce(),
                        byte[].class,
                        () -> scope.swapBytes(register, 0, bytes),
                        Payloads::check);
            default -> readBytes(scope, register);
        }
    }

    private void useCounter(Scope scope, Ref counter) {
        if (RecordingSession.random().nextInt(4) == 0) readLong(scope, LoadNames.COUNTER, counter);
        else
            session.number(
                    begin(LoadNames.COUNTER, "add", counter, "").announce(), () -> scope.getAndAdd(counter, 0, 1));
    }

    private Object readRoot(Scope scope) {
        Entry entry = recorder.begin(LoadNames.REGISTER, "read", rootRegister);
        return session.call(entry, Ref.class, () -> scope.getRoot(rootRegister), Ref::id)
                .map(held -> session.read(scope, held));
    }

    private void useRoot(Scope scope) {
        if (RecordingSession.random().nextBoolean()) {
            readRoot(scope);
            return;
        }
        Ref value = session.allocate(scope, session.anyShard(), Draft.of());
        Entry entry = recorder.begin(LoadNames.REGISTER, "swap", rootRegister).value(value.id());
        session.call(entry.announce(), Ref.class, () -> scope.replaceRoot(rootRegister, value), Ref::id)
                .ifPresent(old -> session.read(scope, old));
    }
}
