package io.driftwood.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.driftwood.client.CallListener;
import io.driftwood.client.Driftwood;
import io.driftwood.embedded.EmbeddedCluster;
import io.driftwood.embedded.WithDriftwood;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.context.properties.source.ConfigurationPropertySources;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.core.env.MapPropertySource;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.core.env.SystemEnvironmentPropertySource;

/** Properties as people and their shells really set them. */
@WithDriftwood
@Timeout(120)
class PropertiesTest {
    private static final String ELSEWHERE = "127.0.0.1:1";

    private final List<String> each;
    private final String seeds;
    private final String id;

    PropertiesTest(EmbeddedCluster cluster) {
        each = cluster.seeds();
        id = Long.toString(cluster.status().cluster());
        seeds = String.join(",", each);
    }

    /** With the sources in Spring's own order, in which the environment overrides the file. */
    private static ApplicationContextRunner application(Map<String, Object> file, Map<String, Object> variables) {
        return new ApplicationContextRunner()
                .withConfiguration(AutoConfigurations.of(DriftwoodAutoConfiguration.class))
                .withInitializer(context -> {
                    var sources = context.getEnvironment().getPropertySources();
                    String name = StandardEnvironment.SYSTEM_ENVIRONMENT_PROPERTY_SOURCE_NAME;
                    sources.replace(name, new SystemEnvironmentPropertySource(name, variables));
                    sources.addLast(new MapPropertySource("application.properties", file));
                    ConfigurationPropertySources.attach(context.getEnvironment());
                });
    }

    private static void connects(ApplicationContextRunner application) {
        application.run(context -> assertThat(context).hasNotFailed().hasSingleBean(Driftwood.class));
    }

    private static void refuses(ApplicationContextRunner application, String... words) {
        application.run(context -> assertThat(context).getFailure().hasMessageContainingAll(words));
    }

    @Test
    void anOperatorsSeedsNeverOverrideTheApplicationsOwn() {
        for (String property : List.of("driftwood.seeds", "driftwood.seeds[0]")) {
            for (String variable : List.of("DRIFTWOOD_SEEDS", "DRIFTWOOD_SEEDS_0"))
                refuses(
                        application(Map.of(property, ELSEWHERE), Map.of(variable, each.get(0))),
                        "DRIFTWOOD_SEEDS=" + each.get(0),
                        "driftwood.seeds=" + ELSEWHERE);
        }
        refuses(
                application(Map.of("driftwood.seeds", seeds), Map.of("DRIFTWOOD_SEEDS", ELSEWHERE + "," + seeds)),
                "Unset the variable");
    }

    @Test
    void norDoesTheirClustersName() {
        Map<String, Object> shell = Map.of("DRIFTWOOD_CLUSTER", "theirs");
        for (Map<String, Object> file : List.<Map<String, Object>>of(
                Map.of("driftwood.seeds", seeds, "driftwood.cluster", "ours"),
                Map.of("driftwood.seeds", "ours@" + seeds)))
            refuses(application(file, shell), "DRIFTWOOD_CLUSTER=theirs", "driftwood.cluster=ours");
    }

    @Test
    void theClusterIsNamedByAPropertyOrBeforeTheSeedsOrByTheVariable() {
        String listed = "[\"" + ELSEWHERE + "\", \"" + each.get(0) + "\"]";
        connects(application(Map.of("driftwood.seeds", listed, "driftwood.cluster", id), Map.of()));
        connects(application(Map.of("driftwood.seeds", id + "@" + listed), Map.of("DRIFTWOOD_CLUSTER", "")));
        connects(application(Map.of("driftwood.seeds", listed), Map.of("DRIFTWOOD_CLUSTER", id)));
        refuses(application(Map.of("driftwood.seeds", listed), Map.of()), "the cluster must be named");
        refuses(application(Map.of("driftwood.seeds", seeds, "driftwood.cluster", "other"), Map.of()), "not 'other'");
    }

    @Test
    void anOperatorsCredentialsNeverOverrideTheApplicationsOwn() {
        refuses(
                application(
                        Map.of("driftwood.seeds", seeds, "driftwood.credentials", "/etc/program"),
                        Map.of("DRIFTWOOD_CREDENTIALS", "/etc/operator")),
                "DRIFTWOOD_CREDENTIALS=/etc/operator",
                "driftwood.credentials=/etc/program");
    }

