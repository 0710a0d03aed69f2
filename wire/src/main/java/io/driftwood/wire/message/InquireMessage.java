package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.List;

/** A shard has held these transactions' locks for too long, and asks their home to decide (X7). Deliveries answer it. */
public record InquireMessage(int participant, List<TransactionId> transactions) implements MessageBody {
    public static InquireMessage read(Reader in) {
        return new InquireMessage(in.u16(), in.list(TransactionId::read));
    }

    @Override
    public MessageType type() {
        return MessageType.INQUIRE;
    }

    @Override
    public void write(Writer out) {
        out.u16(participant).list(transactions, TransactionId::write);
    }
}
