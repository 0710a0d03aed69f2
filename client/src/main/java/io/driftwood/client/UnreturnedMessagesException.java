package io.driftwood.client;

import java.util.List;

/**
 * The program closed or expired with messages that no receive had, and that it could not put back. They are in this exception and
 * nowhere else, so handle them, or send them again. It comes from {@code close}, or after an expiry from their channel's next receive.
 * If the client is {@link Driftwood#closeUnattended closed unattended}, or on its loop, it goes to the handler of uncaught exceptions.
 */
public final class UnreturnedMessagesException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    private final transient List<Unreturned> messages;
    private final transient List<Long> unansweredTakes;

    /**
     * @param channelId the {@link Ref#id} of the channel that it came from
     * @param message its longs and bytes are whole. Its handles are void, and only their ids are left
     * @param mayBeBack it was on its way back, and no answer came, so the channel may have it too
     */
    public record Unreturned(long channelId, Message message, boolean mayBeBack) {}

    public UnreturnedMessagesException(List<Unreturned> messages) {
        this(messages, List.of());
    }

    public UnreturnedMessagesException(List<Unreturned> messages, List<Long> unansweredTakes) {
        super(describe(messages.size(), unansweredTakes.size()), true);
        this.messages = List.copyOf(messages);
        this.unansweredTakes = List.copyOf(unansweredTakes);
    }

    private static String describe(int messages, int takes) {
        String unreturned = "could not put back " + messages + " messages that it had taken";
        String unanswered = "may have lost up to " + takes + " messages, whose takes were never answered";
        return "the program has closed or expired, and "
                + (takes == 0 ? unreturned : messages == 0 ? unanswered : unreturned + ", and " + unanswered);
    }

    /** Each channel's are in the order that they were taken. */
    public List<Unreturned> messages() {
        return messages;
    }

    /**
     * The {@link Ref#id} of the channel, for each take that had left for a receive that was given up, and whose outcome could not be
     * found out. Each may have removed one message, which is then lost.
     */
    public List<Long> unansweredTakes() {
        return unansweredTakes;
    }
}
