package io.driftwood.raft;

import io.driftwood.wire.Reader;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.RaftMessage;

/** Turns the frames of an election into MicroRaft's messages. */
final class Ballots {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private Ballots() {}

    static RaftMessage read(int group, RaftHeader header, Reader in) {
        var sender = new Consensus.Endpoint(header.from());
        return switch (header.signal()) {
            case PRE_VOTE ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setLastLogIndex(in.i64())
                        .setLastLogTerm(in.i32())
                        .build();
            case PRE_VOTE_REPLY ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setGranted(in.bool())
                        .build();
            case VOTE ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setLastLogIndex(in.i64())
                        .setLastLogTerm(in.i32())
                        .setSticky(in.bool())
                        .build();
            case VOTE_REPLY ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setGranted(in.bool())
                        .build();
            case TIMEOUT_NOW ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(header.raftTerm())
                        .setLastLogIndex(in.i64())
                        .setLastLogTerm(in.i32())
                        .build();
            default -> throw new IllegalArgumentException(header.signal() + " is no part of an election");
        };
    }
}
