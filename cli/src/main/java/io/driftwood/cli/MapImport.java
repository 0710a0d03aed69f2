package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.PlainMap;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapTypes.Declared;
import io.driftwood.client.typed.PlainRecord;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One import, which has the effect of its entries in their order. It is a series of loads, each of which ends before the next begins. A load
 * keeps only the last entry for a key, so it ends early at one that removes a key, or that gives a part of a value which the load has.
 */
final class MapImport {
    /** It bounds what is remembered of keys and handles, and what a failure leaves in doubt. */
    private static final int MAX_LOAD_KEYS = 2_000_000;

    private final MapLines target;
    private final PlainMap map;
    private final EntryInput input;
    private final boolean isWidened;
    private final Mode mode;
    private final Check check;
    private final ProgressLines progress = new ProgressLines();
    private final LongHashSet keysInLoad = new LongHashSet();

    /** It keeps the handles of the load's values. */
    private TypedScope scope;

    /** What has been read, and is for the next load. */
    private @Nullable Change waiting;

    private @Nullable String badLine;
    private boolean hasEnded;
    private long read;
    private long stored;
    private long removed;
    private long partial;
    private long savedOfLoad;

    /** @param value null to remove the key */
    private record Change(
            Object key, long keyHash, @Nullable PlainRecord value, String place) {}

    enum Mode {
        /** Each value is a new object, as after a put. */
        REPLACE,
        /** A key's mutable value stays the same object. Each line is then a transaction, and not part of a load. */
        IN_PLACE
    }

    /** Whether it only checks the lines, and against what. */
    enum Check {
        NONE,
        AGAINST_THE_MAP,
        /** The map only lends its types to one that is yet to be made, with no entry and no index. */
        AGAINST_AN_EMPTY_ONE
    }

    /** Ends a transaction that was only to show whether a line can be stored. */
    private static final class TriedOut extends RuntimeException {
        TriedOut() {
            super(null, null, false, false);
        }
    }

    MapImport(MapLines target, EntryInput input, boolean isWidened, Mode mode, Check check) {
        this.target = target;
        this.map = target.map();
        this.input = input;
        this.isWidened = isWidened;
        this.mode = mode;
        this.check = check;
        scope = target.schema().scope();
    }

    /** Gives what it has done, in words. */
    String run() {
        try {
            for (Change change = next(); change != null; change = next()) {
                if (check == Check.NONE) step(change);
                if (waiting != null) continue;
                scope.close();
                scope = target.schema().scope();
            }
        } finally {
            scope.close();
        }
        if (badLine == null) return summary();
        throw new CommandException(
                badLine + "\n"
                        + (stored + removed == 0
                                ? "Nothing was stored."
                                : done()
                                        + ": all that come before that line, and none after. Mend it, and import the file again."));
    }

    private String summary() {
        String all = check != Check.NONE ? "Checked " + entries(read) + ", and stored nothing." : done() + ".";
        if (partial == 0) return all;
        return all + " In " + entries(partial) + ", components are left out. Those keep their values,"
                + " or for a new key are null, zero or empty.";
    }

    private String done() {
        return "Stored " + entries(stored) + (removed == 0 ? "" : ", and removed " + Units.count(removed, "key"));
    }

    private static String entries(long count) {
        return Units.count(count) + (count == 1 ? " entry" : " entries");
    }

    private void step(Change first) {
        savedOfLoad = 0;
        try {
            if (first.value == null) removed += map.entries.remove(scope, first.key) == null ? 0 : 1;
            else if (mode == Mode.IN_PLACE) storeAlone(first.key, first.value);
            else load(first);
        } catch (DriftwoodException e) {
            String doubt = e.mayHaveTakenEffect()
                    ? " So were at least " + Units.count(savedOfLoad) + " from there to " + input.place()
                            + ", in no order."
                    : " None was from there on.";
            throw new CommandException("the import stopped: " + e.getMessage() + "\n" + done()
                    + ": all that come before " + first.place + "." + doubt + " It is safe to import the file again.");
        }
    }

    private void storeAlone(Object key, PlainRecord value) {
        scope.update(tx -> store(tx, key, value));
        stored++;
    }

