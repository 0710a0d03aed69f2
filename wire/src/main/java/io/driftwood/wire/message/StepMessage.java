package io.driftwood.wire.message;

import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The coordinator asks a shard to take a step of a founding. It asks again until a {@link StepDoneMessage} answers. */
public record StepMessage(int step, FoundingPhase phase) implements MessageBody {
    public static StepMessage read(Reader in) {
        return new StepMessage(in.i32(), FoundingPhase.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.STEP;
    }

    @Override
    public void write(Writer out) {
        out.i32(step).code(phase);
    }
}
