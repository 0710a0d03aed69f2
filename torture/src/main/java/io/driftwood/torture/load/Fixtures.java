package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The objects that a round's loads work on: one of each kind for each shard, up to a limit. They hang from a named
 * root, by way of one list for each kind.
 *
 * @param settled registers that never move
 * @param roaming registers that are migrated all the time
 * @param vaults channels that nobody takes from until the audit
 * @param cups fields for the shell game, in objects that are migrated all the time
 * @param chutes its channels
 * @param drawers byte fields for its tickets
 */
record Fixtures(
        List<Ref> settled,
        List<Ref> roaming,
        List<Ref> counters,
        List<Ref> mailboxes,
        List<Ref> vaults,
        List<Ref> cups,
        List<Ref> chutes,
        List<Ref> drawers) {
    static final int FIELDS_IN_CUP = 8;
    static final int FIELDS_IN_DRAWER = 2;

    static final int MAX_SHARDS = 16;
    private static final int CHANNEL_CAPACITY = 100_000;

    static Fixtures create(RecordingSession session, Scope scope) {
        Function<Place, Ref> register = place -> session.allocate(scope, place, Draft.of(0, 0, 1, 1));
        Function<Place, Ref> channel =
                place -> session.step("open", place, Ref.class, () -> scope.openChannel(place, CHANNEL_CAPACITY));
        Function<Place, Ref> cup = place -> session.allocate(scope, place, Draft.of(0, FIELDS_IN_CUP, 0, 0));
        Function<Place, Ref> drawer = place -> session.allocate(scope, place, Draft.of(0, 0, 0, FIELDS_IN_DRAWER));
        List<Integer> all = new ArrayList<>(session.shards());
        Collections.shuffle(all);
        List<Integer> shards = all.subList(0, Math.min(all.size(), MAX_SHARDS));
        return of(Stream.of(register, register, register, channel, channel, cup, channel, drawer)
                .map(make -> shards.stream()
                        .map(shard -> session.insist(() -> make.apply(Place.onShard(shard))))
                        .toList())
                .toList());
    }

    /** The object to hang from the root. */
    Ref bundle(RecordingSession session, Scope scope) {
        return list(
                session,
                scope,
                Stream.of(settled, roaming, counters, mailboxes, vaults, cups, chutes, drawers)
                        .map(kind -> list(session, scope, kind))
                        .toList());
    }

    static Fixtures open(RecordingSession session, Scope scope, String root) {
        return of(elements(session, scope, root(session, scope, root)).stream()
                .map(kind -> elements(session, scope, kind))
                .toList());
    }

    static Ref root(RecordingSession session, Scope scope, String name) {
        return session.insist(() -> session.step("read", name, Ref.class, () -> scope.getRoot(name)));
    }

    static Ref list(RecordingSession session, Scope scope, List<Ref> elements) {
        Draft draft = Draft.of().refs(elements.toArray(Ref[]::new));
        return session.insist(() -> session.allocate(scope, session.anyShard(), draft));
    }

    static List<Ref> elements(RecordingSession session, Scope scope, Ref list) {
        View view = session.insist(() -> session.read(scope, list));
        List<Ref> elements = new ArrayList<>();
        for (int i = 0; i < view.refCount(); i++) elements.add(Objects.requireNonNull(view.getRef(i)));
        return elements;
    }

    /** An object that has moved back home looks from outside as if it had never left, and the census would miscount. */
    static void moveAwayFromHome(RecordingSession session, Scope scope, Ref object) {
        List<Integer> shards = session.shards();
        Place away = Place.onShard(shards.get((shards.indexOf(object.homeShard()) + 1) % shards.size()));
        session.insist(() -> {
            session.step("migrate", object, () -> scope.migrate(object, away));
            return object;
        });
    }

    private static Fixtures of(List<List<Ref>> kinds) {
        return new Fixtures(
                kinds.get(0),
                kinds.get(1),
                kinds.get(2),
                kinds.get(3),
                kinds.get(4),
                kinds.get(5),
                kinds.get(6),
                kinds.get(7));
    }
}
