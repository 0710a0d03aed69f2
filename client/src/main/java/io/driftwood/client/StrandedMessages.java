package io.driftwood.client;

import io.driftwood.client.UnreturnedMessagesException.Unreturned;
import io.driftwood.client.internal.channels.StrandedMessage;
import io.driftwood.wire.Refs;
import java.util.List;

/** T2: shows a caller the messages that a program had in hand when it ended. Their handles are void. */
final class StrandedMessages {
    private StrandedMessages() {}

    static UnreturnedMessagesException exception(Engine engine, List<StrandedMessage> messages) {
        HandleOwner owner = HandleOwner.scoped(engine);
        owner.close();
        return new UnreturnedMessagesException(messages.stream()
                .map(each -> new Unreturned(
                        each.channel(),
                        new Message(new View(owner, Refs.NULL, 0, each.image(), 0, ReadPath.NONE)),
                        each.mayBeBack()))
                .toList());
    }
}
