package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.FreedException;
import io.driftwood.client.NoTicketException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Tries to hide a live object from the collector. A <i>pea</i> is a ring across shards to which there is only ever one
 * reference, and players move that reference as fast as they can among fields, handles, channels, tickets and objects
 * that are migrating. A player lets go of a pea as soon as the call that puts it down has been made.
 */
final class ShellGame {
    static final Duration TICKET_LIFE = Duration.ofSeconds(8);

    private static final int PEA_SIZE = 4;

    private final RecordingSession session;
    private final Fixtures fixtures;

    /** Peas that this program dropped, or may have, and has yet to make up for. */
    private final AtomicInteger owed = new AtomicInteger();

    ShellGame(RecordingSession session, Fixtures fixtures) {
        this.session = session;
        this.fixtures = fixtures;
    }

    void start(double intensity) {
        owed.set(2 * fixtures.cups().size());
        for (int i = 0; i < Math.ceil(4 * intensity); i++) session.flatOut(_ -> play());
        session.atRate(5 * intensity, scope -> session.migrate(scope, RecordingSession.any(fixtures.cups())));
    }

    /** Picks up every pea that is left, checks it, and drops it. */
    void audit(Scope scope) {
        for (Ref cup : fixtures.cups()) {
            for (int i = 0; i < Fixtures.FIELDS_IN_CUP; i++) {
                int field = i;
                session.insist(() -> swap(scope, cup, field, null, scope)).ifPresent(this::inspect);
            }
        }
        for (Ref chute : fixtures.chutes()) {
            for (boolean more = true; more; )
                more = session.insist(() -> receive(scope, chute))
                        .map(this::inspect)
                        .isPresent();
        }
        for (Ref drawer : fixtures.drawers()) {
            for (int i = 0; i < Fixtures.FIELDS_IN_DRAWER; i++) {
                int field = i;
                session.insist(() -> swapTicket(scope, drawer, field, new byte[0]))
                        .ifPresent(this::inspect);
            }
        }
    }

    private Ref inspect(Ref pea) {
        return Rings.inspect(session, pea);
    }

    /** Picks up a pea, and goes on for as long as putting one down turns up another. */
    private void play() {
        Scope hand = session.heap.scope();
        Optional<Ref> pea = Optional.empty();
        try {
            pea = owed.get() > 0 ? Optional.of(create(hand)) : pickUp(hand);
            while (pea.isPresent()) {
                Ref held = pea.get();
                Scope last = hand;
                hand = session.heap.scope();
                try (last) {
                    pea = move(held, last, hand);
                }
            }
        } finally {
            if (pea.isPresent()) owed.incrementAndGet();
            hand.close();
        }
    }

    private Ref create(Scope hand) {
        try (Scope bench = session.heap.scope()) {
            Ref pea = hand.keep(Rings.make(session, bench, PEA_SIZE).getFirst());
            owed.decrementAndGet();
            return pea;
        }
    }

    private Optional<Ref> pickUp(Scope hand) {
        return switch (RecordingSession.random().nextInt(4)) {
            case 0 -> receive(hand, RecordingSession.any(fixtures.chutes()));
            case 1 -> swapTicket(hand, RecordingSession.any(fixtures.drawers()), drawerField(), new byte[0]);
            default -> swap(hand, RecordingSession.any(fixtures.cups()), cupField(), null, hand);
        };
    }

    /** Gets rid of a pea that {@code last} holds. Whatever pea the player has afterwards belongs to {@code next}. */
    private Optional<Ref> move(Ref pea, Scope last, Scope next) {
        int choice = session.isRunning() ? RecordingSession.random().nextInt(200) : -1;
        if (choice < 0) return send(pea, last, next);
        if (choice % 4 == 0) Rings.walk(session, pea);
        if (choice == 0) {
            owed.incrementAndGet();
            return Optional.empty();
        }
        if (choice < 3) Clock.sleepMs(RecordingSession.random().nextInt(50));
        if (choice < 9) return Optional.of(carryInBox(pea, last, next));
        if (choice < 13) migrateMember(pea);
        if (choice < 40) return exchangeTicket(pea, last, next);
        if (choice < 70) return send(pea, last, next);
        return swap(next, RecordingSession.any(fixtures.cups()), cupField(), pea, last);
    }

    private Optional<Ref> swap(Scope next, Ref cup, int field, @Nullable Ref pea, Scope last) {
        Entry entry = session.begin(LoadNames.SHELL, pea == null ? "pick" : "swap", cup + "/" + field);
        entry.value(pea == null ? 0 : pea.id()).announce();
        return session.call(
                entry,
                Ref.class,
                () -> {
                    CompletableFuture<@Nullable Ref> swap = next.async().swapRef(cup, field, pea);
                    if (pea != null) last.close();
                    return swap.join();
                },
                Ref::id);
    }

