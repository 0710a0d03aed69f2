package io.driftwood.spring;

import io.driftwood.client.Options;
import io.driftwood.transport.SeedList;
import java.io.File;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.boot.context.properties.source.MutuallyExclusiveConfigurationPropertiesException;

/**
 * The client's {@link Options}, as properties.
 *
 * @param cluster The name or the id of the only cluster that may be joined. It may come before the seeds instead, as name@host:port.
 * @param seeds Nodes to ask for the cluster's map, each as host:port. Any one that is up will do.
 * @param name What the cluster's status calls this program. By default, the application's name.
 * @param deadline How long a call may take before it is refused or its outcome is unknown.
 * @param connectTimeout How long the application waits for the cluster when it starts.
 * @param lease Exactly how long the program may be silent before it expires. By default, the cluster decides.
 * @param linger How long calls may wait to share a packet while many are in flight. By default the client chooses.
 * @param spin Whether a thread that is alone in making quick calls may stay awake between them, which halves their time.
 * @param loops The most loops that the client may use when it is busy. With more than one, callbacks may run at once.
 * @param credentials The "program" directory that "driftwood certs" makes. It turns on TLS.
 * @param authority The text of the cluster's ca.pem. With a token, it stands for a directory of credentials.
 * @param token The program's token, to go with the authority.
 */
@ConfigurationProperties("driftwood")
public record DriftwoodProperties(
        @Nullable String cluster,
        @DefaultValue List<String> seeds,
        @Nullable String name,
        @DefaultValue("5s") Duration deadline,
        @DefaultValue("30s") Duration connectTimeout,
        @Nullable Duration lease,
        @Nullable Duration linger,
        @DefaultValue("true") Boolean spin,
        @DefaultValue("1") Integer loops,
        @Nullable File credentials,
        @Nullable String authority,
        @Nullable String token,
        @DefaultValue Embedded embedded) {

    /** A property that is blank, as a template or {@code ${TOKEN:}} leaves it, is not set. So none is a primitive. */
    public DriftwoodProperties {
        seeds = seeds.stream().filter(seed -> !seed.isBlank()).toList();
        cluster = unlessBlank(cluster);
        name = unlessBlank(name);
        credentials = credentials == null || credentials.getPath().isBlank() ? null : credentials;
        authority = unlessBlank(authority);
        token = unlessBlank(token);
    }

    private static @Nullable String unlessBlank(@Nullable String text) {
        return text == null || text.isBlank() ? null : text;
    }

    /**
     * @param enabled Whether to start a cluster in this JVM, and use it whatever the seeds and credentials are. Its data goes when the application stops.
     * @param nodes How many nodes the embedded cluster has.
     * @param megabytes What each embedded node's objects may take.
     */
    public record Embedded(
            // Gains: tests that need no cluster of their own; one was up in 1.8 s (journal/embedded-cluster.md). Off,
            // because an application that had merely lost its seeds would then write to a heap that vanishes
            // (journal/spring-starter.md). Turn it on in tests.
            @DefaultValue("false") Boolean enabled,
            @DefaultValue("3") Integer nodes,
            @DefaultValue("256") Integer megabytes) {}

    /** For the cluster that the properties name. */
    Options connection(OwnProperties own) {
        SeedList seeds = own.seeds(cluster, this.seeds);
        File credentials = own.credentials(this.credentials);
        if (seeds.addresses().isEmpty())
            throw new IllegalStateException("set driftwood.seeds to some nodes of the cluster, as name@host:port,"
                    + " or in a test set driftwood.embedded.enabled=true");
        MutuallyExclusiveConfigurationPropertiesException.throwIfMultipleNonNullValuesIn(given -> {
            given.put("driftwood.credentials", credentials);
            given.put("driftwood.token", token);
        });
        if ((authority == null) != (token == null))
            throw new IllegalStateException("driftwood.authority and driftwood.token must be set together");
        Options options = Options.seeds(seeds.toString());
        if (authority != null && token != null) return options.credentials(authority, token);
        return credentials == null ? options : options.credentials(credentials.toPath());
    }

    /** Adds what holds for any cluster. */
    Options applyTo(Options cluster, String applicationName) {
        Options options = cluster.name(name == null ? applicationName : name)
                .deadline(deadline)
                .connectTimeout(connectTimeout)
                .loops(loops);
        if (lease != null) options = options.lease(lease);
        if (linger != null) options = options.linger(linger);
        return spin ? options : options.neverSpin();
    }

    /** Without the token. */
    @Override
    public String toString() {
        return "DriftwoodProperties" + seeds;
    }
}
