package io.driftwood.gateway;

import io.driftwood.admin.json.Json;
import io.driftwood.client.Draft;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.LeasedMessage;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The calls on channels. */
final class ChannelCalls {
    private record Leased(LeasedMessage<Message> lease) implements Numbering.Closing {
        @Override
        public void close() {
            lease.release();
        }
    }

    private ChannelCalls() {}

    static void open(RpcCall call) {
        Work work = Work.of(call);
        Place place = Optional.ofNullable(ObjectCalls.placeIn(work, call)).orElse(Place.anywhere());
        int capacity = Math.clamp(call.whole("capacity"), Integer.MIN_VALUE, Integer.MAX_VALUE);
        call.write(
                () -> work.scope().raw().openChannel(place, capacity), made -> work.handle(made, HeapType.ANY, null));
    }

    static void send(RpcCall call) {
        Work work = Work.of(call);
        Ref channel = work.held(call.json("channel")).ref;
        Draft message = work.reader()
                .record("message", HeapType.ANY, call.json("message"))
                .draft();
        call.write(() -> {
            if (work.context() instanceof TypedTransaction tx) tx.raw().send(channel, message);
            else work.scope().raw().send(channel, message);
        });
    }

    /** The caller is {@link Offer offered} the message. */
    static void receive(RpcCall call) throws InterruptedException {
        Work work = Work.of(call);
        Ref channel = work.held(call.json("channel")).ref;
        Duration timeout = call.seconds("timeout");
        var offer = new Offer();
        Function<Message, Offer> handOver = found -> offer.make(call, work.table().number, textOf(work, found));
        try {
            Optional<Offer> taken = work.context() instanceof TypedTransaction tx
                    ? tx.raw().receive(channel, timeout, handOver)
                    : work.scope().raw().receive(channel, timeout, CompletableFuture::completedFuture, handOver);
            if (taken.isEmpty()) call.replyWith(null);
        } catch (DriftwoodException notReceived) {
            if (!offer.isMade) throw notReceived;
        } finally {
            offer.receiveHasEnded();
        }
    }

    private static String textOf(Work work, Message message) {
        return Json.text(out -> work.writer().object(message.view(), HeapType.ANY, out));
    }

    static void lease(RpcCall call) throws InterruptedException {
        Work work = Work.of(call);
        List<LeasedMessage<Message>> leases = work.scope()
                .raw()
                .lease(
                        work.held(call.json("channel")).ref,
                        Math.clamp(call.whole("most"), Integer.MIN_VALUE, Integer.MAX_VALUE),
                        call.seconds("seconds"),
                        call.seconds("timeout"));
        try {
            call.reply(out -> {
                out.writeStartArray();
                for (LeasedMessage<Message> lease : leases) {
                    out.writeStartObject();
                    out.writeNumberField("lease", call.numbers().add(work.table().number, new Leased(lease)));
                    out.writeNumberField("attempt", lease.attempt());
                    try {
                        String message = textOf(work, lease.message());
                        out.writeFieldName("message");
                        out.writeRawValue(message);
                    } catch (WrongTypeException untyped) {
                        out.writeStringField("unreadable", untyped.getMessage());
                    }
                    out.writeEndObject();
                }
                out.writeEndArray();
            });
        } catch (RuntimeException e) {
            leases.forEach(LeasedMessage::release);
            throw e;
        }
    }

    static void acknowledge(RpcCall call) {
        Work work = Work.of(call);
        List<LeasedMessage<Message>> leases = call.list("leases").stream()
                .map(number -> call.numbers().get(RpcCall.wholeIn(number, "a lease"), Leased.class, "the lease").lease)
                .toList();
        call.write(() -> {
            if (work.context() instanceof TypedTransaction tx) leases.forEach(tx::acknowledge);
            else work.scope().acknowledge(leases);
        });
    }
}
