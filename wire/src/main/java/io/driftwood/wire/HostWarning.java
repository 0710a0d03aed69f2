package io.driftwood.wire;

/**
 * Something about a node's machine, JVM or certificates that its operator should know.
 *
 * @param isProblem whether it should fail a check of the cluster, and not be a mere notice
 * @param text whole sentences, which are the same on every node that they are true of
 */
public record HostWarning(boolean isProblem, String text) {
    public void write(Writer out) {
        out.bool(isProblem).string(text);
    }

    public static HostWarning read(Reader in) {
        return new HostWarning(in.bool(), in.string());
    }
}
