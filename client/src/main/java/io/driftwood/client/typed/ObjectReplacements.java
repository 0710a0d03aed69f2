package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** For one attempt: the {@link Replacement} of an object by a record that was read. Its added components are fields, and not plain values. */
final class ObjectReplacements {
    private final Transaction tx;
    private volatile @Nullable CompletableFuture<HeapTypes> declarations;

    ObjectReplacements(Transaction tx) {
        this.tx = tx;
    }

    /**
     * @param draft the record, as it is to be stored
     * @param partsOverwrite whether any of the components that it has a place for does
     */
    CompletableFuture<List<Replacement>> of(
            View old, RecordLayout layout, Object read, Draft draft, boolean partsOverwrite) {
        StoredFields next = StoredFields.of(draft.rows());
        Object added = layout.addedIn(old).look();
        Object carried = layout.addedTo(read, next.type()).look();
        CompletableFuture<Boolean> isOther = added.equals(carried) || !layout.isExceededBy(old)
                ? completedFuture(false)
                : hasOtherAdded(old, next, layout.places.size());
        CompletableFuture<List<?>> stored = plain(layout, StoredFields.of(old), added);
        CompletableFuture<List<?>> written = plain(layout, next, carried);
        return CompletableFuture.allOf(isOther, stored, written)
                .thenApply(all -> List.of(Components.of(layout.shape.known)
                        .replacement(stored.join(), written.join(), isOther.join() || partsOverwrite)));
    }

    /** As if it were nested, and had one added component that stands for all its added fields. */
    private CompletableFuture<List<?>> plain(RecordLayout layout, StoredFields fields, Object added) {
        return fields.asPlain(layout.places, tx::readAsync).thenApply(stored -> {
            @Nullable Object[] components = new Object[stored.size() + 1];
            for (Slot slot : layout.slots) {
                int at = slot.member().position();
                components[at] = slot.form().fromStored(stored.get(at));
            }
            components[stored.size()] = added;
            return Arrays.asList(components);
        });
    }

    /** Equal values may have other fields, as two lists of the same handles do. Only their declarations can tell. */
    private CompletableFuture<Boolean> hasOtherAdded(View old, StoredFields next, int known) {
        CompletableFuture<HeapTypes> latest = declarations;
        if (latest == null) declarations = latest = HeapTypes.readAsync(tx.peek());
        return latest.thenCompose(types -> {
            HeapTypes.Declared record = types.numbered(old.type());
            if (record == null || record.isExceededBy(old)) return completedFuture(true);
            List<KnownRecord.Member> members = types.structures.of(record).members();
            return record.valuesIn(old, tx::readAsync)
                    .thenCombine(
                            next.asPlain(record.components(), tx::readAsync),
                            (stored, written) -> IntStream.range(known, record.countIn(old))
                                    .mapToObj(members::get)
                                    .anyMatch(each -> !each.structure()
                                            .matches(
                                                    each.plainIn(stored),
                                                    each.plainIn(written),
                                                    Structure.Sight.WHOLE)));
        });
    }
}
