package io.driftwood.client.internal.watches;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Condition;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.List;

/**
 * What a transaction has read, as conditions that shards can watch.
 *
 * @param isComplete false if some of it cannot be watched, and so has to be polled
 */
public record ReadSet(List<Condition> conditions, boolean isComplete) {
    public static ReadSet of(List<Access> reads) {
        List<Condition> conditions = new ArrayList<>();
        boolean isComplete = true;
        long workBytes = 0;
        for (Access read : reads) {
            // W4: a leader would wake such a wait at once, every time, rather than look at the rest of it.
            if (workBytes > Condition.MAX_WORK_BYTES) return new ReadSet(List.of(), false);
            workBytes += Condition.WORK_BYTES_PER_CHECK + workBytes(read);
            if (read instanceof Access.ExpectImage it)
                conditions.add(Condition.image(it.object(), it.bytes(), it.at(), it.size()));
            else if (read instanceof Access.ExpectRef it)
                conditions.add(Condition.field(it.object(), it.field(), it.value()));
            else if (read instanceof Access.ExpectLong it)
                conditions.add(Condition.longField(it.object(), it.field(), it.value()));
            else if (read instanceof Access.ExpectBytes it)
                conditions.add(Condition.bytesField(it.object(), it.field(), it.value()));
            else if (read instanceof Access.ExpectEntry it)
                conditions.add(Condition.entry(it.object(), it.key(), it.value()));
            // An object's type never changes.
            else if (!(read instanceof Access.ExpectType)) isComplete = false;
        }
        long bytes = conditions.stream().mapToLong(Condition::sizeBytes).sum();
        return bytes > Limit.WATCH_BYTES.max() ? new ReadSet(List.of(), false) : new ReadSet(conditions, isComplete);
    }

    private static int workBytes(Access read) {
        if (read instanceof Access.ExpectImage it) return it.size();
        if (read instanceof Access.ExpectBytes it) return it.value().length;
        return read instanceof Access.ExpectEntry it ? it.key().length : 0;
    }
}
