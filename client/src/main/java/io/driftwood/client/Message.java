package io.driftwood.client;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What was received from a channel. Its references belong to the scope that received it. */
public final class Message {
    private final View body;
    private final int attempt;

    Message(HandleOwner owner, HeldMessage held) {
        body = new View(owner, Refs.NULL, 0, held.image(), 0, ReadPath.NONE);
        attempt = held.acknowledgement().attempt();
    }

    /**
     * Whether it has been leased before, so that some program may have begun or even finished its work. That program may also
     * never have seen it, as when a receive was cancelled. A message that is no repeat has been given to nobody else.
     */
    public boolean isRepeat() {
        return attempt() != 1;
    }

    /** How often it has been leased, this time included. One that keeps coming back may be best put aside. */
    public int attempt() {
        return attempt;
    }

    /** All its fields, if it was sent as a {@link Draft}. It has no handle of its own. */
    public View view() {
        return body;
    }

    public byte[] bytes() {
        return view().bytesCount() == 0 ? ClientCall.NO_BYTES : view().getBytes(0);
    }

    public int refCount() {
        return view().refCount();
    }

    /** One of its references, in the order that they were sent. */
    public @Nullable Ref ref(int index) {
        return view().getRef(index);
    }

    public List<@Nullable Ref> refs() {
        List<@Nullable Ref> refs = new ArrayList<>();
        for (int index = 0; index < refCount(); index++) refs.add(ref(index));
        return Collections.unmodifiableList(refs);
    }

    /** The same message, to be sent again. */
    public Draft asDraft() {
        Draft draft = Draft.of(view().type(), view().refCount(), view().longCount(), view().bytesCount());
        for (int field = 0; field < view().refCount(); field++) draft.setRef(field, view().getRef(field));
        for (int field = 0; field < view().longCount(); field++) draft.setLong(field, view().getLong(field));
        for (int field = 0; field < view().bytesCount(); field++) draft.setBytes(field, view().getBytes(field));
        return view().isImmutable() ? draft.immutable() : draft;
    }

    @Override
    public String toString() {
        return "a message with " + body.refCount() + " references";
    }
}
