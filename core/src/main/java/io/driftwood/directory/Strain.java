package io.driftwood.directory;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * How short of a processor a node is, and whether programs suffer by that.
 *
 * @param starvedPercent the part of the last half second or so in which a loop had work to do, and was not run
 * @param isFallingBehind whether programs queue for a shard that it leads, though they ask no more than it used to do
 */
public record Strain(int starvedPercent, boolean isFallingBehind) {
    public static final int SINCE_PROTOCOL = 12;
    public static final Strain NONE = new Strain(0, false);

    /** Of a node, from two of its loops. Every frame passes the main one, so that can hold up another's shards. */
    public Strain and(Strain other) {
        return new Strain(Math.max(starvedPercent, other.starvedPercent), isFallingBehind || other.isFallingBehind);
    }

    public void write(Writer out) {
        out.u8(starvedPercent).bool(isFallingBehind);
    }

    public static Strain read(Reader in) {
        return new Strain(in.u8(), in.bool());
    }
}
