package io.driftwood.client;

import io.driftwood.client.Answer.Slot;
import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.SentCommit;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an attempt expects to find, before its body asks. That is either what the commit that it follows will leave behind (X17), or what it
 * has read ahead, all at once, because the attempt before it did (X18). {@link ForeseenReads} gives it to the body, and the commit
 * validates whatever the body has taken.
 */
final class Foresight {
    private final Map<Long, Known> objects = new LinkedHashMap<>();

    /** The new objects that it knows of, whose commits may still lose. It does not change once the attempt has begun. */
    private final Map<Long, Unconfirmed> unconfirmed = new LinkedHashMap<>();

    private record Unconfirmed(byte[] image, BooleanSupplier isMade) {}

    /** The parts of one object that are known. */
    private static final class Known {
        int shard;
        byte @Nullable [] image;
        final Map<SomeFields, byte[]> fields = new LinkedHashMap<>(2);
        final Map<ByteBuffer, Slot> slots = new LinkedHashMap<>(2);
    }

    Foresight(List<Answer> answers) {
        answers.forEach(this::learn);
    }

    /** X17: what the answers of that commit's attempt will be once it has been applied. */
    static Foresight after(SentCommit sent, List<Answer> answers, @Nullable Foresight itsOwn) {
        Foresight next = new Foresight(answers);
        Map<Long, List<Access>> writes = new LinkedHashMap<>();
        for (Access write : sent.changes.writes())
            writes.computeIfAbsent(write.object(), id -> new ArrayList<>(2)).add(write);
        writes.forEach((id, all) -> next.change(id, all, sent.blanks));

        Map<Long, Unconfirmed> made = new LinkedHashMap<>();
        for (int name = 0; name < sent.blanks.length; name++) {
            byte[] image = withIds(sent.changes.created().image(name).clone(), sent.blanks);
            made.put(sent.blanks[name], new Unconfirmed(image, sent.success()));
        }
        next.addThoseInReach(made, itsOwn == null ? Map.of() : itsOwn.unconfirmed);
        return next;
    }

    private void learn(Answer answer) {
        if (answer instanceof Answer.Whole whole) {
            whole.tree().forEach(this::learn);
        } else if (answer instanceof Answer.Fields some) {
            known(some.object()).fields.put(some.fields(), some.view().image());
        } else if (answer instanceof Answer.Link link) {
            SomeFields field = SomeFields.ref(link.field());
            known(link.object()).fields.put(field, field.imageOfLink(link.tree().id()));
            link.tree().forEach(this::learn);
        } else if (answer instanceof Answer.Entry entry) {
            known(entry.object()).slots.put(ByteBuffer.wrap(entry.key()), entry.slot());
            if (entry.tree() != null) entry.tree().forEach(this::learn);
        }
    }

    private void learn(View view) {
        if (view.type() == ObjectLayout.CHANNEL) return;
        Known known = known(view.id());
        known.shard = view.shard();
        known.image = view.image();
    }

    private Known known(long id) {
        return objects.computeIfAbsent(id, first -> {
            Known made = new Known();
            made.shard = Refs.shard(id);
            return made;
        });
    }

    private void change(long id, List<Access> writes, long[] blanks) {
        Known known = objects.get(id);
        if (known == null) return;
        if (known.image != null) known.image = withIds(Images.afterAll(writes, known.image), blanks);
        for (Access write : writes) {
            known.fields.keySet().removeIf(fields -> fields.as(write) == null && SomeFields.isReshaping(write));
            known.fields.replaceAll((fields, image) -> {
                Access same = fields.as(write);
                return same == null ? image : withIds(Images.apply(same, image), blanks);
            });
            if (write instanceof Access.PutEntry put) putEntry(known.slots, put, blanks);
            else known.slots.clear();
        }
    }

