package io.driftwood.cli;

import io.driftwood.client.typed.Codec;
import io.driftwood.client.typed.Codecs;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Retired;
import java.nio.charset.StandardCharsets;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The types of two versions of a program, which differ by each change that changing-types.md lists. */
interface OrderVersions {
    interface First {
        @HeapName("Leg")
        record Leg(String port, int hours, long berths) {}

        @Immutable
        @HeapName("Order")
        record Order(
                String customer,
                int slots,
                float rate,
                Set<String> tags,
                First.Leg first,
                List<First.Leg> legs,
                Map<String, First.Leg> byName) {}
    }

    interface Second {
        final class Currencies implements Codec<Currency> {
            @Override
            public byte[] encode(Currency value) {
                return value.getCurrencyCode().getBytes(StandardCharsets.US_ASCII);
            }

            @Override
            public Currency decode(byte[] bytes) {
                return Currency.getInstance(new String(bytes, StandardCharsets.US_ASCII));
            }
        }

        @HeapName("Leg")
        @Codecs(Currencies.class)
        @Retired(position = 3, field = "long berths")
        record Leg(
                String port,
                long hours,
                String seal,
                @Nullable Currency paidIn) {}

        @HeapName("AnyOrder")
        sealed interface AnyOrder {}

        @Immutable
        @HeapName("Order")
        record Order(
                String customer,
                int slots,
                double rate,
                Set<String> tags,
                Second.Leg first,
                List<Second.Leg> legs,
                Map<String, Second.Leg> byName,
                String hazard)
                implements AnyOrder {}

        @Immutable
        @HeapName("Reefer")
        record Reefer(
                long degrees,
                String customer,
                int slots,
                double rate,
                Set<String> tags,
                Second.Leg first,
                List<Second.Leg> legs,
                Map<String, Second.Leg> byName,
                String hazard)
                implements AnyOrder {}
    }
}
