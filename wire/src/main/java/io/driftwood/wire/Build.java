package io.driftwood.wire;

import java.util.Objects;

/**
 * What a node runs.
 *
 * @param version as {@code driftwood --version} prints it, or empty if the node has not been heard from
 * @param protocols those that it offers, of which the oldest is the one that it knows to be in force
 */
public record Build(String version, VersionRange protocols) {
    /** That of this build. The launcher puts it in each jar's manifest, so classes that are in no jar have none. */
    public static final String VERSION =
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");

    public static final Build UNKNOWN = new Build("", new VersionRange(0, 0));

    public void write(Writer out) {
        protocols.write(out.string(version));
    }

    public static Build read(Reader in) {
        return new Build(in.string(), VersionRange.read(in));
    }
}
