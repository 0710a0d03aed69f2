package io.driftwood.spring;

import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.core.env.Environment;
import org.springframework.core.type.AnnotatedTypeMetadata;

/** Reads the property as {@link DriftwoodProperties} does. Spring's own conditions compare its text, and take "true " or "yes" for false. */
final class OnEmbeddedCluster implements Condition {
    @Override
    public boolean matches(ConditionContext context, AnnotatedTypeMetadata metadata) {
        return isAskedFor(context.getEnvironment());
    }

    static boolean isAskedFor(Environment environment) {
        return Binder.get(environment)
                .bind("driftwood.embedded.enabled", Boolean.class)
                .orElseGet(() -> false);
    }
}
