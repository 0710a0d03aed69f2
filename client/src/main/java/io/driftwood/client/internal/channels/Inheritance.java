package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.SentWrite;
import io.driftwood.wire.Fate;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the client's expired programs left stranded from one channel (T2). It asks the shard what became of their unanswered takes
 * and put-backs. The shard has fenced them first (T5), so its answer is final.
 */
final class Inheritance {
    private static final long INQUIRY_NS = 5000 * MS;
    private static final long RETRY_NS = 250 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final Runnable changed;

    /** By their places in the order of taking. */
    private final TreeMap<Integer, StrandedMessage> messages = new TreeMap<>();

    private int inquiries;

    Inheritance(ProgramLoop loop, Dispatcher dispatcher, Runnable changed) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.changed = changed;
    }

    /** Once, with the oldest first. */
    void begin(List<StrandedMessage> all) {
        for (int place = 0; place < all.size(); place++) {
            StrandedMessage message = all.get(place);
            messages.put(place, message);
            if (message.unanswered() == null || !message.canBeAskedAfter()) continue;
            inquiries++;
            inquire(place, message, message.unanswered());
        }
    }

    private void inquire(int place, StrandedMessage message, SentWrite write) {
        dispatcher.submit(new Inquiry(place, message, write), loop.now() + INQUIRY_NS);
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    boolean isInquiring() {
        return inquiries > 0;
    }

    List<StrandedMessage> all() {
        return List.copyOf(messages.values());
    }

    void clear() {
        messages.clear();
    }

    private final class Inquiry extends Request {
        private final int place;
        private final StrandedMessage message;
        private final SentWrite write;

        Inquiry(int place, StrandedMessage message, SentWrite write) {
            super(17);
            this.place = place;
            this.message = message;
            this.write = write;
            op(Op.GET_FATE);
            ops.i32(write.program()).i64(write.frame()).i32(write.index());
            onlyAt(Refs.shard(message.channel()));
        }

        @Override
        protected void onReply(Reader in) {
            Fate fate = Fate.read(in);
            byte[] image = message.image();
            if (fate == Fate.FORGOTTEN) stayInDoubt();
            else if (image == null) found(fate == Fate.DONE ? TakenMessage.readImage(in) : null);
            else found(fate == Fate.DONE ? null : image);
        }

        /** @param image what is out of the channel, if anything is */
        private void found(byte @Nullable [] image) {
            end(image == null ? null : StrandedMessage.of(message.channel(), image, null));
        }

        private void stayInDoubt() {
            var inDoubt = new StrandedMessage(message.channel(), message.image(), SentWrite.FORGOTTEN, false);
            end(message.isReported() ? null : inDoubt);
        }

        private void end(@Nullable StrandedMessage left) {
            if (left == null) messages.remove(place);
            else messages.put(place, left);
            inquiries--;
            changed.run();
        }

        @Override
        protected void onFailure(CallFailure failure) {
            CallFailure.Kind kind = failure.kind();
            if (kind == CallFailure.Kind.BROKEN || kind == CallFailure.Kind.BAD_ARGUMENT) stayInDoubt();
            else loop.after(RETRY_NS, () -> inquire(place, message, write));
        }
    }
}
