package io.driftwood.spring;

import io.driftwood.client.Driftwood;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnSingleCandidate;
import org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The health indicator {@code driftwood}, if the application has Actuator. Boot 4 has moved its classes, so it is here twice. */
@AutoConfiguration(after = DriftwoodAutoConfiguration.class)
@ConditionalOnSingleCandidate(Driftwood.class)
@ConditionalOnMissingBean(name = "driftwoodHealthIndicator")
public final class DriftwoodHealthAutoConfiguration {
    @Configuration(proxyBeanMethods = false)
    @ConditionalOnClass(HealthIndicator.class)
    @ConditionalOnEnabledHealthIndicator("driftwood")
    static final class Boot4 {
        @Bean
        HealthIndicator driftwoodHealthIndicator(Driftwood heap) {
            return () -> {
                HealthProbe probe = HealthProbe.of(heap);
                return Health.status(probe.status())
                        .withDetails(probe.details())
                        .build();
            };
        }
    }

    @Configuration(proxyBeanMethods = false)
    @ConditionalOnClass(org.springframework.boot.actuate.health.HealthIndicator.class)
    @org.springframework.boot.actuate.autoconfigure.health.ConditionalOnEnabledHealthIndicator("driftwood")
    static final class Boot3 {
        @Bean
        org.springframework.boot.actuate.health.HealthIndicator driftwoodHealthIndicator(Driftwood heap) {
            return () -> {
                HealthProbe probe = HealthProbe.of(heap);
                return org.springframework.boot.actuate.health.Health.status(probe.status())
                        .withDetails(probe.details())
                        .build();
            };
        }
    }
}
