package io.driftwood.spring;

import io.driftwood.client.CallListener;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.embedded.EmbeddedCluster;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.ApplicationListener;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.event.ContextRefreshedEvent;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;

/** One {@link Driftwood} for the application. A bean of its own, of that type or of {@link Options}, takes the place of ours. */
@AutoConfiguration
@EnableConfigurationProperties(DriftwoodProperties.class)
public final class DriftwoodAutoConfiguration {
    private static final Logger LOG = LoggerFactory.getLogger(DriftwoodAutoConfiguration.class);

    /** A test that has asked for a cluster of its own must never reach the real one. This runs before any bean is made. */
    @Bean
    @Conditional(OnEmbeddedCluster.class)
    static BeanFactoryPostProcessor driftwoodEmbeddedGuard() {
        return DriftwoodAutoConfiguration::refuseOtherClusters;
    }

    /** A child context may not have this configuration, and its events are the first that a parent hears of it. */
    @Bean
    @Conditional(OnEmbeddedCluster.class)
    static ApplicationListener<ContextRefreshedEvent> driftwoodEmbeddedGuardOfChildren() {
        return event -> {
            if (event.getApplicationContext() instanceof ConfigurableApplicationContext context)
                refuseOtherClusters(context.getBeanFactory());
        };
    }

    static void refuseOtherClusters(ConfigurableListableBeanFactory beans) {
        for (Class<?> type : List.of(Options.class, Driftwood.class)) {
            for (String name : beans.getBeanNamesForType(type, true, false)) {
                if (!isOurs(beans, name))
                    throw new IllegalStateException(
                            "driftwood.embedded.enabled is set, but the bean '" + name
                                    + "' says where to connect. Leave that bean out, with a profile or a condition on that property");
            }
        }
        if (beans.getParentBeanFactory() instanceof ConfigurableListableBeanFactory parent) refuseOtherClusters(parent);
    }

    private static boolean isOurs(ConfigurableListableBeanFactory beans, String name) {
        String maker = beans.containsBeanDefinition(name)
                ? beans.getBeanDefinition(name).getFactoryBeanName()
                : null;
        Class<?> type = maker == null ? null : beans.getType(maker, false);
        // A parent context may have been started without the property, and then even our beans lead to the real
        // cluster.
        return type != null
                && type.getNestHost() == DriftwoodAutoConfiguration.class
                && beans.containsLocalBean("driftwoodEmbeddedGuard");
    }

    @Bean
    @ConditionalOnMissingBean({Options.class, Driftwood.class})
    Options driftwoodOptions(DriftwoodProperties properties, ConfigurableEnvironment environment) {
        if (properties.embedded().enabled()) throw new IllegalStateException(whyNoEmbeddedCluster());
        BareDurations.refuse(environment);
        return properties.applyTo(properties.connection(new OwnProperties(environment)), applicationName(environment));
    }

    private static String whyNoEmbeddedCluster() {
        if (!ClassUtils.isPresent("io.driftwood.embedded.EmbeddedCluster", null))
            return "driftwood.embedded.enabled needs io.driftwood:driftwood-embedded on the class path";
        return "driftwood.embedded.enabled was set too late to start a cluster, as by a DynamicPropertyRegistrar."
                + " Set it in the test's properties";
    }

    /** Spring closes it, after the web server has finished its requests. The client's own hook would not wait for that. */
    @Bean(destroyMethod = "close")
    @ConditionalOnMissingBean
    Driftwood driftwood(Options options, ObjectProvider<CallListener> provided) {
        List<CallListener> listeners = provided.orderedStream().toList();
        CallListener all = (kind, tookNs, failure) -> {
            for (CallListener listener : listeners) {
                try {
                    listener.ended(kind, tookNs, failure);
                } catch (RuntimeException | Error e) {
                    LOG.debug("a listener has failed", e);
                }
            }
        };
        return Driftwood.connect((listeners.isEmpty() ? options : options.listener(all)).stayOpenAtExit());
    }

    private static String applicationName(Environment environment) {
        return environment.getProperty("spring.application.name", "application");
    }

    /** It has to be asked for: a service that fell back on it would lose everything at its next restart. */
    @Configuration(proxyBeanMethods = false)
    @Conditional(OnEmbeddedCluster.class)
    @ConditionalOnClass(EmbeddedCluster.class)
    static final class InThisJvm {
        @Bean
        EmbeddedCluster driftwoodCluster(DriftwoodProperties properties) {
            return EmbeddedCluster.start(
                            properties.embedded().nodes(), properties.embedded().megabytes())
                    .stayOpenAtExit();
        }

        @Bean
        @ConditionalOnMissingBean
        Options driftwoodOptions(EmbeddedCluster cluster, DriftwoodProperties properties, Environment environment) {
            BareDurations.refuse(environment);
            return properties.applyTo(cluster.options(), applicationName(environment));
        }
    }
}
