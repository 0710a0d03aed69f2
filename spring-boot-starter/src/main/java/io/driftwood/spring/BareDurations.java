package io.driftwood.spring;

import java.util.List;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;

/**
 * Spring reads a bare number as milliseconds, but whoever writes {@code lease=30} means seconds, and whoever writes {@code
 * deadline=5000} does not. No unit is right for both, so neither is guessed. A linger, of 10 ms at most, is never in doubt.
 */
final class BareDurations {
    private BareDurations() {}

    static void refuse(Environment environment) {
        for (String name : List.of("driftwood.deadline", "driftwood.connect-timeout", "driftwood.lease")) {
            String value =
                    Binder.get(environment).bind(name, String.class).orElse("").strip();
            if (value.matches("[+-]?[\\d.]+"))
                throw new IllegalStateException(
                        name + "=" + value + " has no unit. Write " + value + "s or " + value + "ms");
        }
    }
}
