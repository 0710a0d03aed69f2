package io.driftwood.wire.message;

import io.driftwood.wire.Findings;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A shard has finished a step of a founding, and its log has all that the step changed. */
public record StepDoneMessage(int shard, int step, Findings findings) implements MessageBody {
    public static StepDoneMessage read(Reader in) {
        return new StepDoneMessage(in.u16(), in.i32(), Findings.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.STEP_DONE;
    }

    @Override
    public void write(Writer out) {
        findings.write(out.u16(shard).i32(step));
    }
}
