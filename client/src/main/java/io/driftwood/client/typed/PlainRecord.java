package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * For tools: a record that is to be written, made with no class. It may leave components out. Those keep what they had in the value that it
 * replaces, and are otherwise null, zero or empty.
 */
public final class PlainRecord implements Classless {
    /** Takes the place of a component's value. */
    public static final Object LEFT_OUT = new Object();

    /** What each immutable draft was made from, since an index on a derived component must know whether that was given. */
    private static final WeakTable<PlainRecord> SOURCES = new WeakTable<>();

    final HeapTypes.Declared type;
    final List<?> values;
    private final HeapTypes types;
    private volatile @Nullable Draft alone;

    /** @param values one for each component. They are plain, but that a nested record is a {@code PlainRecord} too, and must never change */
    public PlainRecord(HeapTypes types, HeapTypes.Declared type, List<?> values) {
        this.types = types;
        this.type = type;
        this.values = values;
    }

    public HeapTypes.Declared type() {
        return type;
    }

    /** Whether it has a value of its own for the component. */
    public boolean gives(String component) {
        int position = type.positionOf(component);
        return position >= 0 && values.get(position) != LEFT_OUT;
    }

    static boolean gives(Draft draft, String component) {
        PlainRecord source = SOURCES.get(draft);
        return source != null && source.gives(component);
    }

    /** Whether neither it nor any record within it leaves a component out. */
    public boolean isWhole() {
        return PlainMerge.isWhole(values);
    }

    /** See {@link Schema#isFlat}. */
    boolean isFlat() {
        return isWhole() && type.types().stream().noneMatch(HeapType::holdsRecords);
    }

    /** As a new object. The draft is not to be changed. */
    public Draft draft() {
        Draft made = alone;
        if (made == null) alone = made = draft(null, List.of());
        return made;
    }

    /** Sets the components that it gives, in a mutable object of its type. */
    public void setIn(Transaction tx, Ref object) {
        for (int at = 0; at < values.size(); at++)
            if (values.get(at) != LEFT_OUT)
                new PlainField(types, type, at)
                        .setting(tx, object, values.get(at))
                        .run();
    }

    /** As an object that takes another's place. */
    CompletableFuture<Draft> draftOver(View old, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        if (old.type() == type.number()) return type.valuesIn(old, read).thenApply(before -> draft(old, before));
        HeapTypes.Declared other = types.numbered(old.type());
        if (other != null && other.name().equals(type.name()) && (!isFlat() || type.isExceededBy(old)))
            throw Structure.wouldLose(old + " has a declaration from before a salvage");
        return completedFuture(draft());
    }

    private Draft draft(@Nullable View old, List<?> before) {
        int refs = old == null ? 0 : old.refCount();
        int longs = old == null ? 0 : old.longCount();
        int bytes = old == null ? 0 : old.bytesCount();
        for (Component each : type.components()) {
            refs = Math.max(refs, each.refField() + 1);
            longs = Math.max(longs, each.longField() + 1);
            bytes = Math.max(bytes, each.bytesField() + 1);
        }
        Draft draft = Draft.of(type.number(), refs, longs, bytes);
        if (old != null) {
            for (int field = 0; field < old.refCount(); field++) draft.setRef(field, old.getRef(field));
            for (int field = 0; field < old.longCount(); field++) draft.setLong(field, old.getLong(field));
            for (int field = 0; field < old.bytesCount(); field++) draft.setBytes(field, old.getBytes(field));
        }
        Slot.Sink sink = new RecordLayout.DraftSink(draft);
        for (int at = 0; at < values.size(); at++) {
            if (values.get(at) == LEFT_OUT) continue;
            PlainField field = new PlainField(types, type, at);
            field.store(field.over(values.get(at), old != null && field.isMerged() ? before.get(at) : null), sink);
        }
        if (!type.isImmutable()) return draft;
        SOURCES.sweep();
        // A copy, since what the table keeps must not lead to the draft.
        SOURCES.put(draft, new PlainRecord(types, type, values));
        return draft.immutable();
    }
}