    private Optional<Ref> send(Ref pea, Scope last, Scope next) {
        Ref chute = RecordingSession.any(fixtures.chutes());
        Entry entry = session.begin(LoadNames.SHELL, "put", chute.toString()).value(pea.id());
        session.run(entry.announce(), () -> {
            CompletableFuture<Void> send = next.async().send(chute, new byte[0], pea);
            last.close();
            send.join();
        });
        return Optional.empty();
    }

    private Optional<Ref> receive(Scope hand, Ref chute) {
        Entry entry = session.begin(LoadNames.SHELL, "pick", chute.toString());
        return ChannelLoad.receive(
                        session,
                        hand,
                        entry,
                        chute,
                        Duration.ZERO,
                        message -> Objects.requireNonNull(message.ref(0)).id())
                .map(message -> message.ref(0));
    }

    /** The only reference to the pea is in a box while the box migrates. */
    private Ref carryInBox(Ref pea, Scope last, Scope next) {
        long id = pea.id();
        try (Scope arms = session.heap.scope()) {
            Ref box = session.allocate(arms, session.anyShard(), Draft.of().refs(pea));
            last.close();
            session.migrate(arms, box);
            Ref found = session.step("read", box, Ref.class, () -> next.getRef(box, 0));
            if (found.id() != id) throw new WrongValueException("box " + box + " arrived with " + found);
            return found;
        }
    }

    private void migrateMember(Ref pea) {
        try (Scope scope = session.heap.scope()) {
            session.migrate(scope, RecordingSession.random().nextBoolean() ? pea : Rings.visit(session, scope, pea));
        }
    }

    /** A drawer holds a ticket as plain bytes, after the pea's id and a time before it was issued. */
    private Optional<Ref> exchangeTicket(Ref pea, Scope last, Scope next) {
        long id = pea.id();
        long issuedUs = session.recorder().clock().nowUs();
        byte[] ticket = session.step("issue", pea, byte[].class, () -> next.issueTicket(pea, TICKET_LIFE));
        last.close();
        ByteBuffer slip = ByteBuffer.allocate(2 * Long.BYTES + ticket.length);
        slip.putLong(id).putLong(issuedUs).put(ticket);
        return swapTicket(next, RecordingSession.any(fixtures.drawers()), drawerField(), slip.array());
    }

    private Optional<Ref> swapTicket(Scope hand, Ref drawer, int field, byte[] slip) {
        byte[] found = session.step("swap", drawer, byte[].class, () -> hand.swapBytes(drawer, field, slip));
        if (found.length == 0) return Optional.empty();
        ByteBuffer head = ByteBuffer.wrap(found);
        long id = head.getLong();
        long lapsesUs = head.getLong() + TICKET_LIFE.toNanos() / 1000;
        byte[] ticket = Arrays.copyOfRange(found, head.position(), found.length);
        owed.incrementAndGet();
        Optional<Ref> pea = redeem(hand, ticket, id, lapsesUs);
        if (pea.isEmpty()) return pea;
        if (pea.get().id() != id) throw new WrongValueException("a ticket gave " + pea.get() + ", another object");
        if (RecordingSession.random().nextInt(8) == 0
                && redeem(hand, ticket, id, 0).isPresent())
            throw new WrongValueException("a ticket for " + pea.get() + " was redeemed twice");
        owed.decrementAndGet();
        return pea;
    }

    private Optional<Ref> redeem(Scope hand, byte[] ticket, long id, long lapsesUs) {
        Entry entry = session.begin(LoadNames.STEP, "redeem", "").expect(id);
        try {
            return session.call(entry, Ref.class, () -> hand.redeem(ticket), Ref::id);
        } catch (RecordingSession.Failed failed) {
            if (!(failed.getCause() instanceof NoTicketException)) throw failed;
            long earlyUs = lapsesUs - session.recorder().clock().nowUs();
            if (earlyUs > 0) throw new FreedException("a ticket for " + id + " lapsed " + earlyUs / 1000 + " ms early");
            return Optional.empty();
        }
    }

    private static int cupField() {
        return RecordingSession.random().nextInt(Fixtures.FIELDS_IN_CUP);
    }

    private static int drawerField() {
        return RecordingSession.random().nextInt(Fixtures.FIELDS_IN_DRAWER);
    }
}
