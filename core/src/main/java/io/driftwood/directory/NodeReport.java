package io.driftwood.directory;

import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.routing.Detour;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.Reader;
import io.driftwood.wire.ShardStats;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * All that a node says of itself in a heartbeat. None of it goes into the directory's log.
 *
 * @param node as it would like to be listed; the id is 0 until it has one
 * @param uptimeNs orders the reports of one incarnation
 * @param diskProblem why it can't write or read, as the rest of a sentence that begins with its name; or empty
 * @param detours who reaches it only through another node
 * @param loopsForShards how many shards it could lead side by side
 */
public record NodeReport(
        NodeEntry node,
        long incarnation,
        long uptimeNs,
        long mapVersion,
        ProcessStats process,
        DiskStats disk,
        String diskProblem,
        List<MemberReport> members,
        List<Detour> detours,
        Delays delays,
        int loopsForShards,
        Build build) {

    /**
     * How long things have taken since its last heartbeat, for comparing it with its peers.
     *
     * @param timerNs how late its timers have fired, on average
     * @param roundTripNs how long the coordinator took to answer, or its neighbours if they were quicker
     */
    public record Delays(long timerNs, long roundTripNs) {
        public static final Delays NONE = new Delays(0, 0);
    }

    /**
     * @param limitBytes the limit that a shard's leader is working to, which lags behind the map's; otherwise 0
     * @param protocol the version to which a shard has wholly switched, in as much of its log as it has applied; otherwise 0
     */
    public record MemberReport(int node, MemberStatus status, ShardStats stats, long limitBytes, int protocol) {
        void write(Writer out) {
            out.i32(node)
                    .u16(status.group())
                    .code(status.role())
                    .i64(status.incarnation())
                    .i64(status.term());
            out.i32(status.epoch()).i32(status.leader());
            writeNodes(status.members(), out);
            writeNodes(status.voters(), out);
            out.i64(status.lastIndex()).i64(status.appliedIndex());
            out.bool(status.whole()).bool(status.endInDoubt());
            out.bool(status.caughtUp()).bool(status.settled());
            writeNodes(status.waitingFor(), out);
            status.outlook().write(out);
            out.string(status.problem());
            stats.write(out);
            out.i64(limitBytes).u16(protocol);
        }

        private static void writeNodes(List<Integer> nodes, Writer out) {
            out.list(nodes, (node, to) -> to.i32(node));
        }

        static MemberReport read(Reader in) {
            int node = in.i32();
            MemberStatus status = new MemberStatus(
                    in.u16(),
                    MemberStatus.Role.read(in),
                    in.i64(),
                    in.i64(),
                    in.i32(),
                    in.i32(),
                    in.list(Reader::i32),
                    in.list(Reader::i32),
                    in.i64(),
                    in.i64(),
                    in.bool(),
                    in.bool(),
                    in.bool(),
                    in.bool(),
                    in.list(Reader::i32),
                    Outlook.read(in),
                    in.string());
            return new MemberReport(node, status, ShardStats.read(in), in.i64(), in.u16());
        }
    }

    public void write(Writer out) {
        node.write(out);
        out.i64(incarnation).i64(uptimeNs).i64(mapVersion);
        process.write(out);
        disk.write(out);
        out.string(diskProblem).list(members, MemberReport::write).list(detours, Detour::write);
        out.i64(delays.timerNs).i64(delays.roundTripNs).u8(loopsForShards);
        build.write(out);
    }

    public static NodeReport read(Reader in) {
        return new NodeReport(
                NodeEntry.read(in),
                in.i64(),
                in.i64(),
                in.i64(),
                ProcessStats.read(in),
                DiskStats.read(in),
                in.string(),
                in.list(MemberReport::read),
                in.list(Detour::read),
                new Delays(in.i64(), in.i64()),
                in.u8(),
                Build.read(in));
    }
}