    private static void putEntry(Map<ByteBuffer, Slot> slots, Access.PutEntry put, long[] blanks) {
        ByteBuffer key = ByteBuffer.wrap(put.key());
        Slot was = slots.get(key);
        if (was == null) return;
        long value = Refs.isName(put.stored()) ? blanks[Refs.slot(put.stored())] : put.stored();
        int entries = was.entries() + (value == Refs.NULL ? 0 : 1) - (was.value() == Refs.NULL ? 0 : 1);
        slots.replaceAll((each, slot) -> new Slot(slot.tag(), entries, each.equals(key) ? value : slot.value()));
    }

    private static byte[] withIds(byte[] image, long[] blanks) {
        for (int field = 0; field < ObjectLayout.refs(Bytes.i64(image, 0)); field++) {
            long ref = Bytes.i64(image, ObjectLayout.refOffset(field));
            if (Refs.isName(ref)) Bytes.putI64(image, ObjectLayout.refOffset(field), blanks[Refs.slot(ref)]);
        }
        return image;
    }

    /** Every unconfirmed object that the body can come to must be known as such, and can be read only from here. */
    private void addThoseInReach(Map<Long, Unconfirmed> latest, Map<Long, Unconfirmed> earlier) {
        if (latest.isEmpty() && earlier.isEmpty()) return;
        Deque<Long> toVisit = references();
        for (Long id = toVisit.poll(); id != null; id = toVisit.poll()) {
            Unconfirmed made = latest.getOrDefault(id, earlier.get(id));
            if (made == null || made.isMade.getAsBoolean() || unconfirmed.containsKey(id)) continue;
            Known known = known(id);
            if (known.image == null) known.image = made.image;
            unconfirmed.put(id, new Unconfirmed(known.image, made.isMade));
            addEdges(known.image, toVisit);
        }
    }

    private Deque<Long> references() {
        Deque<Long> all = new ArrayDeque<>(objects.keySet());
        for (Known known : objects.values()) {
            if (known.image != null) addEdges(known.image, all);
            for (byte[] image : known.fields.values()) addEdges(image, all);
            for (Slot slot : known.slots.values()) if (slot.value() != Refs.NULL) all.add(slot.value());
        }
        return all;
    }

    private static void addEdges(byte[] image, Deque<Long> to) {
        for (int field = 0; field < ObjectLayout.refs(Bytes.i64(image, 0)); field++) {
            long ref = Bytes.i64(image, ObjectLayout.refOffset(field));
            if (ref != Refs.NULL) to.add(ref);
        }
    }

    /** T1. On the loop, while the attempt that it comes from still holds them. */
    void holdAll(ProgramProtocol program, RootSet rootSet) {
        for (long id : references()) program.hold(rootSet, id);
    }

    boolean isUnconfirmed(long id) {
        Unconfirmed made = unconfirmed.get(id);
        return made != null && !made.isMade.getAsBoolean();
    }

    /** A table is shown only once, since one who has come to the wrong node of a tree may come back when it has changed. */
    @Nullable
    View take(HandleOwner owner, long id) {
        Known known = objects.get(id);
        if (known == null || known.image == null) return null;
        View view = new View(owner, id, known.shard, known.image, 0, ReadPath.NONE);
        if (TableLayout.isTable(Bytes.i64(known.image, 0))) known.image = null;
        return view;
    }

    boolean covers(long table, byte[] key) {
        Known known = objects.get(table);
        return known != null
                && known.image != null
                && !ObjectLayout.isImmutable(Bytes.i64(known.image, 0))
                && Images.covers(known.image, key);
    }

    boolean hasImage(long id) {
        Known known = objects.get(id);
        return known != null && known.image != null;
    }

    @Nullable
    View fields(HandleOwner owner, long id, SomeFields fields) {
        Known known = objects.get(id);
        byte[] image = known == null ? null : known.fields.get(fields);
        return known == null || image == null ? null : new View(owner, id, known.shard, image, 0, ReadPath.NONE);
    }

    /** Only once, for the same reason. */
    @Nullable
    Slot take(long table, byte[] key) {
        Known known = objects.get(table);
        return known == null ? null : known.slots.remove(ByteBuffer.wrap(key));
    }
}
