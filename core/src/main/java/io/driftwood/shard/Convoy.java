package io.driftwood.shard;

import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ConvoyMessage;
import io.driftwood.wire.message.ConvoyReplyMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * I5: a read that visits its shards one after another, and takes their replies along. Passed on to all of them at once (I4), it would
 * cost two packets for each shard. This way it costs one, and the program gets a single packet.
 *
 * <ol>
 *   <li>A convoy begins where packets are dear, with a frame that holds one read and is being sent for the first time.
 *   <li>Each shard serves its part as it would any passed read. To the shard the convoy is the program's link, and keeps the reply.
 *   <li>It adds what its part leads to, and sends the convoy to the next shard. The last sends all the replies to the program.
 *   <li>A convoy that has grown large breaks up: the program gets the replies so far, and the rest is passed on as usual.
 * </ol>
 *
 * <p>To the program these are replies that were slow to come, so no rule of safety changes. If a shard is away, the convoy is lost
 * with it. That delays only a read which needs that shard, and the program's repeat does not travel in a convoy.
 */
final class Convoy implements ForwardingLink {
    /** What it carries is copied at every stop. */
    private static final int MAX_BYTES = 4 << 10;

    /** Past and still to come. Each one adds to the read's latency. */
    private static final int MAX_STOPS = 6;

    private final long session;
    private final int firstShard;
    private final int firstNode;
    private final byte[] firstReply;
    private final List<byte[]> passedReplies;
    private final List<ConvoyMessage.Stop> laterStops;
    private final Link program;

    /** One that has come to its next stop, or has none. */
    Convoy(ConvoyMessage message, Link program) {
        this.program = program;
        session = message.session();
        firstShard = message.firstShard();
        firstNode = message.gathered().firstNode();
        firstReply = message.gathered().firstReply();
        passedReplies = new ArrayList<>(message.gathered().passedReplies());
        List<ConvoyMessage.Stop> stops = message.stops();
        laterStops = stops.isEmpty() ? stops : stops.subList(1, stops.size());
    }

    static Convoy begin(long session, int shard, int node, Writer reply, Link program) {
        var gathered = new ConvoyReplyMessage(node, reply.toArray(), List.of());
        return new Convoy(new ConvoyMessage(session, 0, shard, List.of(), gathered), program);
    }

    static boolean canTake(Writer reply, PassedOn rest) {
        return canGoOn(reply.length(), 0, rest);
    }

    private static boolean canGoOn(int bytes, int stopsMade, PassedOn rest) {
        return rest.shards() > 0 && stopsMade + rest.shards() <= MAX_STOPS && bytes + rest.bytes() <= MAX_BYTES;
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        return passedReplies.add(Arrays.copyOfRange(frame, offset, offset + length));
    }

    @Override
    public Link next() {
        return program;
    }

    /** @param rest what this shard's part leads to */
    void goOn(PassedOn rest, Routes routes, Writer out) {
        laterStops.forEach(rest::add);
        int bytes = firstReply.length;
        for (byte[] reply : passedReplies) bytes += reply.length;
        if (canGoOn(bytes, passedReplies.size(), rest)) {
            List<ConvoyMessage.Stop> stops = rest.takeStops();
            int shard = stops.getFirst().shard();
            Link link = routes.toLeader(shard);
            var message = new ConvoyMessage(session, rest.budget(), firstShard, stops, gathered());
            if (link != null && link.isConnected() && link.send(message.frame(out, shard))) return;

            stops.forEach(rest::add);
        }
        end(out);
        rest.send(session, routes);
    }

    /** The program asks for whatever is missing. */
    void end(Writer out) {
        program.send(gathered().frame(out, firstShard));
    }

    /** For a shard that has no link to the program. The first shard has one. */
    static void turnBack(ConvoyMessage message, Routes routes, Writer out) {

        int shard = message.firstShard();
        Link link = message.stops().isEmpty() ? null : routes.toLeader(shard);
        if (link != null)
            link.send(new ConvoyMessage(message.session(), 0, shard, List.of(), message.gathered()).frame(out, shard));
    }

    private ConvoyReplyMessage gathered() {
        return new ConvoyReplyMessage(firstNode, firstReply, passedReplies);
    }
}
