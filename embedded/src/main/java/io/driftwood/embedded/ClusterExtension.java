package io.driftwood.embedded;

import io.driftwood.client.Driftwood;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** What {@link WithDriftwood} does. It uses only what JUnit 5 and 6 have in common. */
final class ClusterExtension implements ParameterResolver, AfterEachCallback, AfterAllCallback {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        Class<?> type = parameter.getParameter().getType();
        return type == EmbeddedCluster.class || type == Driftwood.class;
    }

    @Override
    public synchronized Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        EmbeddedCluster cluster = clusterOf(context);
        if (parameter.getParameter().getType() == EmbeddedCluster.class) return cluster;
        Programs programs = own(context).get(Programs.class, Programs.class);
        if (programs == null) programs = new Programs(new ArrayList<>());
        own(context).put(Programs.class, programs);
        programs.open.add(cluster.connect());
        return programs.open.getLast();
    }

    private record Programs(List<Driftwood> open) {}

    private static synchronized EmbeddedCluster clusterOf(ExtensionContext context) {
        ExtensionContext owner = context;
        while (owner.getTestMethod().isPresent() || wantedBy(owner).isEmpty())
            owner = owner.getParent().orElseThrow();
        EmbeddedCluster cluster = own(owner).get(EmbeddedCluster.class, EmbeddedCluster.class);
        if (cluster != null) return cluster;
        WithDriftwood wanted = wantedBy(owner).orElseThrow();
        cluster = EmbeddedCluster.start(wanted.nodes(), wanted.megabytes());
        own(owner).put(EmbeddedCluster.class, cluster);
        return cluster;
    }

    private static Optional<WithDriftwood> wantedBy(ExtensionContext context) {
        return AnnotationSupport.findAnnotation(context.getTestClass(), WithDriftwood.class);
    }

    /** A store shows what its parents' have too, unless their namespaces differ. */
    private static ExtensionContext.Store own(ExtensionContext context) {
        return context.getStore(Namespace.create(ClusterExtension.class, context.getUniqueId()));
    }

    @Override
    public void afterEach(ExtensionContext context) {
        EmbeddedCluster cluster = clusterOf(context);
        cluster.nodes().forEach(EmbeddedNode::checkSound);
        if (cluster.nodes().stream().anyMatch(node -> node.isDisturbed)) cluster.awaitSettled();
        Programs programs = own(context).remove(Programs.class, Programs.class);
        if (programs != null) programs.open.forEach(Driftwood::close);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        EmbeddedCluster cluster = own(context).remove(EmbeddedCluster.class, EmbeddedCluster.class);
        if (cluster != null) cluster.close();
    }
}
