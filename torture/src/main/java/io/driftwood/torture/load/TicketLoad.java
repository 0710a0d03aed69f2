package io.driftwood.torture.load;

import io.driftwood.client.NoTicketException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.check.TicketCheck;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.torture.record.Recorder.Entry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One program issues tickets, each the only reference to a ring. Another redeems them just before their lives end, just
 * after, or at the very last, when the first has long gone.
 */
public final class TicketLoad implements AutoCloseable {
    public static final int LONGEST_LIFE_MS = 8_000;

    private static final int PER_SECOND = 40;

    private final RecordingSession issuer;
    private final RecordingSession redeemer;
    private final CompletableFuture<Boolean> lastCall = new CompletableFuture<>();

    public TicketLoad(ClusterAccess access, Recorder recorder) {
        issuer = FixtureManager.connect(access, recorder);
        redeemer = FixtureManager.connect(access, recorder);
        issuer.atRate(PER_SECOND, this::issue);
    }

    /** The issuer leaves the cluster. */
    public void stopIssuing() {
        issuer.close();
    }

    private void issue(Scope scope) {
        Ref ring = Rings.make(issuer, scope, 3).getFirst();
        long id = ring.id();
        int lifeMs = RecordingSession.random().nextInt(200, LONGEST_LIFE_MS);
        Entry entry = issuer.begin(LoadNames.TICKET, "issue", Long.toString(id)).value(lifeMs);
        long askedMs = nowMs();
        byte[] ticket = issuer.call(
                        entry, byte[].class, () -> scope.issueTicket(ring, Duration.ofMillis(lifeMs)), _ -> 0)
                .orElseThrow();
        long issuedMs = nowMs();
        redeemer.start(() -> {
            switch (RecordingSession.random().nextInt(4)) {
                case 0 -> lastCall.join();
                case 1 -> Clock.sleepMs(issuedMs + lifeMs + TicketCheck.SLACK_MS + 5 - nowMs());
                default ->
                    Clock.sleepMs(askedMs + lifeMs - RecordingSession.random().nextInt(100) - nowMs());
            }
            redeemer.inScope(hand ->
                    redeemer.insist(() -> redeem(hand, ticket, id)).ifPresent(got -> Rings.inspect(redeemer, got)));
        });
    }

    /** Nothing, if it has lapsed. */
    private Optional<Ref> redeem(Scope hand, byte[] ticket, long id) {
        Entry entry = redeemer.begin(LoadNames.TICKET, "redeem", Long.toString(id));
        try {
            return redeemer.call(entry, Ref.class, () -> hand.redeem(ticket), got -> {
                if (got.id() != id) throw new WrongValueException("a ticket gave " + got + ", another object");
                return id;
            });
        } catch (RecordingSession.Failed failed) {
            if (!(failed.getCause() instanceof NoTicketException)) throw failed;
            return Optional.empty();
        }
    }

    private long nowMs() {
        return issuer.recorder().clock().nowUs() / 1000;
    }

    @Override
    public void close() {
        if (issuer.isRunning()) stopIssuing();
        lastCall.complete(true);
        redeemer.close();
    }
}
