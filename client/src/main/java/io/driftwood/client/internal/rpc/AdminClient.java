package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.ClusterMapCache;
import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CommandStamp;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.AskMessage;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Status and operators' commands. They need no lease and no map, and a repeat does no harm, so they are resent. */
public final class AdminClient {
    private static final long RESEND_NS = 300 * MS;
    private static final int MAX_OPEN = Limit.OPEN_COMMANDS.max();

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final ClusterMapCache maps;
    private final Routes routes;
    private final Map<Long, Question> open = new LinkedHashMap<>();
    private long lastId;

    private static final class Question {
        final long id;
        final @Nullable String address;
        final String command;
        final byte[] arguments;
        final Caller<byte[]> caller;
        int sendings;
        int redirects;

        /** A backup's step is not repeated on a link that stays up, until no more than this is left of its time. */
        long repeatAtLeftNs = Long.MAX_VALUE;

        /** P2. Until then no listing makes its stamp void. So it does not fail sooner, or it could take effect after the operator had looked. */
        long turnEndsNs = Long.MIN_VALUE;

        boolean isOutOfTime;

        Question(long id, @Nullable String address, String command, byte[] arguments, Caller<byte[]> caller) {
            this.id = id;
            this.address = address;
            this.command = command;
            this.arguments = arguments;
            this.caller = caller;
        }

        boolean isStamped() {
            AdminCommand known = AdminCommand.of(command);
            return known != null && known.isStamped();
        }
    }

    public AdminClient(ProgramLoop loop, MessageEncoder encoder, ClusterMapCache maps) {
        this.loop = loop;
        this.encoder = encoder;
        this.maps = maps;
        routes = maps.routes();
    }

    public void ask(
            @Nullable String address, String command, byte[] arguments, long deadlineNs, Caller<byte[]> caller) {
        if (open.size() >= MAX_OPEN) {
            caller.failed(CallFailure.refused(Limit.OPEN_COMMANDS.reached()));
            return;
        }
        Question question = new Question(++lastId, address, command, arguments, caller);
        open.put(question.id, question);
        repeat(question, deadlineNs);
    }

    private void repeat(Question question, long deadlineNs) {
        if (!open.containsKey(question.id)) return;
        long leftNs = deadlineNs - loop.now();
        question.isOutOfTime = leftNs <= 0;
        if (question.isOutOfTime && question.turnEndsNs > loop.now()) {
            loop.after(question.turnEndsNs - loop.now(), () -> repeat(question, deadlineNs));
            return;
        }
        if (question.isOutOfTime) {
            open.remove(question.id);
            String who = question.address == null ? "the cluster at " + maps : question.address;
            question.caller.failed(CallFailure.refused(who + " did not answer '" + question.command + "' in time"
                    + maps.seeds().whyNone() + (question.address == null ? maps.unreached(Refs.DIRECTORY) : "")));
            return;
        }
        boolean again = question.sendings++ > 0;
        question.redirects = 0;
        if (question.address != null) {
            sendToNode(question, maps.link(question.address), leftNs);
        } else {
            if (again) routes.suspect(Refs.DIRECTORY);
            Link coordinator = routes.toLeader(Refs.DIRECTORY);
            if (coordinator != null) send(question, coordinator);
            if (again || coordinator == null) maps.refresh();
            if (maps.isEmpty() && again) askSeedsWithoutAMap(question);
            else if (!maps.isEmpty() && (coordinator == null || question.sendings > 3))
                send(question, maps.seeds().next());
        }
        loop.after(Math.min(leftNs, RESEND_NS), () -> repeat(question, deadlineNs));
    }

    /**
     * A node that gives no map carries out no command, but its status says why. The id is negated, so that the answer can be told
     * from those of a cluster that has been chosen.
     */
    private void askSeedsWithoutAMap(Question question) {
        if (AdminCommand.of(question.command) != AdminCommand.STATUS) return;
        var ask = new AskMessage(-question.id, 0, question.command, question.arguments);
        maps.seeds()
                .links()
                .filter(maps.seeds()::mayLackOurMap)
                .forEach(seed -> seed.send(encoder.frame(Refs.DIRECTORY, ask)));
    }

    /** Each repeat of a backup's read brings the whole answer again, so on a slow link they would crowd out the backup. */
    private void sendToNode(Question question, Link node, long leftNs) {
        if (AdminCommand.of(question.command) == AdminCommand.BACKUP) {
            boolean isConnected = node.isConnected();
            if (isConnected && leftNs > question.repeatAtLeftNs) return;
            question.repeatAtLeftNs = isConnected ? leftNs - leftNs / 4 : leftNs;
        }
        send(question, node);
    }

    private void send(Question question, Link to) {
        send(question, to, question.isStamped() ? CommandStamp.WANTED.on(question.command) : question.command);
    }

    private void send(Question question, Link to, String word) {
        long cluster = question.address == null ? routes.map().cluster() : 0;
        to.send(encoder.frame(Refs.DIRECTORY, new AskMessage(question.id, cluster, word, question.arguments)));
    }

    /** There is a new guess at the coordinator. */
    public void redirected() {
        Link coordinator = routes.toLeader(Refs.DIRECTORY);
        if (coordinator == null) return;
        for (Question question : open.values())
            if (question.address == null && !question.isOutOfTime && ++question.redirects <= 3)
                send(question, coordinator);
    }

    public void answered(Link from, AnswerMessage answer) {
        Question question = open.get(Math.abs(answer.id()));
        if (question == null || (answer.id() < 0 && !maps.seeds().mayLackOurMap(from))) return;
        String refusal = answer.ok() ? "" : new String(answer.bytes(), StandardCharsets.UTF_8);
        CommandStamp stamp = question.isStamped() ? CommandStamp.offeredBy(refusal) : null;
        if (stamp != null) {
            if (question.isOutOfTime) return;
            if (CommandStamp.givesTurn(refusal)) question.turnEndsNs = loop.now() + CommandStamp.TURN_NS;
            send(question, from, stamp.on(question.command));
            return;
        }
        open.remove(question.id);
        if (answer.ok()) question.caller.done(answer.bytes());
        else question.caller.failed(CallFailure.badArgument(refusal));
    }

    /** The node will not let the client in, so what is asked of that very node fails now. */
    public void refusedBy(String address, String reason) {
        for (Question question : List.copyOf(open.values())) {
            if (address.equals(question.address) && open.remove(question.id) != null)
                question.caller.failed(CallFailure.badArgument(address + ": " + reason));
        }
    }

    public void end(CallFailure why) {
        List<Question> all = List.copyOf(open.values());
        open.clear();
        for (Question question : all) question.caller.failed(why);
    }
}