    private void store(TypedTransaction tx, Object key, PlainRecord value) {
        Handle<Classless> held = mode == Mode.IN_PLACE ? map.entries.handle(tx, key) : null;
        // An object's type never changes, so a peek will do.
        Declared old = held == null ? null : target.types().of(tx.peek().raw().read(held.ref()));
        if (held == null || old == null || old.isImmutable()) map.entries.put(tx, key, value);
        else if (old.number() == value.asReplacing(old).type().number())
            value.asReplacing(old).setIn(tx.raw(), held.ref());
        else
            throw new BadArgumentException("the key's value is a " + old.name() + ", which can't become a "
                    + value.type().name() + " in place. Remove the key in a line before");
    }

    /** For a line whose fate depends on the stored value. Only a key's first line meets that. */
    private void tryOut(Object key, long keyHash, @Nullable PlainRecord value) {
        if (keysInLoad.size() == MAX_LOAD_KEYS) keysInLoad.clear();
        if (!keysInLoad.add(keyHash) || value == null || (mode == Mode.REPLACE && value.isWhole())) return;
        try {
            scope.update(tx -> {
                store(tx, key, value);
                throw new TriedOut();
            });
        } catch (TriedOut asMeant) {
            // Nothing has been changed.
        }
    }

    private void load(Change first) {
        waiting = first;
        keysInLoad.clear();
        stored += map.entries.load(Stream.generate(this::nextOfLoad).takeWhile(Objects::nonNull), saved -> {
            savedOfLoad = saved;
            showProgress();
        });
        savedOfLoad = 0;
    }

    private Map.@Nullable Entry<Object, Classless> nextOfLoad() {
        Change change = keysInLoad.size() < MAX_LOAD_KEYS ? next() : null;
        if (change == null) return null;
        if (change.value != null && (keysInLoad.add(change.keyHash) || change.value.isWhole()))
            return Map.entry(change.key, change.value);
        waiting = change;
        return null;
    }

    private void showProgress() {
        progress.show("%s entries read, and %s stored.", read, stored + savedOfLoad);
    }

    /** A bad line is the end, so that all before it are stored. */
    private @Nullable Change next() {
        Change change = waiting;
        waiting = null;
        if (change != null || hasEnded) return change;
        try {
            EntryInput.Given given = input.next();
            hasEnded = given == null;
            return given == null ? null : changeFor(given);
        } catch (DriftwoodException e) {
            badLine = input.place() + ": " + e.getMessage();
            hasEnded = true;
            return null;
        }
    }

    private Change changeFor(EntryInput.Given given) {
        Object key = readerFor(null).key(map.keyType(), given.key());
        byte[] bytes = map.bytesOf(key);
        var crc = new CRC32C();
        crc.update(bytes);
        PlainRecord value = given.value() == null ? null : readerFor(key).record("value", map.valueType, given.value());
        if (value != null) {
            var _ = value.draft().sizeBytes();
            if (check != Check.AGAINST_AN_EMPTY_ONE) map.checkIndexesTake(scope, key, value);
        }
        long keyHash = (crc.getValue() << 32) ^ Arrays.hashCode(bytes);
        if (check == Check.AGAINST_THE_MAP) tryOut(key, keyHash, value);
        read++;
        if (value != null && !value.isWhole()) partial++;
        showProgress();
        return new Change(key, keyHash, value, input.place());
    }

    /** An id is only a name. It can stand for a handle that the key's value has now, since reading that gives a real one. */
    private ValueReader readerFor(@Nullable Object key) {
        Map<Object, Ref> held = new HashMap<>();
        return new ValueReader(target.types(), isWidened, false, (id, _) -> {
            boolean isToRead = held.isEmpty() && check != Check.AGAINST_AN_EMPTY_ONE;
            Classless now = key == null || !isToRead ? null : map.entries.get(scope, key);
            if (now != null) {
                ValueWriter writer = MapLines.writer(
                        target.types(),
                        scope.raw(),
                        each -> held.put(each.objectId().toString(), each));
                var _ = Json.text(out -> writer.object(MapLines.viewOf(now), map.valueType, out));
            }
            Ref handle = held.get(id);
            if (handle != null) return handle;
            throw new BadArgumentException(id + " is no handle that this key's value has now, and an import can't make"
                    + " one from an id. Leave the component out, or make it null");
        });
    }
}
