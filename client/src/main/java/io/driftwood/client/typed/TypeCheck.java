package io.driftwood.client.typed;

import io.driftwood.client.Deferred;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Reads an object before a commit that sets its fields, since a shard can't check a type that may have several numbers. */
final class TypeCheck implements Deferred {
    private final Schema schema;
    private final Transaction tx;
    private final Ref object;
    private final Queue<Field<?, ?>> fields = new ConcurrentLinkedQueue<>();

    private TypeCheck(Schema schema, Transaction tx, Ref object) {
        this.schema = schema;
        this.tx = tx;
        this.object = tx.keep(object);
    }

    static void add(Schema schema, Transaction tx, Ref object, Field<?, ?> field) {
        if (object.isPending()) {
            // It has no id to defer anything by, and needs no read.
            schema.numberOf(tx.recall(object).join(), field);
            return;
        }
        tx.deferred(object, TypeCheck.class, () -> new TypeCheck(schema, tx, object))
                .fields
                .add(field);
    }

    @Override
    public CompletableFuture<?> flush() {
        return schema.withTypes(tx.readAsync(object, ReadPath.NONE))
                .thenAccept(view -> fields.forEach(field -> schema.numberOf(view, field)));
    }
}
