package io.driftwood.spring;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import java.util.List;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.test.context.ContextConfigurationAttributes;
import org.springframework.test.context.ContextCustomizer;
import org.springframework.test.context.ContextCustomizerFactory;
import org.springframework.test.context.MergedContextConfiguration;

/** Keeps a test from the real cluster even if it loads no auto-configuration, as a slice does not. Only Spring's test framework loads it. */
final class TestContextGuard implements ContextCustomizerFactory {
    @Override
    public ContextCustomizer createContextCustomizer(Class<?> test, List<ContextConfigurationAttributes> attributes) {
        return RefuseOtherClusters.INSTANCE;
    }

    /** There is only one, so that tests still share their contexts. */
    private enum RefuseOtherClusters implements ContextCustomizer {
        INSTANCE;

        @Override
        public void customizeContext(ConfigurableApplicationContext context, MergedContextConfiguration merged) {
            context.addBeanFactoryPostProcessor(beans -> {
                Runnable guard = () -> {
                    if (OnEmbeddedCluster.isAskedFor(context.getEnvironment()))
                        DriftwoodAutoConfiguration.refuseOtherClusters(beans);
                };
                guard.run();
                // A bean may set the property later, as a DynamicPropertyRegistrar does.
                beans.addBeanPostProcessor(new BeanPostProcessor() {
                    @Override
                    public Object postProcessAfterInitialization(Object bean, String name) {
                        if (bean instanceof Options || bean instanceof Driftwood) guard.run();
                        return bean;
                    }
                });
            });
        }
    }
}
