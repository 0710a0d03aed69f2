package io.driftwood.wire;

import io.driftwood.platform.Link;
import java.util.Arrays;

/**
 * Which of a node's loops has each group. It holds for as long as that process runs.
 *
 * @param first the first of the loops over which shards are spread by their numbers
 * @param count how many those are
 * @param exceptions the shards that are elsewhere, in order
 * @param theirLoops where each of those is
 */
public record LoopMap(int first, int count, int[] exceptions, byte[] theirLoops) {
    public static final int MAX_LOOPS = 16;
    public static final LoopMap ONE_LOOP = new LoopMap(0, 1, new int[0], new byte[0]);

    public int loopOf(int group) {
        if (group == Refs.DIRECTORY) return 0;
        int place = Arrays.binarySearch(exceptions, group);
        return place >= 0 ? theirLoops[place] : first + group % count;
    }

    /**
     * The loop that a frame may go straight to. The main loop takes any frame, and passes it on if need be. Between nodes, only
     * replication is worth packets of its own: nobody waits for the rest, which rides with the main loops' packets.
     */
    public int loopFor(Link.Role sender, byte[] frame, int offset, int length) {
        if (length < 3 || (sender == Link.Role.NODE && frame[offset] != MessageType.REPLICATION.code())) return 0;
        return loopOf(Bytes.u16(frame, offset + 1));
    }

    public void write(Writer out) {
        out.u8(first).u8(count).ints(exceptions).bytes(theirLoops);
    }

    public static LoopMap read(Reader in) {
        LoopMap map = new LoopMap(in.u8(), in.u8(), in.ints(), in.bytes());
        boolean isSound =
                map.count > 0 && map.first + map.count <= MAX_LOOPS && map.exceptions.length == map.theirLoops.length;
        for (byte loop : map.theirLoops) isSound &= loop >= 0 && loop < MAX_LOOPS;
        if (!isSound) throw new MalformedException("a node's list of its loops makes no sense");
        return map;
    }
}
