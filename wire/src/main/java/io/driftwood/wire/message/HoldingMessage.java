package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Salvages.Hold;
import io.driftwood.wire.Writer;

/** H10: a shard has finished the last step of a salvage that holds, and says how much it has. From protocol version 11. */
public record HoldingMessage(StepDoneMessage done, Hold hold) implements MessageBody {
    public static HoldingMessage read(Reader in) {
        return new HoldingMessage(StepDoneMessage.read(in), Hold.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.HOLDING;
    }

    @Override
    public void write(Writer out) {
        done.write(out);
        hold.write(out);
    }
}
