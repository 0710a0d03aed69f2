package io.driftwood.bench.scenario;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.Retry;
import io.driftwood.freight.WrongAnswerException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Moves holds between shipments on different nodes. Each shipment has a stack of them, and each hold points back. A hold
 * stays on the node where it was made, so a move reads and writes mutable objects on two or three.
 */
public final class HoldMoves implements AutoCloseable {
    private static final int SHIPMENTS = 200;
    private static final int HOLDS = 8 * SHIPMENTS;

    private final Schema schema;
    private final TypedScope kept;
    private final List<Handle<OpenShipment>> shipments = new ArrayList<>();

    record OpenShipment(@Nullable Handle<MovableHold> top) {
        static final Field<OpenShipment, Handle<MovableHold>> TOP = Field.of(OpenShipment::top);
        static final Fetch<OpenShipment> WITH_TOP = Fetch.of(TOP);
        static final Fetch<OpenShipment> WHOLE = Fetch.of(TOP, Fetch.chain(MovableHold.BELOW, HOLDS, Fetch.alone()));
    }

    record MovableHold(
            Handle<OpenShipment> shipment, @Nullable Handle<MovableHold> below, int number) {
        static final Field<MovableHold, Handle<OpenShipment>> SHIPMENT = Field.of(MovableHold::shipment);
        static final Field<MovableHold, Handle<MovableHold>> BELOW = Field.of(MovableHold::below);
    }

    /** Opens the shipments that were {@link #create created} under this root. */
    public HoldMoves(Driftwood heap, String root) {
        schema = Schema.declare(heap, OpenShipment.class);
        kept = schema.scope();
        View all = kept.raw().read(Objects.requireNonNull(kept.raw().getRoot(root), root));
        for (int i = 0; i < SHIPMENTS; i++)
            shipments.add(Handle.of(OpenShipment.class, Objects.requireNonNull(all.getRef(i))));
    }

    public static HoldMoves create(Driftwood heap, String root) {
        List<Integer> shards =
                heap.nodes().stream().flatMap(node -> node.shards().stream()).toList();
        try (TypedScope scope = Schema.declare(heap, OpenShipment.class).scope()) {
            scope.update(tx -> {
                Ref[] all = new Ref[SHIPMENTS];
                for (int i = 0; i < SHIPMENTS; i++) {
                    Place place = Place.onShard(shards.get(i % shards.size()));
                    Handle<OpenShipment> shipment = tx.declare(OpenShipment.class, place);
                    Handle<MovableHold> top = null;
                    for (int number = i; number < HOLDS; number += SHIPMENTS)
                        top = tx.create(new MovableHold(shipment, top, number), place);
                    tx.define(shipment, new OpenShipment(top));
                    all[i] = shipment.ref();
                }
                tx.raw().replaceRoot(root, tx.raw().create(Draft.of().refs(all)));
            });
        }
        return new HoldMoves(heap, root);
    }

    public void moveOne(RandomGenerator random) {
        for (boolean moved = false; !moved; ) {
            Handle<OpenShipment> from = shipments.get(random.nextInt(SHIPMENTS));
            Handle<OpenShipment> to = shipments.get(random.nextInt(SHIPMENTS));
            if (nodeOf(from) == nodeOf(to)) continue;
            try (TypedScope scope = schema.scope()) {
                moved = scope.transact(tx -> move(tx, from, to));
            }
        }
    }

    private int nodeOf(Handle<?> object) {
        return schema.heap().nodeOf(object.ref().homeShard());
    }

    /** False if there is none to move. */
    private static boolean move(TypedTransaction tx, Handle<OpenShipment> from, Handle<OpenShipment> to) {
        var target = tx.readAsync(to, Fetch.alone());
        Snapshot<MovableHold> hold = tx.read(from, OpenShipment.WITH_TOP).follow(OpenShipment.TOP);
        Handle<MovableHold> covered = tx.raw().await(target).value().top();
        if (hold == null) return false;
        checkOwner(hold.value(), from);
        tx.set(from, OpenShipment.TOP, hold.value().below());
        tx.set(hold.handle(), MovableHold.SHIPMENT, to);
        tx.set(hold.handle(), MovableHold.BELOW, covered);
        tx.set(to, OpenShipment.TOP, hold.handle());
        return true;
    }

    private static void checkOwner(MovableHold hold, Handle<OpenShipment> shipment) {
        if (!hold.shipment().equals(shipment))
            throw new WrongAnswerException("hold " + hold.number() + " does not point back to its shipment");
    }

    /** Throws unless each hold is in exactly one shipment, and points back to it. Nobody may be moving any. */
    public void audit() {
        BitSet found = new BitSet();
        for (Handle<OpenShipment> shipment : shipments) {
            try (TypedScope scope = schema.scope()) {
                Snapshot<MovableHold> top = Retry.get(() -> scope.read(shipment, OpenShipment.WHOLE))
                        .follow(OpenShipment.TOP);
                if (top == null) continue;
                List<Snapshot<MovableHold>> stack = new ArrayList<>(top.followChain(MovableHold.BELOW));
                stack.add(top);
                for (Snapshot<MovableHold> hold : stack) {
                    checkOwner(hold.value(), shipment);
                    if (found.get(hold.value().number()))
                        throw new WrongAnswerException("hold " + hold.value().number() + " is in two places");
                    found.set(hold.value().number());
                }
            }
        }
        if (found.cardinality() < HOLDS) throw new WrongAnswerException("hold " + found.nextClearBit(0) + " is lost");
    }

    @Override
    public void close() {
        kept.close();
    }
}
