package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * For tools: a record that is to be written, made with no class. It may leave components out. Those keep what they had in the value that it
 * replaces, and are otherwise null, zero or empty.
 */
public final class PlainRecord implements Classless {
    /** Takes the place of a component's value. */
    public static final Object LEFT_OUT = Partial.LEFT_OUT;

    /** What each immutable draft was made from, since an index on a derived component must know whether that was given. */
    private static final WeakTable<PlainRecord> SOURCES = new WeakTable<>();

    final HeapTypes.Declared type;
    final List<?> values;
    private final HeapTypes types;
    private final Naming naming;
    private final @Nullable Reading reading;
    private volatile @Nullable Draft alone;
    private volatile @Nullable Partial given;

    /** @param values one for each component. They are plain, but that a nested record is a {@code PlainRecord} too, and must never change */
    public PlainRecord(HeapTypes types, HeapTypes.Declared type, Naming naming, List<?> values) {
        this(types, type, naming, values, null);
    }

    /**
     * For a nested record that a program has read.
     *
     * @param at it rises with each record that the program reads
     * @param as what it was then, if it is an element of a collection
     */
    public record Reading(long at, @Nullable PlainRecord as) {}

    public PlainRecord(
            HeapTypes types, HeapTypes.Declared type, Naming naming, List<?> values, @Nullable Reading reading) {
        this.reading = reading;
        this.naming = naming;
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
        return position >= 0
                && values.get(position) != LEFT_OUT
                && !naming.carried().contains(component);
    }

    static boolean gives(Draft draft, String component) {
        PlainRecord source = SOURCES.get(draft);
        return source != null && source.gives(component);
    }

    /** Whether it is the same whatever it replaces: neither it nor any record within it leaves out a component, or which record it is. */
    public boolean isWhole() {
        return !Partial.isAmong(given().parts)
                && naming.carried().isEmpty()
                && (naming.isNamed() || types.recordsFor(type.name()).size() == 1);
    }

    /** With each component plain, as far as it can be without the value that it replaces. */
    private Partial given() {
        Partial made = given;
        if (made == null) given = made = given(false);
        return made;
    }

    private Partial given(boolean rounds) {
        List<@Nullable Object> parts = new ArrayList<>(values.size());
        for (Object value : values) {
            int at = parts.size();
            parts.add(value == LEFT_OUT ? value : new PlainField(types, type, at).flatten(value, rounds));
        }
        return Partial.ofRecord(types.structures.of(type), naming, parts);
    }

    /** Within another record. See {@link PlainField#flatten}. */
    Object nestedIn(HeapType place, boolean rounds) {
        Partial parts = rounds ? given(true) : given();
        if (isWhole() && naming.known() == null) return place.nest(type.name(), parts.parts);
        if (reading == null) return parts;
        return parts.read(reading.at, reading.as == null ? null : reading.as.nestedIn(place, rounds));
    }

    /** The same components in another record, if it did not say which it is of. Otherwise it is itself. */
    public PlainRecord asReplacing(HeapTypes.Declared old) {
        if (naming.isNamed() || old.name().equals(type.name())) return this;
        return new PlainRecord(types, old, Naming.NAMED, given().inPlaceOf(types.structures.of(old), List.of()).parts);
    }

    /** See {@link Schema#isFlat}. */
    boolean isFlat() {
        return isWhole() && type.types().stream().noneMatch(HeapType::holdsRecords);
    }

    /** As a new object. The draft is not to be changed. */
    public Draft draft() {
        Draft made = alone;
        if (made == null) alone = made = draft(null, List.of(), new ArrayList<>());
        return made;
    }

    /** Sets the components that it gives, in a mutable object of its type. That is one rewrite, where each string's own would be one. */
    public void setIn(Transaction tx, Ref object) {
        Successor next = tx.await(draftOver(tx.read(object), tx));
        tx.setFields(object, next.draft());
        next.onStored().run();
    }

    /** As an object that takes another's place. */
    CompletableFuture<Successor> draftOver(View old, Transaction tx) {
        if (old.type() == type.number())
            return type.valuesIn(old, tx::readAsync).thenApply(before -> {
                List<Replacement> found = new ArrayList<>();
                Draft draft = draft(old, before, found);
                return new Successor(draft, Exchanges.adding(tx, found));
            });
        if (old.type() < TypeRegistry.FIRST_NUMBER) return completedFuture(Successor.of(draft()));
        HeapTypes.Declared other = types.numbered(old.type());
        if (other != null && !other.isExceededBy(old)) return draftOverOther(old, tx);
        return HeapTypes.readAsync(tx.peek())
                .thenCompose(latest -> new PlainRecord(latest, type, naming, given().parts).draftOverOther(old, tx));
    }

    private CompletableFuture<Successor> draftOverOther(View old, Transaction tx) {
        HeapTypes.Declared other = types.numbered(old.type());
        if (other == null || other.name().equals(type.name())) {
            boolean replacesAll = other == null ? !given().lacksComponents() : isFlat() && !type.isExceededBy(old);
            if (replacesAll) return completedFuture(Successor.of(draft()));
            throw Structure.wouldLose(old + " has a declaration from before a salvage");
        }
        if (!naming.isNamed()) return asReplacing(other).draftOver(old, tx);
        return other.valuesIn(old, tx::readAsync).thenApply(before -> {
            var unused = given().inPlaceOf(types.structures.of(other), before);
            return Successor.of(draft());
        });
    }

    private boolean inheritsCarried(List<?> stored) {
        return switch (naming.putBack()) {
            case NONE -> false;
            case CHANGED -> true;
            case UNCHANGED -> Components.of(given().record()).looksLike(stored, given());
        };
    }

    private Draft draft(@Nullable View old, List<?> before, List<Replacement> found) {
        boolean keepsCarried = old != null && inheritsCarried(before);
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
        List<?> asRead = old == null || keepsCarried || !given().carriesAny()
                ? null
                : Components.of(given().record()).completeOver(before.subList(0, type.countIn(old)), given(), found);
        for (int at = 0; at < values.size(); at++) {
            if (values.get(at) == LEFT_OUT) continue;
            if (keepsCarried
                    && naming.carried().contains(type.components().get(at).name())) continue;
            PlainField field = new PlainField(types, type, at);
            Object was = old != null && field.isMerged() ? before.get(at) : null;
            field.store(
                    asRead != null ? asRead.get(at) : field.over(given().parts.get(at), was, found), sink);
        }
        if (!type.isImmutable()) return draft;
        SOURCES.sweep();
        // A copy, since what the table keeps must not lead to the draft.
        SOURCES.put(draft, new PlainRecord(types, type, naming, values));
        return draft.immutable();
    }
}
