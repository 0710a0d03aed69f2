package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Cycles that cross shards. Each member holds bytes made from its own id, so no other object can pass for it. */
final class Rings {
    private static final int TYPE = 0x7001;
    private static final int NEXT = 0;

    private Rings() {}

    /** The members, of which each points to the next. Neighbours are on different shards, if there are several. */
    static List<Ref> make(RecordingSession session, Scope scope, int size) {
        List<Integer> shards = session.shards();
        int first = RecordingSession.random().nextInt(shards.size());
        List<Ref> members = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            Place place = Place.onShard(shards.get((first + i) % shards.size()));
            members.add(session.allocate(scope, place, Draft.of(TYPE, 1, 0, 1)));
        }
        for (int i = 0; i < size; i++) {
            Ref member = members.get(i);
            Ref next = members.get((i + 1) % size);
            session.step(
                    "link",
                    member,
                    () -> scope.batch()
                            .setRef(member, NEXT, next)
                            .setBytes(member, 0, Payloads.of(member.id()))
                            .commit());
        }
        return members;
    }

    /** Checks a member, and returns the next. */
    static Ref visit(RecordingSession session, Scope scope, Ref member) {
        View view = session.read(scope, member);
        if (view.type() != TYPE || view.getId(NEXT) == 0 || Payloads.check(view.getBytes(0)) != member.id())
            throw new WrongValueException(view + " is not the member of a ring that it was");
        return Objects.requireNonNull(view.getRef(NEXT));
    }

    /** The same as {@link #walk}, through refusals. */
    static Ref inspect(RecordingSession session, Ref start) {
        return session.insist(() -> {
            walk(session, start);
            return start;
        });
    }

    /** Checks every member, and keeps hold of none. */
    static void walk(RecordingSession session, Ref start) {
        try (Scope scope = session.heap.scope()) {
            Ref member = visit(session, scope, start);
            for (int left = 1_000; !member.equals(start); left--) {
                if (left == 0) throw new WrongValueException("the ring of " + start + " does not close");
                member = visit(session, scope, member);
            }
        }
    }
}
