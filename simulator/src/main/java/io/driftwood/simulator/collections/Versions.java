package io.driftwood.simulator.collections;

import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The records that programs store, in two versions. Each has a stamp, which no other has. The newer add a {@link Seal}. */
final class Versions {
    /** What a newer record adds. An odd number comes with a permit of that number, to which nothing else points. */
    record Seal(long number, @Nullable Handle<Permit> permit) {}

    record Permit(long number) {}

    @HeapName("Cargo")
    record OldCargo(long stamp) {}

    @HeapName("Cargo")
    record NewCargo(long stamp, long seal, @Nullable Handle<Permit> permit) {}

    @HeapName("Call")
    record OldCall(long stamp) {}

    @HeapName("Call")
    record NewCall(long stamp, long seal, @Nullable Handle<Permit> permit) {}

    record Leg(long day) {}

    @Immutable
    @HeapName("Sailing")
    record OldSailing(OldCall call, long port, List<Leg> legs) {}

    @Immutable
    @HeapName("Sailing")
    record NewSailing(NewCall call, long port, List<Leg> legs) {}

    @HeapName("Vessel")
    record OldVessel(long booked, OldCall next, Set<OldCall> visited) {}

    @HeapName("Vessel")
    record NewVessel(long booked, NewCall next, Set<NewCall> visited) {}

    interface Maker<V> {
        V make(long stamp, Seal seal);
    }

    /**
     * How to make and read one of these records.
     *
     * @param seal null for an older version
     * @param stampField null if it cannot be set
     */
    record Form<V extends Record>(
            Class<V> type,
            Maker<V> maker,
            Function<V, Long> stamp,
            @Nullable Function<V, Seal> seal,
            @Nullable Field<V, Long> stampField) {}

    /** The same for a vessel, whose calls are nested. */
    record VesselForm<V extends Record, C extends Record>(
            Class<V> type,
            V empty,
            Form<C> calls,
            Field<V, Long> bookedField,
            Field<V, C> nextField,
            Field<V, Set<C>> visitedField,
            Function<V, Long> booked,
            Function<V, C> next,
            Function<V, Set<C>> visited) {}

    /** All that one version of the program has. */
    record Version(Form<?> cargo, Class<?> sailingType, Function<MapPlan, Form<?>> sailing, VesselForm<?, ?> vessel) {
        Class<?>[] types() {
            return new Class<?>[] {cargo.type, sailingType, vessel.type};
        }
    }

    static final Version OLDER = new Version(
            new Form<>(
                    OldCargo.class,
                    (stamp, _) -> new OldCargo(stamp),
                    OldCargo::stamp,
                    null,
                    Field.of(OldCargo::stamp)),
            OldSailing.class,
            plan -> new Form<>(
                    OldSailing.class,
                    (stamp, _) -> new OldSailing(new OldCall(stamp), plan.portOf(stamp), legsOf(plan, stamp)),
                    it -> it.call.stamp,
                    null,
                    null),
            new VesselForm<>(
                    OldVessel.class,
                    new OldVessel(0, new OldCall(0), Set.of()),
                    new Form<>(OldCall.class, (stamp, _) -> new OldCall(stamp), OldCall::stamp, null, null),
                    Field.of(OldVessel::booked),
                    Field.of(OldVessel::next),
                    Field.of(OldVessel::visited),
                    OldVessel::booked,
                    OldVessel::next,
                    OldVessel::visited));

    static final Version NEWER = new Version(
            new Form<>(
                    NewCargo.class,
                    (stamp, seal) -> new NewCargo(stamp, seal.number, seal.permit),
                    NewCargo::stamp,
                    it -> new Seal(it.seal, it.permit),
                    Field.of(NewCargo::stamp)),
            NewSailing.class,
            plan -> new Form<>(
                    NewSailing.class,
                    (stamp, seal) -> new NewSailing(newCall(stamp, seal), plan.portOf(stamp), legsOf(plan, stamp)),
                    it -> it.call.stamp,
                    it -> sealOf(it.call),
                    null),
            new VesselForm<>(
                    NewVessel.class,
                    new NewVessel(0, new NewCall(0, 0, null), Set.of()),
                    new Form<>(NewCall.class, Versions::newCall, NewCall::stamp, Versions::sealOf, null),
                    Field.of(NewVessel::booked),
                    Field.of(NewVessel::next),
                    Field.of(NewVessel::visited),
                    NewVessel::booked,
                    NewVessel::next,
                    NewVessel::visited));

    private Versions() {}

    static <V> Index<V, Long> byPort(Class<V> type) {
        Index<?, Long> index = type == OldSailing.class
                ? Index.of("port", Long.class, OldSailing::port)
                : Index.of("port", Long.class, NewSailing::port);
        return (Index<V, Long>) index;
    }

    private static List<Leg> legsOf(MapPlan plan, long stamp) {
        return plan.daysOf(stamp).stream().map(Leg::new).toList();
    }

    private static NewCall newCall(long stamp, Seal seal) {
        return new NewCall(stamp, seal.number, seal.permit);
    }

    private static Seal sealOf(NewCall call) {
        return new Seal(call.seal, call.permit);
    }
}
