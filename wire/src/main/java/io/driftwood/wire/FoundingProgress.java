package io.driftwood.wire;

/**
 * How far a founding has come, as the directory has logged it.
 *
 * @param step counts the phases that have begun, from 1. A phase that is repeated takes a step each time
 * @param findings those of all the earlier steps
 */
public record FoundingProgress(int step, FoundingPhase phase, Findings findings) {
    public static final FoundingProgress START = new FoundingProgress(1, FoundingPhase.DROP, Findings.NONE);

    public void write(Writer out) {
        findings.write(out.i32(step).code(phase));
    }

    public static FoundingProgress read(Reader in) {
        return new FoundingProgress(in.i32(), FoundingPhase.read(in), Findings.read(in));
    }
}
