package io.driftwood.gateway;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** All that the caller has a number for. Each thing belongs to another, and is closed with it. No number is given twice. */
final class Numbering {
    /** The owner of what belongs to nothing else. */
    static final long NOBODY = 0;

    private final Map<Long, Item> open = new ConcurrentHashMap<>();
    private long latest = NOBODY;

    /** Something that has to be told when its number is closed. */
    interface Closing {
        void close();
    }

    private record Item(Object thing, long owner, Set<Long> owned) {}

    synchronized long reserve() {
        return ++latest;
    }

    long add(long owner, Object thing) {
        long number = reserve();
        put(number, owner, thing);
        return number;
    }

    /** For a thing that knows its own number. */
    <T> T make(long owner, LongFunction<T> make) {
        long number = reserve();
        T thing = make.apply(number);
        put(number, owner, thing);
        return thing;
    }

    private void put(long number, long owner, Object thing) {
        synchronized (this) {
            Item above = open.get(owner);
            if (above != null) above.owned.add(number);
            if (above != null || owner == NOBODY) {
                open.put(number, new Item(thing, owner, new LinkedHashSet<>()));
                return;
            }
        }
        if (thing instanceof Closing closing) closing.close();
        throw new ClosedException("its scope or view has been closed", false);
    }

    @Nullable
    Object find(long number) {
        Item item = open.get(number);
        return item == null ? null : item.thing;
    }

    /** @param what such as "the scope" */
    <T> T get(long number, Class<T> type, String what) {
        Item item = open.get(number);
        if (item == null) throw new ClosedException(what + " has been closed", false);
        if (!type.isInstance(item.thing)) throw new BadArgumentException(number + " is not the number of " + what);
        return type.cast(item.thing);
    }

    void close(long number) {
        List<Object> things = new ArrayList<>();
        synchronized (this) {
            Item item = remove(number, things);
            Item above = item == null ? null : open.get(item.owner);
            if (above != null) above.owned.remove(number);
        }
        for (Object thing : things) if (thing instanceof Closing closing) closing.close();
    }

    private @Nullable Item remove(long number, List<Object> things) {
        Item item = open.remove(number);
        if (item == null) return null;
        for (long owned : item.owned) remove(owned, things);
        things.add(item.thing);
        return item;
    }
}
