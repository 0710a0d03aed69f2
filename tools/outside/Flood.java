import io.driftwood.client.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/** Adds to a counter of its own far faster than they can be done. There are too many to record, so it counts their outcomes, and records the sum. */
final class Flood {
    private final AtomicLong done = new AtomicLong(), overloaded = new AtomicLong(), refused = new AtomicLong(), doubted = new AtomicLong();

    static void offer(World world, Scope scope) {
        Flood flood = new Flood();
        Ref counter = new Call("flood", "allocate").writing().run(() -> scope.allocate(world.somewhere(), Draft.of().longs(0).bytes(new byte[2000])));
        byte[] ballast = new byte[2000];
        long made = 0;
        for (long start = Call.now(); !Program.stopping; Program.sleep(1))
            for (long due = (Call.now() - start) / 20; made < due; made++) {
                Batch batch = scope.batch().setBytes(counter, 0, ballast);
                batch.getAndAdd(counter, 0, 1);
                flood.count(batch.commitAsync());
            }
        for (int i = 0; i < 300 && flood.ended() < made; i++) Program.sleep(100);
        long open = made - flood.ended(), least = flood.done.get(), most = least + flood.doubted.get();
        Call c = new Call("flood", "sum").with("offered", made).with("confirmed", least).with("overloaded", flood.overloaded).with("refused", flood.refused);
        long sum = Program.insist("flood", "read", () -> scope.getLong(counter, 0));
        c.run(() -> sum, _ -> {
            Call.require(open == 0, "G6 G20", open + " calls never ended");
            Call.require(least <= sum && sum <= most, "G9 G20 D36", "the sum is " + sum + ", and must be from " + least + " to " + most);
        });
    }

    private void count(CompletableFuture<?> call) {
        call.whenComplete((_, thrown) -> {
            switch (thrown instanceof CompletionException ? thrown.getCause() : thrown) {
                case null -> done.incrementAndGet();
                case OutcomeUnknownException late -> count(late.outcome());
                case OverloadedException _ -> overloaded.incrementAndGet();
                case DriftwoodException e when e.mayHaveTakenEffect() -> doubted.incrementAndGet();
                default -> refused.incrementAndGet();
            }
        });
    }

    private long ended() {
        return done.get() + overloaded.get() + refused.get() + doubted.get();
    }
}
