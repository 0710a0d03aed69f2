package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.NodeReport;
import io.driftwood.node.CommitWitness.Commit;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import java.util.List;

/** What nodes say to each other to find the cluster, and to stay in touch with it. Any may be lost or repeated. */
sealed interface MembershipMessage extends MessageBody {
    /** To a seed or a peer, from a node that is not in touch with a coordinator: who it is, how new its map is, and the name of its cluster. */
    record Introduction(NodeEntry node, long incarnation, long mapVersion, String name) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            node.write(out.code(MembershipMessageType.INTRODUCTION));
            out.i64(incarnation).i64(mapVersion).string(name);
        }
    }

    /**
     * Answers an introduction: this node has no map either.
     *
     * @param askerIncarnation since an answer to an earlier one may be from before the cluster formed
     */
    record Unformed(long askerIncarnation, Bootstrap.SeedReport seed) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            seed.write(out.code(MembershipMessageType.UNFORMED).i64(askerIncarnation));
        }
    }

    /** Answers the introduction of a node that has no map. It takes its first from no other message (F3). */
    record Welcome(String name, ClusterIdentity identity) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            identity.write(out.code(MembershipMessageType.WELCOME).string(name));
        }
    }

    /** To a node whose map is older. */
    record MapUpdate(ClusterIdentity identity) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            identity.write(out.code(MembershipMessageType.MAP_UPDATE));
        }
    }

    /** The node at this address belongs to another cluster than the receiver. */
    record WrongCluster(String address, String name) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.WRONG_CLUSTER).string(address).string(name);
        }
    }

    /** To the coordinator. */
    record Heartbeat(NodeReport report, List<Commit> witnessed) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            report.write(out.code(MembershipMessageType.HEARTBEAT));
            out.list(witnessed, Commit::write);
        }
    }

    record HeartbeatAck(long term, int coordinator, List<Commit> witnessed) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.HEARTBEAT_ACK).i64(term).i32(coordinator);
            out.list(witnessed, Commit::write);
        }
    }

    /** To the coordinator, from a node whose {@link ReadinessGate} is still shut. */
    record VotersRequest(int node, long incarnation) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.VOTERS_REQUEST).i32(node).i64(incarnation);
        }
    }

    /**
     * @param incarnation as in the request
     * @param shortGroups the first few of those that lack a voter
     */
    record VotersReply(long incarnation, int[] shortGroups) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.VOTERS_REPLY).i64(incarnation).ints(shortGroups);
        }
    }

    /** A new map or a new coordinator, passed down a tree. */
    record Announcement(long term, int coordinator, ClusterIdentity identity) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            identity.write(
                    out.code(MembershipMessageType.ANNOUNCEMENT).i64(term).i32(coordinator));
        }
    }

    /** From a node that gathers the reports itself, for want of a coordinator. */
    record ReportRequest(long mapVersion) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.REPORT_REQUEST).i64(mapVersion);
        }
    }

    record ReportReply(NodeReport report) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            report.write(out.code(MembershipMessageType.REPORT_REPLY));
        }
    }

    /**
     * Asks a node to agree to a map that forces the directory on.
     *
     * @param isFinal all have agreed, and this node is to take the map
     * @param mapVersion that of the map from which it was made
     * @param incarnation with the term, as this node reported them
     */
    record ForceRequest(
            long attempt, boolean isFinal, long mapVersion, long incarnation, long term, ClusterIdentity forced)
            implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.FORCE_REQUEST).i64(attempt).bool(isFinal);
            forced.write(out.i64(mapVersion).i64(incarnation).i64(term));
        }
    }

    /**
     * @param incarnation as in the request
     * @param objection the rest of a sentence that begins with the node's name; or empty, if it agrees
     */
    record ForceReply(long attempt, long incarnation, String objection) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.FORCE_REPLY)
                    .i64(attempt)
                    .i64(incarnation)
                    .string(objection);
        }
    }

    static MembershipMessage read(Reader in) {
        return switch (MembershipMessageType.read(in)) {
            case INTRODUCTION -> new Introduction(NodeEntry.read(in), in.i64(), in.i64(), in.string());
            case UNFORMED -> new Unformed(in.i64(), Bootstrap.SeedReport.read(in));
            case WELCOME -> new Welcome(in.string(), ClusterIdentity.read(in));
            case MAP_UPDATE -> new MapUpdate(ClusterIdentity.read(in));
            case WRONG_CLUSTER -> new WrongCluster(in.string(), in.string());
            case HEARTBEAT -> new Heartbeat(NodeReport.read(in), in.list(Commit::read));
            case HEARTBEAT_ACK -> new HeartbeatAck(in.i64(), in.i32(), in.list(Commit::read));
            case VOTERS_REQUEST -> new VotersRequest(in.i32(), in.i64());
            case VOTERS_REPLY -> new VotersReply(in.i64(), in.ints());
            case ANNOUNCEMENT -> new Announcement(in.i64(), in.i32(), ClusterIdentity.read(in));
            case REPORT_REQUEST -> new ReportRequest(in.i64());
            case REPORT_REPLY -> new ReportReply(NodeReport.read(in));
            case FORCE_REQUEST ->
                new ForceRequest(in.i64(), in.bool(), in.i64(), in.i64(), in.i64(), ClusterIdentity.read(in));
            case FORCE_REPLY -> new ForceReply(in.i64(), in.i64(), in.string());
        };
    }

    @Override
    default MessageType type() {
        return MessageType.MEMBERSHIP;
    }

    default Writer frame() {
        return frame(new Writer(), Refs.DIRECTORY);
    }
}
