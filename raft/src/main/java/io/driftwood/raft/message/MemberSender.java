package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.wire.Writer;

/** Sends as one member: in its group, under its present identity, and in its present term unless another is given. */
public final class MemberSender {
    private final RaftSender sender;
    private final int group;
    private final RaftLog log;
    private Identity identity;

    public MemberSender(RaftSender sender, int group, RaftLog log, Identity identity) {
        this.sender = sender;
        this.group = group;
        this.log = log;
        this.identity = identity;
    }

    public Identity identity() {
        return identity;
    }

    public void setIdentity(Identity next) {
        identity = next;
    }

    public void send(Identity to, RaftMessageBody body) {
        send(to, log.term(), body);
    }

    public void send(Identity to, long term, RaftMessageBody body) {
        sender.send(group, identity, to, term, body);
    }

    /** Sends to whichever incarnation is on the node. */
    public void sendToNode(int node, RaftMessageBody body) {
        send(new Identity(node, 0), body);
    }

    /** Begins a frame, for entries to be added to. It is dropped unless {@link #finishAppend} comes before any other. */
    public Writer beginAppend(Identity to, AppendMessage append) {
        return sender.begin(group, identity, to, log.term(), append);
    }

    public void finishAppend() {
        sender.finish();
    }

    /** Whether bulk for that member should wait. */
    public boolean isBusy(Identity to) {
        return sender.isBusy(group, to.node());
    }
}
