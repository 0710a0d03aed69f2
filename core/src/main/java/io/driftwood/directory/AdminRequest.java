package io.driftwood.directory;

import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CommandStamp;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.AskMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An {@link MessageType#ASK} that its sender is allowed to ask, and the means to answer it now or later. */
public record AdminRequest(
        Link from,
        long id,
        AdminCommand command,
        List<String> arguments,
        @Nullable CommandStamp stamp) {
    private static final int MAX_WORDS = 8;

    /** Returns null if it has answered with an error instead. */
    public static @Nullable AdminRequest admit(Link from, AskMessage request) {
        long id = request.id();
        AdminCommand command = AdminCommand.of(CommandStamp.strip(request.command()));
        String text = new String(request.arguments(), StandardCharsets.UTF_8).strip();
        // Thousands of questions may wait at the coordinator, so only a search, a command for the roots or a step of a
        // salvage, which are never
        // queued, may be long.
        Limit limit = command == AdminCommand.REFERRERS || command == AdminCommand.ROOTS
                ? Limit.SEARCH_CHARS
                : Limit.COMMAND_CHARS;
        String error;
        if (command == null) error = AdminCommand.UNKNOWN;
        else if (command.isOperatorsOnly() && from.role() != Link.Role.OPERATOR)
            error = "Only an operator may " + command.word() + ": connect with the operator's credential.";
        else if (command != AdminCommand.SALVAGE && text.length() > limit.max())
            error = limit.exceededBy(text.length()) + ".";
        else
            return new AdminRequest(
                    from,
                    id,
                    command,
                    text.isEmpty()
                            ? List.of()
                            : List.of(text.split("\\s+", command == AdminCommand.REFERRERS ? 0 : MAX_WORDS)),
                    CommandStamp.of(request.command()));
        send(from, id, false, text(error));
        return null;
    }

    /** Whether a queue of this length has room for it. Operators have as many places again, which programs can't fill. */
    public boolean fitsBehind(int waiting, int maxWaiting) {
        return waiting < (from.role() == Link.Role.OPERATOR ? 2 * maxWaiting : maxWaiting);
    }

    /** The word at the index, or an empty one. */
    public String argument(int index) {
        return index < arguments.size() ? arguments.get(index) : "";
    }

    /** The first word as a number, or -1 if it is none. */
    public int number() {
        String word = argument(0);
        return word.matches("\\d{1,10}") && Long.parseLong(word) <= Integer.MAX_VALUE ? Integer.parseInt(word) : -1;
    }

    /** Whether it is for this node's member of the shard that its first word names. */
    public boolean isForShard() {
        return command == AdminCommand.REFERRERS
                || command == AdminCommand.ROOTS
                || command == AdminCommand.OBJECT
                || command == AdminCommand.SAMPLE
                || command == AdminCommand.USAGE
                || command == AdminCommand.HELD
                || command == AdminCommand.HELD_TICKET
                || (command == AdminCommand.BACKUP && !arguments.isEmpty());
    }

    public boolean isForced() {
        return argument(1).equals("force");
    }

    /** Whether a {@link AdminCommand#RECOVER} names nodes that are gone, rather than a group. */
    public boolean namesGoneNodes() {
        return argument(0).equals("gone");
    }

    public void answer(Consumer<Writer> bytes) {
        send(from, id, true, bytes);
    }

    public void answerText(String words) {
        send(from, id, true, text(words));
    }

    public void refuse(String why) {
        send(from, id, false, text(why));
    }

    private static Consumer<Writer> text(String words) {
        byte[] bytes = words.getBytes(StandardCharsets.UTF_8);
        return out -> out.raw(bytes, 0, bytes.length);
    }

    private static void send(Link to, long id, boolean ok, Consumer<Writer> bytes) {
        Writer out = new Writer();
        bytes.accept(out);
        to.send(new AnswerMessage(id, ok, out.toArray()).frame(out, Refs.DIRECTORY));
    }
}
