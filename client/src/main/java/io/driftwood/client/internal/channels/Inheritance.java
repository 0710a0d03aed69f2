package io.driftwood.client.internal.channels;

import static io.driftwood.client.internal.common.ProgramLoop.MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.AdminClient;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.SentWrite;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Fate;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the client's expired programs left stranded from one channel (T2). It asks the shard what became of their unanswered takes
 * and put-backs. The shard has fenced them first (T5), so its answer is final.
 *
 * <p>It also takes over what the messages point to, if the coordinator says that this has been kept (Q5). Once it is no longer
 * {@link #isInquiring inquiring}, the holder of each message that points to objects is this program, or nobody.
 */
final class Inheritance {
    private static final long INQUIRY_NS = 5000 * MS;
    private static final long RETRY_NS = 250 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final AdminClient admin;
    private final ProgramRoots roots;
    private final IntSupplier program;
    private final Runnable changed;

    /** By their places in the order of taking. */
    private final TreeMap<Integer, StrandedMessage> messages = new TreeMap<>();

    /** The places of those whose holder is still an expired program. */
    private final Set<Integer> bequeathed = new TreeSet<>();

    /** The expired programs that the coordinator is being asked about. */
    private final Set<Integer> askedAbout = new TreeSet<>();

    /** What holds the references that it has taken over. */
    private @Nullable RootSet takenOver;

    private int inquiries;

    Inheritance(
            ProgramLoop loop,
            Dispatcher dispatcher,
            AdminClient admin,
            ProgramRoots roots,
            IntSupplier program,
            Runnable changed) {
        this.admin = admin;
        this.roots = roots;
        this.program = program;
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.changed = changed;
    }

    /** Once, with the oldest first. */
    void begin(List<StrandedMessage> all) {
        for (int place = 0; place < all.size(); place++) {
            StrandedMessage message = all.get(place);
            messages.put(place, message);
            if (message.holder() != StrandedMessage.NOBODY) bequeathed.add(place);
            askForObjects(place);
            if (message.unanswered() == null || !message.canBeAskedAfter()) continue;
            inquiries++;
            inquire(place, message, message.unanswered());
        }
    }

    private void inquire(int place, StrandedMessage message, SentWrite write) {
        dispatcher.submit(new Inquiry(place, message, write), loop.now() + INQUIRY_NS);
    }

    private void askForObjects(int place) {
        StrandedMessage message = messages.get(place);
        if (message == null || !message.pointsToObjects() || !bequeathed.contains(place)) return;
        // In a turn of its own, since a question can fail at once.
        if (askedAbout.add(message.holder())) loop.after(0, new Succession(message.holder())::ask);
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    boolean isInquiring() {
        return inquiries > 0 || !askedAbout.isEmpty();
    }

    List<StrandedMessage> all() {
        return List.copyOf(messages.values());
    }

    void clear() {
        messages.clear();
    }

    /** Not in {@link #clear}: whoever is given the messages must hold their references first. */
    void letGoIfEmpty() {
        if (takenOver == null || !isEmpty()) return;
        roots.release(takenOver);
        takenOver = null;
    }

    /** Q5: the question whether what an expired program held is still whole. */
    private final class Succession implements Caller<byte[]> {
        private final int expired;
        private final long deadlineNs = loop.now() + INQUIRY_NS;

        Succession(int expired) {
            this.expired = expired;
        }

        void ask() {
            admin.ask(null, AdminCommand.INHERIT.word(), String.valueOf(expired).getBytes(UTF_8), deadlineNs, this);
        }

        @Override
        public boolean done(byte @Nullable [] answer) {
            if (answer == null || answer.length != Long.BYTES) end(false);
            // A later cycle has overtaken the answer, and may have a report without these references.
            else if (roots.isPastCycle(Bytes.i64(answer, 0))) ask();
            else end(true);
            return true;
        }

        @Override
        public void failed(CallFailure failure) {
            if (loop.ended() != null) return;
            if (failure.kind() == CallFailure.Kind.REFUSED && loop.now() - deadlineNs < 0)
                loop.after(RETRY_NS, this::ask);
            else end(false);
        }

        private void end(boolean isWhole) {
            for (var entry : messages.entrySet()) {
                StrandedMessage message = entry.getValue();
                byte[] image = message.image();
                if (image == null || message.holder() != expired || !bequeathed.remove(entry.getKey())) continue;
                if (isWhole) hold(image);
                entry.setValue(message.heldBy(isWhole ? program.getAsInt() : StrandedMessage.NOBODY));
            }
            askedAbout.remove(expired);
            changed.run();
        }

        private void hold(byte[] image) {
            if (takenOver == null) takenOver = new RootSet();
            roots.holdEdges(takenOver, image, 0);
        }

        @Override
        public void overdue(String why) {}

        @Override
        public boolean hasGivenUp() {
            return false;
        }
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
            // The holder may have changed since the question left.
            int holder = Objects.requireNonNull(messages.get(place)).holder();
            end(image == null ? null : StrandedMessage.of(message.channel(), image, null, holder));
        }

        private void stayInDoubt() {
            var inDoubt = new StrandedMessage(
                    message.channel(), message.image(), SentWrite.FORGOTTEN, false, StrandedMessage.NOBODY);
            bequeathed.remove(place);
            end(message.isReported() ? null : inDoubt);
        }

        private void end(@Nullable StrandedMessage left) {
            if (left == null) messages.remove(place);
            else messages.put(place, left);
            askForObjects(place);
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
