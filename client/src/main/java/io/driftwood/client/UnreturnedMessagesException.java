package io.driftwood.client;

import java.util.List;

/**
 * The program closed or expired with messages that no receive had, and that it could not put back. They are in this exception and
 * nowhere else, so handle them, or send them again. It comes from {@code close}, or after an expiry from their channel's next receive.
 */
public final class UnreturnedMessagesException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    private final transient List<Unreturned> messages;

    /**
     * @param channelId the {@link Ref#id} of the channel that it came from
     * @param message its longs and bytes are whole. Its handles are void, and only their ids are left
     * @param mayBeBack it was on its way back, and no answer came, so the channel may have it too
     */
    public record Unreturned(long channelId, Message message, boolean mayBeBack) {}

    public UnreturnedMessagesException(List<Unreturned> messages) {
        super(
                "the program has closed or expired, and could not put back " + messages.size()
                        + " messages that it had taken",
                true);
        this.messages = List.copyOf(messages);
    }

    /** Each channel's are in the order that they were taken. */
    public List<Unreturned> messages() {
        return messages;
    }
}
