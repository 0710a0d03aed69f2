package io.driftwood.wire;

import java.util.List;
import java.util.stream.Stream;

/**
 * The answer to {@link AdminCommand#STATUS}. It is put together from the nodes' latest heartbeats, so each figure is as old as
 * its node's {@link Node#silentMs}. No method here looks like a getter, so it prints as JSON just as it is declared.
 *
 * @param cluster 0 until the cluster has formed
 * @param protocol the version of the protocol that is in force
 * @param coordinator the node that leads the directory, or 0 if this is only what one node knows by itself
 * @param ready whether any founding has ended, the named roots have a shard, and every shard is open and has a leader
 * @param settled whether, besides, every group has just the members that it should, and is led from where it should be
 * @param problems what is wrong, in plain words; empty when all is well
 * @param notices what is worth knowing and does no harm, in plain words
 * @param shortages where room is running out, and why. Each is also among the problems
 * @param objects stored objects, counting one copy of each
 * @param fullCycles cycles that every shard has swept, since the cluster formed
 * @param partialCycles cycles that were completed without some absent party (Q2)
 * @param lastFullCycle the number of the latest full cycle to be completed, to compare with {@link CycleStatus#cycle}
 */
public record ClusterStatus(
        long cluster,
        long mapVersion,
        int protocol,
        int coordinator,
        boolean ready,
        boolean settled,
        List<String> problems,
        List<String> notices,
        List<Shortage> shortages,
        long objects,
        long bytes,
        long fullCycles,
        long partialCycles,
        long lastFullCycle,
        CycleStatus cycle,
        List<Node> nodes,
        Group directory,
        List<Group> shards,
        List<Program> programs) {

    /** How the notice begins that tells of programs whose attempts keep losing. */
    public static final String CONTENTION = "Contention: ";

    public enum NodeState implements Coded {
        UP(0),
        /** Some of its heartbeats have not arrived. It may be running all the same. */
        SILENT(1),
        /** It has been silent for the grace period, so its members are replaced where they can be (R3). */
        DEAD(2),
        DRAINING(3),
        /** It holds nothing, and can be stopped. */
        DRAINED(4),
        /** The node that answered has no way to tell. */
        UNKNOWN(5);

        private static final Codes<NodeState> CODES = Codes.of(NodeState.class);

        private final int code;

        NodeState(int code) {
            this.code = code;
        }

        public static NodeState read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    /**
     * @param silentMs the age of its latest heartbeat
     * @param incarnation different after each restart
     * @param uptimeMs by its own clock when it sent that heartbeat, for working out rates
     */
    public record Node(
            int id,
            String address,
            String zone,
            String rack,
            String host,
            NodeState state,
            long silentMs,
            long incarnation,
            long uptimeMs,
            long memoryLimitBytes,
            ProcessStats process,
            DiskStats disk,
            Build build) {
        void write(Writer out) {
            out.i32(id)
                    .string(address)
                    .string(zone)
                    .string(rack)
                    .string(host)
                    .code(state)
                    .i64(silentMs);
            out.i64(incarnation).i64(uptimeMs).i64(memoryLimitBytes);
            process.write(out);
            disk.write(out);
            build.write(out);
        }

        static Node read(Reader in) {
            return new Node(
                    in.i32(),
                    in.string(),
                    in.string(),
                    in.string(),
                    in.string(),
                    NodeState.read(in),
                    in.i64(),
                    in.i64(),
                    in.i64(),
                    in.i64(),
                    ProcessStats.read(in),
                    DiskStats.read(in),
                    Build.read(in));
        }
    }

    /**
     * A shard, or the directory.
     *
     * @param leader a node, by its own word or its followers'; or 0 if there is none, or {@link #leaderUnknown}
     * @param objects as the member that is furthest on counts them
     * @param nodes those that should have a member; the first should lead
     * @param members one for each of those nodes, and for any other that still has one
     */
    public record Group(
            int id,
            boolean open,
            int leader,
            long term,
            long objects,
            long bytes,
            long limitBytes,
            int[] nodes,
            List<Member> members) {
        /** Whether the members that are not heard from are enough to have a leader among themselves. */
        public boolean leaderUnknown() {
            long unheard = members.stream()
                    .filter(member -> member.state == MemberState.SILENT || member.state == MemberState.UNKNOWN)
                    .count();
            return leader == 0 && 2 * unheard > nodes.length;
        }

        void write(Writer out) {
            out.u16(id).bool(open).i32(leader).i64(term);
            out.i64(objects).i64(bytes).i64(limitBytes).ints(nodes).list(members, Member::write);
        }

        static Group read(Reader in) {
            return new Group(
                    in.u16(),
                    in.bool(),
                    in.i32(),
                    in.i64(),
                    in.i64(),
                    in.i64(),
                    in.i64(),
                    in.ints(),
                    in.list(Member::read));
        }
    }

    public enum MemberState implements Coded {
        LEADER(0),
        FOLLOWER(1),
        /** It is being copied to, and does not vote yet (R3). */
        LEARNER(2),
        /** Its node has restarted or has not had this group before, and it can't vouch for its disk (R4). */
        RECOVERING(3),
        /** Its node is up and has no member of the group. */
        MISSING(4),
        /** Its node is silent. The figures are the last that were heard. */
        SILENT(5),
        /** Only one node was asked, and this member is on another. */
        UNKNOWN(6);

        private static final Codes<MemberState> CODES = Codes.of(MemberState.class);

        private final int code;

        MemberState(int code) {
            this.code = code;
        }

        public static MemberState read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** @param applied the index of the latest log entry that it has applied */
    public record Member(int node, MemberState state, long term, long applied, ShardStats stats) {
        public static final ShardStats NO_STATS = new ShardStats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

        public void write(Writer out) {
            out.i32(node).code(state).i64(term).i64(applied);
            stats.write(out);
        }

        public static Member read(Reader in) {
            return new Member(in.i32(), MemberState.read(in), in.i64(), in.i64(), ShardStats.read(in));
        }
    }

    /**
     * @param minLeaseMs the silence that is always safe; -1 for "never"
     * @param leaseMs the silence after which it expires even if the heap has room to wait; -1 for "never"
     * @param silentMs since this coordinator last heard from it, or took over
     * @param handles how many references it held at its latest renewal, or -1 if this coordinator has had none
     * @param heapGrowthBytes how much more the heap holds than when that silence began
     * @param newestProtocol the newest version of the protocol that it speaks
     */
    public record Program(
            int id,
            String name,
            long minLeaseMs,
            long leaseMs,
            long silentMs,
            long handles,
            long heapGrowthBytes,
            int newestProtocol) {
        public void write(Writer out) {
            out.i32(id).string(name).i64(minLeaseMs).i64(leaseMs);
            out.i64(silentMs).i64(handles).i64(heapGrowthBytes).u16(newestProtocol);
        }

        public static Program read(Reader in) {
            return new Program(in.i32(), in.string(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.u16());
        }
    }

    /** The same, with more of them. */
    public ClusterStatus withNotices(List<String> more) {
        List<String> all = Stream.concat(notices.stream(), more.stream()).toList();
        return new ClusterStatus(
                cluster,
                mapVersion,
                protocol,
                coordinator,
                ready,
                settled,
                problems,
                all,
                shortages,
                objects,
                bytes,
                fullCycles,
                partialCycles,
                lastFullCycle,
                cycle,
                nodes,
                directory,
                shards,
                programs);
    }

    public void write(Writer out) {
        out.i64(cluster)
                .i64(mapVersion)
                .u16(protocol)
                .i32(coordinator)
                .bool(ready)
                .bool(settled);
        out.list(problems, (problem, to) -> to.string(problem));
        out.list(notices, (notice, to) -> to.string(notice)).list(shortages, Shortage::write);
        out.i64(objects).i64(bytes).i64(fullCycles).i64(partialCycles).i64(lastFullCycle);
        cycle.write(out);
        out.list(nodes, Node::write);
        directory.write(out);
        out.list(shards, Group::write).list(programs, Program::write);
    }

    public static ClusterStatus read(Reader in) {
        return new ClusterStatus(
                in.i64(),
                in.i64(),
                in.u16(),
                in.i32(),
                in.bool(),
                in.bool(),
                in.list(Reader::string),
                in.list(Reader::string),
                in.list(Shortage::read),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                CycleStatus.read(in),
                in.list(Node::read),
                Group.read(in),
                in.list(Group::read),
                in.list(Program::read));
    }
}
