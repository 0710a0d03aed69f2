package io.driftwood.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.driftwood.client.Options;
import org.junit.jupiter.api.Test;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.context.annotation.Bean;
import org.springframework.test.context.DynamicPropertyRegistrar;
import org.springframework.test.context.TestContextManager;

class TestContextGuardTest {
    static class Wiring {
        @Bean
        Options real() {
            return Options.seeds("127.0.0.1:1");
        }
    }

    @SpringBootTest(classes = Wiring.class, properties = "driftwood.embedded.enabled=true")
    static class NamesItsClasses {}

    @Test
    void aTestWithNoAutoConfigurationIsStillKeptFromTheRealCluster() {
        var context = new TestContextManager(NamesItsClasses.class).getTestContext();
        assertThatThrownBy(context::getApplicationContext).rootCause().hasMessageContaining("the bean 'real'");
    }

    static class Registrar {
        @Bean
        DynamicPropertyRegistrar late() {
            return registry -> registry.add("driftwood.embedded.enabled", () -> true);
        }
    }

    @SpringBootTest(classes = {DriftwoodAutoConfiguration.class, Registrar.class})
    static class AsksTooLate {}

    @Test
    void oneThatAsksForItsClusterTooLateIsToldSo() {
        var context = new TestContextManager(AsksTooLate.class).getTestContext();
        assertThatThrownBy(context::getApplicationContext).rootCause().hasMessageContaining("was set too late");
    }

    @SpringBootTest(classes = {Wiring.class, Registrar.class})
    static class SetsItLate {}

    @Test
    void soIsOneWhosePropertyComesFromABean() {
        var context = new TestContextManager(SetsItLate.class).getTestContext();
        assertThatThrownBy(context::getApplicationContext).rootCause().hasMessageContaining("the bean 'real'");
    }
}
