package io.driftwood.embedded;

import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Retired;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The types of an older and a newer program, which differ by each change that changing-types.md lists. */
interface TwoVersions {
    /** The component that the newer program has retired, wherever the older has it. */
    String RETIRED = "berths";

    record Permit(long number) {}

    interface Old {
        @HeapName("Mode")
        enum Mode {
            SEA,
            ROAD
        }

        @HeapName("Part")
        record Part(String name, int count, float weight, Old.Mode mode, long berths, Set<String> tags) {}

        @HeapName("State")
        sealed interface State {}

        @HeapName("Booked")
        record Booked(Integer day, Old.Part part) implements Old.State {}

        @HeapName("Sailed")
        record Sailed(long day) implements Old.State {}

        @HeapName("Flat")
        record Flat(String name, int count) {}

        @HeapName("Item")
        record Item(
                String name,
                float weight,
                long berths,
                Old.Part part,
                List<Old.Part> list,
                Set<Old.Part> set,
                Map<String, Old.Part> map,
                Optional<Old.State> state) {}

        @Immutable
        @HeapName("Crate")
        record Crate(
                String name,
                int count,
                float weight,
                Old.Mode mode,
                long berths,
                Old.Part part,
                Old.Lane lane,
                Old.Gate gate) {}

        @HeapName("Gate")
        record Gate(int number) {}

        @HeapName("Lane")
        record Lane(long number) {}

        /** What the heap's objects and messages are. The other version has its own in the same order. */
        List<Class<?>> TYPES =
                List.of(Old.Item.class, Old.Flat.class, Old.Part.class, Old.State.class, Old.Crate.class);

        List<Field<?, ?>> FIELDS = List.of(
                Field.of(Old.Item::name),
                Field.of(Old.Item::weight),
                Field.of(Old.Item::berths),
                Field.of(Old.Item::part),
                Field.of(Old.Item::list),
                Field.of(Old.Item::set),
                Field.of(Old.Item::map),
                Field.of(Old.Item::state));
    }

    /** A version between the two, which only declares. It makes the heap expect one record where the newer program has several. */
    @HeapName("Part")
    record MiddlePart(
            String name,
            long count,
            double weight,
            Old.Mode mode,
            long berths,
            Set<String> tags,
            long owes,
            String note,
            Handle<Permit> permit,
            List<Long> marks,
            Old.Lane stand) {}

    interface New {
        @HeapName("Mode")
        enum Way {
            @HeapName("SEA")
            WATER,
            ROAD,
            AIR
        }

        sealed interface Load {}

        @HeapName("Part")
        @Retired(position = 5, field = "long berths")
        record Piece(
                @HeapName("name") String label,
                long count,
                double weight,
                Way mode,
                Set<String> tags,
                long owes,
                String note,
                Handle<Permit> permit,
                List<Long> marks,
                Stand stand)
                implements Load {}

        record Bulk(String name, List<Long> marks) implements Load {}

        @HeapName("State")
        sealed interface State {}

        @HeapName("Booked")
        record Booked(Long day, Load part, String note) implements New.State {}

        @HeapName("Sailed")
        record Sailed(long day) implements New.State {}

        record Seized(String name) implements New.State {}

        @HeapName("Flat")
        record Flat(String name, long count, long owes, String note, Handle<Permit> permit, List<Long> marks) {}

        @HeapName("Item")
        @Retired(position = 3, field = "long berths")
        record Item(
                String name,
                double weight,
                Load part,
                List<Load> list,
                Set<Piece> set,
                Map<String, Load> map,
                Optional<New.State> state,
                long owes,
                String note,
                Piece spare) {}

        @Immutable
        @HeapName("Crate")
        @Retired(position = 5, field = "long berths")
        record Crate(
                @HeapName("name") String owner,
                long count,
                double weight,
                Way mode,
                Load part,
                Spot lane,
                New.Gate gate,
                long owes,
                String note) {}

        /** An index's key, of which the older program lacks a part. */
        @HeapName("Gate")
        record Gate(int number, @Nullable Way way) {}

        sealed interface Spot {}

        @HeapName("Lane")
        record Lane(long number) implements Spot, Stand {}

        sealed interface Stand {}

        record Shed(long number) implements Stand {}

        record Yard(long number) implements Spot {}

        List<Class<?>> TYPES = List.of(New.Item.class, New.Flat.class, Load.class, New.State.class, New.Crate.class);

        List<Field<?, ?>> FIELDS = List.of(
                Field.of(New.Item::weight),
                Field.of(New.Item::part),
                Field.of(New.Item::list),
                Field.of(New.Item::set),
                Field.of(New.Item::map),
                Field.of(New.Item::state),
                Field.of(New.Item::owes),
                Field.of(New.Item::note),
                Field.of(New.Item::spare));

        /** What the older program cannot read. */
        Set<Object> NOVELTIES = Set.of(Way.AIR, Bulk.class, Seized.class, Yard.class, 1L << 40);
    }
}