    @Test
    void aVariableIsUsedIfTheApplicationAsksForItOrSaysNothingOrAgrees() {
        Map<String, Object> shell = Map.of("DRIFTWOOD_SEEDS", each.get(1) + ", " + each.get(0));
        connects(application(Map.of(), shell));
        connects(application(Map.of("driftwood.seeds", ""), shell));
        connects(application(Map.of("driftwood.seeds", seeds), shell));
        connects(application(Map.of("driftwood.seeds", "${DRIFTWOOD_SEEDS:" + ELSEWHERE + "}"), shell));
    }

    @Test
    void aVariableThatIsOverriddenOrBlankDoesNoHarm() {
        connects(application(Map.of("driftwood.seeds", "127.0.0.1:2"), Map.of("DRIFTWOOD_SEEDS", ELSEWHERE))
                .withPropertyValues("driftwood.seeds=" + seeds));
        connects(application(Map.of("driftwood.seeds", seeds), Map.of("DRIFTWOOD_SEEDS", "")));
        refuses(
                application(
                        Map.of("driftwood.seeds", seeds, "driftwood.credentials", "/etc/program"),
                        Map.of("DRIFTWOOD_CREDENTIALS", "")),
                "cannot read /etc/program");
    }

    @Test
    void aTimeNeedsItsUnit() {
        for (String name : List.of("lease", "deadline", "connect-timeout", "connectTimeout")) {
            for (Object value : List.of("30", 30))
                refuses(
                        application(Map.of("driftwood.seeds", seeds, "driftwood." + name, value), Map.of()),
                        "=30 has no unit");
        }
        refuses(application(Map.of("driftwood.seeds", seeds), Map.of("DRIFTWOOD_LEASE", "30")), "lease=30 has no unit");
        application(Map.of("driftwood.seeds", seeds, "driftwood.lease", "30s", "driftwood.linger", "1"), Map.of())
                .run(context -> assertThat(context.getBean(DriftwoodProperties.class))
                        .returns(Duration.ofSeconds(30), DriftwoodProperties::lease)
                        .returns(Duration.ofMillis(1), DriftwoodProperties::linger));
    }

    @Test
    void aBlankPropertyIsNotSet() {
        for (String blank : List.of("", " ")) {
            for (String name : List.of("credentials", "authority", "token", "name"))
                connects(application(Map.of("driftwood.seeds", seeds, "driftwood." + name, blank), Map.of()));
            connects(application(
                    Map.of("driftwood.seeds", seeds + ",", "driftwood.authority", blank, "driftwood.token", blank),
                    Map.of()));
        }
        for (String name :
                List.of("lease", "deadline", "connect-timeout", "linger", "spin", "embedded.enabled", "embedded.nodes"))
            connects(application(Map.of("driftwood.seeds", seeds, "driftwood." + name, ""), Map.of()));
    }

    @Test
    void aTimeOfOnlySpacesIsNamed() {
        for (String name : List.of("lease", "deadline", "connect-timeout", "linger"))
            application(Map.of("driftwood.seeds", seeds, "driftwood." + name, " "), Map.of())
                    .run(context -> assertThat(context)
                            .getFailure()
                            .hasStackTraceContaining("'driftwood." + name + "'")
                            .hasRootCauseMessage("' ' is not a valid duration"));
    }

    @Test
    void aListenerThatThrowsKeepsNoCallFromTheOthers() {
        var told = new CountDownLatch(1);
        application(Map.of("driftwood.seeds", seeds), Map.of())
                .withBean("first", CallListener.class, () -> (kind, tookNs, failure) -> {
                    throw new IllegalStateException("a bug of the application's");
                })
                .withBean("second", CallListener.class, () -> (kind, tookNs, failure) -> told.countDown())
                .run(context -> {
                    assertThat(context.getBean(Driftwood.class).automatic().getRoot("none"))
                            .isNull();
                    assertThat(told.await(20, TimeUnit.SECONDS)).isTrue();
                });
    }
}
