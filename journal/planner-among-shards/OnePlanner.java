package io.driftwood.bench.load;

import io.driftwood.client.*;
import io.driftwood.client.typed.*;
import io.driftwood.freight.*;
import java.util.stream.LongStream;

/** "load ORDERS" loads a book. "RATE WARM_UP_S SECONDS INDEX" runs the bench's own planner on it, which hands off to itself. */
public final class OnePlanner {
    public static void main(String[] args) throws InterruptedException {
        Driftwood heap = Driftwood.connect(Options.seeds("127.0.0.1:" + (Integer.getInteger("port", 20000) + 1))
                .loops(Integer.getInteger("leastLoops", 1), Integer.getInteger("mostLoops", 1)));
        if (args[0].equals("load")) {
            var book = OrderBook.create(heap, "book", new FreightWorkload(System.nanoTime(), Long.parseLong(args[1]), 0.5, false, false, false));
            Parallel.forEach(8, 8, part -> Loader.load(book, new Share((int) part, 8), _ -> {}));
            System.exit(0);
        }
        Ref handOffs = heap.scope().openChannel(Place.anywhere(), 1 << 16);
        var ring = new ControlMessage.JoinRing(Integer.parseInt(args[3]), 120, handOffs, true, handOffs, true);
        Tally all = new Tally();
        // A full-size book has 70,000 pages, which its planners hold. This one has 13,000, and each order that is kept adds two references.
        OrderBook book = OrderBook.open(heap, "book");
        var kept = book.scope();
        for (int first = 0; first < 28_000; first += 1000)
            LongStream.range(first, first + 1000).mapToObj(n -> book.orders().readAsync(kept, n * 7919 % book.workload().orders(), Fetch.alone()))
                    .toList().forEach(heap::await);
        var runner = new ReplanRunner(book, Schema.declare(heap, ControlMessage.class, Proposal.class), ring, report -> {
            if (report instanceof ControlMessage.Second second) all.add(Tally.fromBytes(second.measured()));
            else System.out.println(report);
        });
        runner.watch(handOffs);
        int warmUpS = Integer.parseInt(args[1]);
        double rate = Double.parseDouble(args[0]);
        var run = new OpenLoopRun(runner, new ControlMessage.StartRun(1, "REPLANS", rate, warmUpS, 0, 0, 0, false), null, null);
        Thread.sleep(1000L * (warmUpS + Integer.parseInt(args[2])));
        Effort effort = run.stop();
        double seconds = effort.get(Effort.Counter.ELAPSED_NS) / 1e9;
        System.out.printf("done %d, missed %d, p50 %.1f ms, p99 %.1f, round trip %.1f, %.0f packets a second, %.1f us each%n",
                all.acknowledged(), all.get(Tally.Count.MISSED), all.percentileMs(50), all.percentileMs(99), all.roundTripMs(),
                effort.get(Effort.Counter.PACKETS) / seconds, effort.get(Effort.Counter.CPU_NS) / 1e3 / seconds / rate);
        kept.close();
        System.exit(0);
    }
}
