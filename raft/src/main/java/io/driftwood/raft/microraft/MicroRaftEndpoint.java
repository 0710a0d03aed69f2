package io.driftwood.raft.microraft;

import io.driftwood.raft.config.Identity;
import io.microraft.RaftEndpoint;

record MicroRaftEndpoint(Identity identity) implements RaftEndpoint {
    @Override
    public Object getId() {
        return identity;
    }
}
