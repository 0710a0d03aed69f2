package io.driftwood.bench.peers;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;

/**
 * What one system did under one load. Its JSON is a part of the bench's.
 *
 * @param callers 0 for Driftwood, whose load is open-loop
 */
record Throughput(
        int callers,
        double replansPerS,
        double wonPerS,
        double p50Ms,
        double p99Ms,
        double serverCoresBusy,
        double clientCoresBusy,
        boolean qualifies) {
    static final double P99_LIMIT_MS = 10;

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    static Throughput fromJson(String json) throws IOException {
        return MAPPER.readValue(json, Throughput.class);
    }

    String toJson() {
        return MAPPER.valueToTree(this).toString();
    }

    String line() {
        return "%,9.0f/s done, %,9.0f/s won, p50 %5.1f ms, p99 %5.1f ms, cores busy %.1f + %.1f%s%s"
                .formatted(
                        replansPerS,
                        wonPerS,
                        p50Ms,
                        p99Ms,
                        serverCoresBusy,
                        clientCoresBusy,
                        callers == 0 ? "" : ", " + callers + " callers",
                        qualifies ? "" : ", does not qualify");
    }
}
