package io.driftwood.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What was taken from a channel. Its references belong to the scope that received it. */
public final class Message {
    private final View body;

    Message(View body) {
        this.body = body;
    }

    /** All its fields, if it was sent as a {@link Draft}. It is no longer an object, so it has no handle. */
    public View view() {
        return body;
    }

    public byte[] bytes() {
        return body.bytesCount() == 0 ? ClientCall.NO_BYTES : body.getBytes(0);
    }

    public int refCount() {
        return body.refCount();
    }

    /** One of its references, in the order that they were sent. */
    public @Nullable Ref ref(int index) {
        return body.getRef(index);
    }

    public List<@Nullable Ref> refs() {
        List<@Nullable Ref> refs = new ArrayList<>();
        for (int index = 0; index < refCount(); index++) refs.add(ref(index));
        return Collections.unmodifiableList(refs);
    }

    /** The same message, to be sent again. */
    public Draft asDraft() {
        Draft draft = Draft.of(body.type(), body.refCount(), body.longCount(), body.bytesCount());
        for (int field = 0; field < body.refCount(); field++) draft.setRef(field, body.getRef(field));
        for (int field = 0; field < body.longCount(); field++) draft.setLong(field, body.getLong(field));
        for (int field = 0; field < body.bytesCount(); field++) draft.setBytes(field, body.getBytes(field));
        return body.isImmutable() ? draft.immutable() : draft;
    }

    @Override
    public String toString() {
        return "a message with " + refCount() + " references";
    }
}
