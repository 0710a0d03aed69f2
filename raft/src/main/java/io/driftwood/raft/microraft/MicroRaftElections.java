package io.driftwood.raft.microraft;

import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.PreVoteMessage;
import io.driftwood.raft.message.PreVoteReplyMessage;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RaftMessageBody;
import io.driftwood.raft.message.TimeoutNowMessage;
import io.driftwood.raft.message.VoteMessage;
import io.driftwood.raft.message.VoteReplyMessage;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import org.jspecify.annotations.Nullable;

/** Translates the messages of an election between our classes and MicroRaft's. */
final class MicroRaftElections {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private MicroRaftElections() {}

    static RaftMessage toMicroRaft(int group, RaftHeader header, RaftMessageBody body) {
        var sender = new MicroRaftEndpoint(header.from());
        return switch (body) {
            case PreVoteMessage request ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setLastLogIndex(request.lastIndex())
                        .setLastLogTerm(request.lastTerm())
                        .build();
            case PreVoteReplyMessage reply ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setGranted(reply.granted())
                        .build();
            case VoteMessage request ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setLastLogIndex(request.lastIndex())
                        .setLastLogTerm(request.lastTerm())
                        .setSticky(request.sticky())
                        .build();
            case VoteReplyMessage reply ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setGranted(reply.granted())
                        .build();
            case TimeoutNowMessage request ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setLastLogIndex(request.lastIndex())
                        .setLastLogTerm(request.lastTerm())
                        .build();

            default -> throw new IllegalArgumentException(body.type() + " is no part of an election");
        };
    }

    /** Null if it is no part of an election. */
    static @Nullable RaftMessageBody fromMicroRaft(RaftMessage message, RaftLog log) {
        return switch (message) {
            case PreVoteRequest _ -> new PreVoteMessage(log.lastIndex(), log.lastTerm());
            case PreVoteResponse reply -> new PreVoteReplyMessage(reply.isGranted());
            case VoteRequest request -> new VoteMessage(log.lastIndex(), log.lastTerm(), request.isSticky());
            case VoteResponse reply -> new VoteReplyMessage(reply.isGranted());
            default -> null;
        };
    }
}
