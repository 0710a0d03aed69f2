package io.driftwood.spring;

import io.driftwood.transport.SeedList;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.context.properties.bind.PropertySourcesPlaceholdersResolver;
import org.springframework.boot.context.properties.source.ConfigurationPropertySources;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.PropertySource;
import org.springframework.core.env.SystemEnvironmentPropertySource;

/**
 * What the application's properties would be without the environment's variables. An operator exports {@code
 * DRIFTWOOD_CLUSTER}, {@code DRIFTWOOD_SEEDS} and {@code DRIFTWOOD_CREDENTIALS} for the command, and Spring would let them override the file of any
 * application that is started in that shell. So they may supply what the application leaves open, but not contradict it.
 */
final class OwnProperties {
    private final Binder binder;

    OwnProperties(ConfigurableEnvironment environment) {
        List<PropertySource<?>> sources = environment.getPropertySources().stream()
                .filter(source -> !(source instanceof SystemEnvironmentPropertySource))
                .filter(source -> !ConfigurationPropertySources.isAttachedConfigurationPropertySource(source))
                .toList();
        // Placeholders still see the variables: to write ${DRIFTWOOD_SEEDS} is to ask for it.
        binder = new Binder(
                ConfigurationPropertySources.from(sources), new PropertySourcesPlaceholdersResolver(environment));
    }

    /** The arguments are as Spring has them, from all its sources. A blank variable overrides nothing. */
    SeedList seeds(@Nullable String boundCluster, List<String> boundSeeds) {
        SeedList bound = parse("", boundSeeds);
        SeedList own = parse(
                binder.bind("driftwood.cluster", String.class).orElse(""),
                binder.bind("driftwood.seeds", Bindable.listOf(String.class)).orElse(List.of()));
        if (differ(own.cluster(), bound.cluster())
                || (!own.addresses().isEmpty() && !own.addresses().containsAll(bound.addresses())))
            throw disagreement("DRIFTWOOD_SEEDS", String.join(",", boundSeeds), "driftwood.seeds", own.toString());
        String named = parse(boundCluster, List.of()).cluster();
        if (differ(own.cluster(), named))
            throw disagreement(SeedList.CLUSTER_VARIABLE, named, "driftwood.cluster", own.cluster());
        return new SeedList(
                SeedList.agreed(SeedList.agreed(own.cluster(), named), bound.cluster()),
                (bound.addresses().isEmpty() ? own : bound).addresses());
    }

    private static boolean differ(String name, String other) {
        return !name.isEmpty() && !other.isEmpty() && !name.equals(other);
    }

    /** Spring has split the list at its commas, even between brackets or quotes. */
    private static SeedList parse(@Nullable String cluster, List<String> seeds) {
        SeedList list = SeedList.parse(String.join(",", seeds));
        if (cluster == null || cluster.isBlank()) return list;
        return new SeedList(SeedList.agreed(list.cluster(), SeedList.clusterIn(cluster)), list.addresses());
    }

    @Nullable
    File credentials(@Nullable File bound) {
        if (binder.bind("driftwood.credentials", String.class).orElse("").isBlank()) return bound;
        File own = binder.bind("driftwood.credentials", File.class).get();
        if (bound != null && !location(bound).equals(location(own)))
            throw disagreement("DRIFTWOOD_CREDENTIALS", bound.getPath(), "driftwood.credentials", own.getPath());
        return own;
    }

    private static Path location(File file) {
        return file.toPath().toAbsolutePath().normalize();
    }

    private static IllegalStateException disagreement(String variable, String its, String property, String own) {
        return new IllegalStateException("the environment has " + variable + "=" + its + ", but the application has "
                + property + "=" + own + ", and they may be for different clusters. Unset the variable; or, if it is"
                + " meant for this application, write " + property + "=${" + variable + ":" + own + "}");
    }
}
