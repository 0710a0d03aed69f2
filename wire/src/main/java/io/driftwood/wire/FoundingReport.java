package io.driftwood.wire;

/**
 * The answer to {@link AdminCommand#FOUNDING}. Once the founding has ended it stays the same for the cluster's life.
 *
 * @param waitingFor the shards that have not finished the current step, in order
 */
public record FoundingReport(Ancestry ancestry, FoundingProgress progress, int[] waitingFor) {
    public void write(Writer out) {
        ancestry.write(out);
        progress.write(out);
        out.ints(waitingFor);
    }

    public static FoundingReport read(Reader in) {
        return new FoundingReport(Ancestry.read(in), FoundingProgress.read(in), in.ints());
    }
}
