package io.driftwood.node;

import io.driftwood.directory.Absences;
import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.NodeSelector;
import io.driftwood.directory.Strain;
import io.driftwood.directory.TableSize;
import io.driftwood.node.CommitWitness.Commit;
import io.driftwood.salvage.Succession;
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

    /** What a node of release 0.1.0 sends in place of a {@link SizedHeartbeat}, until it has a map. */
    record Heartbeat(NodeReport report, List<Commit> witnessed) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            report.write(out.code(MembershipMessageType.HEARTBEAT));
            out.list(witnessed, Commit::write);
        }
    }

    /** To the coordinator, with the tables of the shards that the node leads. */
    record SizedHeartbeat(NodeReport report, List<Commit> witnessed, List<TableSize> tables)
            implements MembershipMessage {
        @Override
        public void write(Writer out) {
            report.write(out.code(MembershipMessageType.SIZED_HEARTBEAT));
            out.list(witnessed, Commit::write).list(tables, TableSize::write);
        }
    }

    /** The same from a node that is under some strain. */
    record StrainedHeartbeat(NodeReport report, List<Commit> witnessed, List<TableSize> tables, Strain strain)
            implements MembershipMessage {
        @Override
        public void write(Writer out) {
            report.write(out.code(MembershipMessageType.STRAINED_HEARTBEAT));
            strain.write(out.list(witnessed, Commit::write).list(tables, TableSize::write));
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

    /**
     * To the coordinator: whether these nodes may stop.
     *
     * @param stopping the sender, if it is about to stop in any case; otherwise 0
     */
    record StopQuery(long incarnation, long number, int stopping, NodeSelector nodes) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.STOP_QUERY)
                    .i64(incarnation)
                    .i64(number)
                    .i32(stopping);
            out.string(nodes.kind()).string(nodes.name());
        }
    }

    /** @param obstacle why they may not, or empty */
    record StopVerdict(long incarnation, long number, String obstacle) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.STOP_VERDICT)
                    .i64(incarnation)
                    .i64(number)
                    .string(obstacle);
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
     * To a node whose cluster has been salvaged without it, from a node of the new one.
     *
     * @param isOpen whether the new cluster's founding has ended
     * @param contacts the addresses of its directory's nodes
     */
    record Replaced(Succession successor, boolean isOpen, List<String> contacts) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            successor.write(out.code(MembershipMessageType.REPLACED));
            out.bool(isOpen).list(contacts, (each, to) -> to.string(each));
        }
    }

    /** From a coordinator to the directory's nodes, and from them to the next coordinator. */
    record AbsenceNews(Absences absences) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            absences.write(out.code(MembershipMessageType.ABSENCE_NEWS));
        }
    }

    /** Between two nodes that share a group, on their own link. See {@link PartnerLinks}. */
    record LinkProbe(int node, boolean isAnswer) implements MembershipMessage {
        @Override
        public void write(Writer out) {
            out.code(MembershipMessageType.LINK_PROBE).i32(node).bool(isAnswer);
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
            case SIZED_HEARTBEAT ->
                new SizedHeartbeat(NodeReport.read(in), in.list(Commit::read), in.list(TableSize::read));
            case STRAINED_HEARTBEAT ->
                new StrainedHeartbeat(
                        NodeReport.read(in), in.list(Commit::read), in.list(TableSize::read), Strain.read(in));
            case HEARTBEAT_ACK -> new HeartbeatAck(in.i64(), in.i32(), in.list(Commit::read));
            case VOTERS_REQUEST -> new VotersRequest(in.i32(), in.i64());
            case VOTERS_REPLY -> new VotersReply(in.i64(), in.ints());
            case STOP_QUERY -> new StopQuery(in.i64(), in.i64(), in.i32(), new NodeSelector(in.string(), in.string()));
            case STOP_VERDICT -> new StopVerdict(in.i64(), in.i64(), in.string());
            case ANNOUNCEMENT -> new Announcement(in.i64(), in.i32(), ClusterIdentity.read(in));
            case REPORT_REQUEST -> new ReportRequest(in.i64());
            case REPORT_REPLY -> new ReportReply(NodeReport.read(in));
            case ABSENCE_NEWS -> new AbsenceNews(Absences.read(in));
            case LINK_PROBE -> new LinkProbe(in.i32(), in.bool());
            case REPLACED -> new Replaced(Succession.read(in), in.bool(), in.list(Reader::string));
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
