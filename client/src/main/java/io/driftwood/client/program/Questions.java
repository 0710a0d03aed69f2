package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.AskMessage;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Status and operators' commands. They need no lease and no map, and a repeat does no harm, so they are resent. */
final class Questions {
    private static final long RESEND_NS = 300 * MS;
    private static final int MAX_OPEN = Limit.OPEN_COMMANDS.max();

    private final Program program;
    private final Map<Long, Question> open = new LinkedHashMap<>();
    private long lastId;

    private static final class Question {
        final long id;
        final @Nullable String address;
        final String verb;
        final byte[] arguments;
        final Caller<byte[]> caller;
        int sendings;
        int redirects;

        Question(long id, @Nullable String address, String verb, byte[] arguments, Caller<byte[]> caller) {
            this.id = id;
            this.address = address;
            this.verb = verb;
            this.arguments = arguments;
            this.caller = caller;
        }
    }

    Questions(Program program) {
        this.program = program;
    }

    void ask(@Nullable String address, String verb, byte[] arguments, long deadlineNs, Caller<byte[]> caller) {
        if (open.size() >= MAX_OPEN) {
            caller.failed(Failure.refused(Limit.OPEN_COMMANDS.reached()));
            return;
        }
        Question question = new Question(++lastId, address, verb, arguments, caller);
        open.put(question.id, question);
        repeat(question, deadlineNs);
    }

    private void repeat(Question question, long deadlineNs) {
        if (!open.containsKey(question.id)) return;
        long leftNs = deadlineNs - program.now();
        if (leftNs <= 0) {
            open.remove(question.id);
            String who = question.address == null ? "the cluster at " + program.atlas : question.address;
            question.caller.failed(Failure.refused(who + " did not answer '" + question.verb + "' in time"));
            return;
        }
        boolean again = question.sendings++ > 0;
        question.redirects = 0;
        if (question.address != null) {
            send(question, program.atlas.link(question.address));
        } else {
            if (again) program.routes.suspect(Refs.DIRECTORY);
            Link coordinator = program.routes.toLeader(Refs.DIRECTORY);
            if (coordinator != null) send(question, coordinator);
            if (again || coordinator == null) program.atlas.refresh();
            if (coordinator == null || question.sendings > 3) send(question, program.atlas.nextSeed());
        }
        program.after(Math.min(leftNs, RESEND_NS), () -> repeat(question, deadlineNs));
    }

    private void send(Question question, Link to) {
        to.send(program.frame(Refs.DIRECTORY, new AskMessage(question.id, question.verb, question.arguments)));
    }

    /** There is a new guess at the coordinator. */
    void redirected() {
        Link coordinator = program.routes.toLeader(Refs.DIRECTORY);
        if (coordinator == null) return;
        for (Question question : open.values())
            if (question.address == null && ++question.redirects <= 3) send(question, coordinator);
    }

    void answered(AnswerMessage answer) {
        Question question = open.remove(answer.id());
        if (question == null) return;
        if (answer.ok()) question.caller.done(answer.bytes());
        else question.caller.failed(Failure.badArgument(new String(answer.bytes(), StandardCharsets.UTF_8)));
    }

    void end(Failure why) {
        List<Question> all = List.copyOf(open.values());
        open.clear();
        for (Question question : all) question.caller.failed(why);
    }
}
