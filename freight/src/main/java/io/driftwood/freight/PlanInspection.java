package io.driftwood.freight;

import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.FreedException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Result;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks some orders together, for an audit. An order's shard may answer with its copies of the parts, which would hide one
 * that had been freed or had migrated. So each part is then read by its own handle, with the others of its shard in one request.
 */
public final class PlanInspection {
    /** One part that has migrated spoils its whole batch. */
    private static final int LARGEST_BATCH = 64;

    /** A batch's answer is confirmed by a follower, and that of one immutable object is not. */
    private static final int SMALLEST_BATCH = 8;

    private final OrderBook book;
    private final Consumer<FreightPlan> sound;
    private final Consumer<String> wrong;
    private List<Long> unread;
    private @Nullable RefusedException refusal;
    private @Nullable FreedException freedInBatch;
    private boolean foundWrong;

    private PlanInspection(OrderBook book, List<Long> orders, Consumer<FreightPlan> sound, Consumer<String> wrong) {
        this.book = book;
        this.unread = orders;
        this.sound = sound;
        this.wrong = wrong;
    }

    /**
     * Tells of each order once, on the caller's thread, whatever reads have to be repeated.
     *
     * @param sound is given a plan of originals, whose snapshots lead nowhere
     */
    public static void run(OrderBook book, long from, long to, Consumer<FreightPlan> sound, Consumer<String> wrong) {
        var inspection =
                new PlanInspection(book, LongStream.range(from, to).boxed().toList(), sound, wrong);
        Retry.run(inspection::attempt);
        if (inspection.freedInBatch != null && !inspection.foundWrong)
            wrong.accept("a part of the orders from %d was said to be gone, and then was there: %s"
                    .formatted(from, inspection.freedInBatch));
    }

    private void attempt() {
        List<Long> orders = unread;
        unread = new ArrayList<>();
        refusal = null;
        try (TypedScope scope = book.scope()) {
            List<CompletableFuture<FreightPlan>> reads =
                    orders.stream().map(order -> book.readAsync(scope, order)).toList();
            List<Plan> plans = new ArrayList<>();
            Map<Integer, List<Part<?>>> byShard = new HashMap<>();
            for (int i = 0; i < orders.size(); i++) {
                CompletableFuture<FreightPlan> read = reads.get(i);
                judge(orders.get(i), () -> plans.add(new Plan(book.heap().await(read), byShard)));
            }
            readOriginals(scope, byShard);
            for (Plan plan : plans) judge(plan.number, () -> sound.accept(plan.originals()));
        }
        if (refusal != null) throw refusal;
    }

    /** Whatever an order leads to is alive, and of its field's type. */
    private void judge(long order, Runnable check) {
        try {
            check.run();
        } catch (RefusedException e) {
            refusal = e;
            unread.add(order);
        } catch (WrongAnswerException e) {
            found(e);
        } catch (FreedException | WrongTypeException e) {
            found(new WrongAnswerException(order, e.toString()));
        }
    }

    private void found(WrongAnswerException e) {
        foundWrong = true;
        wrong.accept(String.valueOf(e.getMessage()));
    }

    private void readOriginals(TypedScope scope, Map<Integer, List<Part<?>>> byShard) {
        record Sent(List<Part<?>> parts, List<Result<View>> views, CompletableFuture<Void> done) {}
        List<Sent> batches = new ArrayList<>();
        for (List<Part<?>> all : byShard.values()) {
            for (int from = 0; from < all.size(); from += LARGEST_BATCH) {
                List<Part<?>> parts = all.subList(from, Math.min(all.size(), from + LARGEST_BATCH));
                if (parts.size() < SMALLEST_BATCH) {
                    parts.forEach(part -> part.readAlone(scope));
                    continue;
                }
                Batch batch = scope.raw().batch();
                List<Result<View>> views = parts.stream()
                        .map(part -> batch.read(part.shown.handle().ref()))
                        .toList();
                batches.add(new Sent(parts, views, batch.commitAsync()));
            }
        }
        for (Sent sent : batches) {
            try {
                book.heap().await(sent.done);
            } catch (ConflictException | FreedException | RefusedException e) {
                // Some part has migrated or is gone, and only a read of each says which.
                if (e instanceof FreedException freed) freedInBatch = freed;
                sent.parts.forEach(part -> part.readAlone(scope));
                continue;
            }
            for (int i = 0; i < sent.parts.size(); i++)
                sent.parts.get(i).take(scope, sent.views.get(i).get());
        }
    }

    private final class Plan {
        final long number;
        private final Snapshot<Order> order;
        private final Part<Shipment> shipment;
        private final Part<Route> route;
        private final List<Part<Leg>> legs;
        private final Part<Hold> hold;

        Plan(FreightPlan shown, Map<Integer, List<Part<?>>> byShard) {
            order = shown.order();
            number = order.value().number();
            shipment = new Part<>(shown.shipment(), byShard);
            route = new Part<>(shown.route(), byShard);
            legs = shown.legs().stream().map(leg -> new Part<>(leg, byShard)).toList();
            hold = new Part<>(shown.hold(), byShard);
        }

        FreightPlan originals() {
            return new FreightPlan(
                    order,
                    shipment.original(number),
                    route.original(number),
                    legs.stream().map(leg -> leg.original(number)).toList(),
                    hold.original(number));
        }
    }

    private final class Part<T> {
        final Snapshot<T> shown;
        private @Nullable CompletableFuture<Snapshot<T>> read;

        Part(Snapshot<T> shown, Map<Integer, List<Part<?>>> byShard) {
            this.shown = shown;
            byShard.computeIfAbsent(shown.handle().ref().homeShard(), _ -> new ArrayList<>())
                    .add(this);
        }

        void readAlone(TypedScope scope) {
            read = scope.readAsync(shown.handle(), Fetch.alone());
        }

        void take(TypedScope scope, View view) {
            read = scope.snapshotAsync(view, shown.handle().type());
        }

        Snapshot<T> original(long order) {
            Snapshot<T> original = book.heap().await(Objects.requireNonNull(read));
            if (shown.value().equals(original.value())) return original;
            throw new WrongAnswerException(order, "its shard showed " + shown + " in place of " + original);
        }
    }
}
