package io.driftwood.routing;

import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.RelayMessage;
import io.driftwood.wire.message.RelayedMessage;
import io.driftwood.wire.message.UnreachableMessage;
import java.util.HashMap;
import java.util.Map;

/** A node's way back to each party that has reached it through a relay: through the relay that it last used. */
final class ReturnLinks {
    /** Past this all are forgotten, which is harmless: the next frame brings a new one. */
    private static final int MAX_PARTIES = 1 << 15;

    private final Envelopes envelopes;
    private final RelayQueues queues;
    private final Reader inner = new Reader();
    private final Map<Party, ReturnLink> byParty = new HashMap<>();

    ReturnLinks(Envelopes envelopes, RelayQueues queues) {
        this.envelopes = envelopes;
        this.queues = queues;
    }

    Link answering(RelayedMessage message, Neighbor relay) {
        Party party = new Party(message.from(), message.loop());
        ReturnLink link = byParty.get(party);
        if (link == null) {
            if (byParty.size() == MAX_PARTIES) byParty.clear();
            link = new ReturnLink(party, relay);
            byParty.put(party, link);
        }
        link.relay = relay;
        link.relayNode = message.relay();
        link.isWarned = false;
        if (!message.token().isEmpty()) link.token = message.token();
        return link;
    }

    private final class ReturnLink implements ForwardingLink {
        final int party;
        final int loop;
        Neighbor relay;
        int relayNode;
        String token = "";
        /** Since its last frame, so that there are never more warnings than requests. */
        boolean isWarned;

        ReturnLink(Party party, Neighbor relay) {
            this.party = party.id();
            this.loop = party.loop();
            this.relay = relay;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            if (party < 0) relay.hurry();
            var envelope = new RelayMessage(envelopes.self(), party, loop, 0, inner.wrap(frame, offset, length));
            if (length <= Envelopes.MAX_INNER_BYTES && queues.send(relay, new Party(party, loop), envelope, inner))
                return true;
            // N5: the relay still hears us both, so nothing else would tell the party to leave it.
            if (!isWarned)
                envelopes.sendThrough(relay, party, loop, new UnreachableMessage(relayNode, envelopes.self()));
            isWarned = true;
            return false;
        }

        /** N7: the sender's fault must not close the relay's link, which others share. */
        @Override
        public void reject(MalformedException why) {}

        /** N7: never an operator's. */
        @Override
        public Role role() {
            return party > 0 ? Role.NODE : Role.PROGRAM;
        }

        @Override
        public String token() {
            return token;
        }

        @Override
        public Link next() {
            return relay;
        }
    }
}
