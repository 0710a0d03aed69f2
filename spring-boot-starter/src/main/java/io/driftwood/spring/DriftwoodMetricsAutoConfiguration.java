package io.driftwood.spring;

import io.driftwood.client.Driftwood;
import io.micrometer.core.instrument.binder.MeterBinder;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnSingleCandidate;
import org.springframework.context.annotation.Bean;

/** The client's metrics, if the application has Micrometer. Boot binds them to its registry. */
@AutoConfiguration(after = DriftwoodAutoConfiguration.class)
@ConditionalOnClass(MeterBinder.class)
public final class DriftwoodMetricsAutoConfiguration {
    @Bean
    @ConditionalOnMissingBean
    CallMetrics driftwoodCallMetrics() {
        return new CallMetrics();
    }

    @Bean
    @ConditionalOnMissingBean
    @ConditionalOnSingleCandidate(Driftwood.class)
    ConnectionMetrics driftwoodConnectionMetrics(Driftwood heap) {
        return new ConnectionMetrics(heap);
    }
}
