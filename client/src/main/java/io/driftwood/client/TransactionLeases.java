package io.driftwood.client;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * T2: the messages that one transaction has leased.
 *
 * <ol>
 *   <li>Until it has a message, the transaction's clock stands still while it waits for one.
 *   <li>From then on the clock runs, and a further wait ends when half of the time left has gone. So a lease that lasts a little
 *       longer than the transaction's timeout outlasts its deadline, and a worker that dies keeps a message for no longer.
 *   <li>Its attempts share the leases, so a conflict sends no message back, and marks none as a repeat.
 *   <li>A commit acknowledges those that its attempt's body has taken. The rest are released when the transaction ends, which it
 *       also does if its caller gives it up.
 *   <li>One that a body could not read, and has returned without, stays leased until the deadline. So the next transactions get
 *       past it, and the caller can still take it from the exception.
 * </ol>
 */
final class TransactionLeases {
    private static final String NOT_AWAITED = "a transaction's body returned, and had neither taken the result of a"
            + " receiveAsync nor cancelled it in time. Its message would be acknowledged unseen. If cancel returns false,"
            + " or a stage that is chained to the future is cancelled or times out, join the future";
    private static final String NOT_SEEN =
            "a transaction's body returned, and nothing shows that it had the message of a"
                    + " receiveAsync: a stage that waited for it may have failed or timed out. Read the message in the body, or"
                    + " join the receive's future";

    private final HandleOwner scope;
    private final Engine engine;
    private final long timeoutNs;
    private final long firstDeadlineNs;

    /** It holds the leases, and what their messages point to. Null until a receive, and so in most transactions. */
    private @Nullable HandleOwner holder;

    private List<HeldMessage> leased = List.of();
    private Set<OfAttempt.Receiving> waiting = Set.of();
    private Map<Access.Acknowledge, Supplier<Message>> setAside = Map.of();
    private volatile Pause pause = Pause.NONE;

    /** The same for every wait, and not only those for the first message. */
    private volatile Pause idle = Pause.NONE;

    /** The future that the transaction's caller has, if it does not block. */
    private @Nullable CompletableFuture<?> call;

    /** For how long the clock has stood still, and the interval in which it does now, which may be empty. */
    private record Pause(long earlierNs, long sinceNs, long untilNs) {
        static final Pause NONE = new Pause(0, 0, 0);

        long totalNs(Engine engine) {
            if (sinceNs == untilNs) return earlierNs;
            return earlierNs + Math.min(engine.deadline(0) - sinceNs, untilNs - sinceNs);
        }
    }

    TransactionLeases(HandleOwner scope, long timeoutNs, long firstDeadlineNs) {
        this.scope = scope;
        this.engine = scope.engine;
        this.timeoutNs = timeoutNs;
        this.firstDeadlineNs = firstDeadlineNs;
    }

    /** Before the first attempt. A caller that cancels this future, or times it out, wants no message any more. */
    void endWith(CompletableFuture<?> future) {
        call = future;
    }

    /** How long it has waited for its first message, which does not count against its deadline. */
    long waitedNs() {
        return pause.totalNs(engine);
    }

    long idleNs() {
        return idle.totalNs(engine);
    }

    long deadlineNs() {
        return firstDeadlineNs + waitedNs();
    }

    private long timeLeftNs() {
        return Math.max(1, deadlineNs() - engine.deadline(0));
    }

    /** Releases those that no commit has acknowledged, as soon as none is under way. Receives that still wait then fail. */
    synchronized void releaseAll() {
        if (holder != null) holder.close();
        holder = null;
        leased = List.of();
    }

    private HandleOwner holder() {
        if (holder != null) return holder;
        HandleOwner opened = scope.forLeases();
        holder = opened;
        leased = new ArrayList<>();
        waiting = new LinkedHashSet<>();
        setAside = new LinkedHashMap<>();
        if (call != null) {
            var unused = call.whenComplete((value, failure) -> releaseAll());
        }
        return opened;
    }

    /** Whenever a wait has begun or ended. */
    private void setClock() {
        long nowNs = engine.deadline(0);
        long stillNs = 0;
        for (OfAttempt.Receiving each : waiting) stillNs = Math.max(stillNs, each.untilNs - nowNs);
        pause = new Pause(waitedNs(), nowNs, leased.isEmpty() ? nowNs + stillNs : nowNs);
        idle = new Pause(idleNs(), nowNs, nowNs + stillNs);
    }

    /** The lease is in whole seconds, so that a program's transactions can share their requests. */
    private LeaseTerms termsFor(Ref channel) {
        long leaseMs = TimeUnit.SECONDS.toMillis(TimeUnit.NANOSECONDS.toSeconds(timeoutNs) + 2);
        return new LeaseTerms(channel.id, 1, Math.min(leaseMs, Limit.MESSAGE_LEASE_MS.max()));
    }

    /** What one attempt has received, and is to acknowledge. */
    final class OfAttempt {
        private final HandleOwner owner;
        private final List<Receiving> receives = new ArrayList<>();

        /** The latest receive that each message was offered to. */
        private final Map<Access.Acknowledge, Receiving> offers = new LinkedHashMap<>();

        private final Map<Access.Acknowledge, LeasedMessage<?>> callersOwn = new LinkedHashMap<>();
        private boolean hasBodyEnded;

        OfAttempt(HandleOwner owner) {
            this.owner = owner;
        }

        CompletableFuture<Optional<Message>> receive(Ref channel, long waitNs) {
            synchronized (TransactionLeases.this) {
                Receiving receiving = new Receiving(holder(), channel.id);
                receives.add(receiving);
                HeldMessage earlier = spare(channel.id);
                if (earlier != null) receiving.result.complete(receiving.give(earlier));
                else receiving.start(channel, leased.isEmpty() ? waitNs : Math.min(waitNs, timeLeftNs() / 2));
                return receiving.result;
            }
        }

        /** The channel's earliest message that the transaction has leased, and that no receive of this attempt has. */
        private @Nullable HeldMessage spare(long channel) {
            for (HeldMessage earlier : leased) {
                Receiving offered = offers.get(earlier.acknowledgement());
                if (earlier.terms().channel() == channel && (offered == null || offered.hasDeclined())) return earlier;
            }
            return null;
        }

        /** Gives each receive that waits a message that has become spare, if there is one. The caller must not hold the lock. */
        private void serveWaiting() {
            List<Receiving> all;
            synchronized (TransactionLeases.this) {
                all = List.copyOf(waiting);
            }
            all.forEach(Receiving::takeSpare);
        }

        /** The body has the message only if the function returns, or if it takes the message from the exception. */
        <T> T read(Message message, Function<Message, T> read) {
            Receiving receiving;
            synchronized (TransactionLeases.this) {
                receiving = requireNonNull(offers.get(message.lease));
                receiving.isWithheld = true;
            }
            T value;
            try {
                value = requireNonNull(read.apply(message));
            } catch (Throwable failure) {
                if (!DriftwoodException.isFailureOfACall(failure))
                    throw new UnreadableMessageException(failure, receiving::handOver);
                receiving.isRefused = true;
                serveWaiting();
                throw failure;
            }
            receiving.handOver();
            return value;
        }

        void acknowledge(LeasedMessage<?> lease) {
            synchronized (TransactionLeases.this) {
                callersOwn.put(lease.held.acknowledgement(), lease);
            }
        }

        /**
         * When the body has returned. A message can come between the body's last look and this, so a receive that the body has left
         * open is an error whether or not one has. To release such a message instead could make the body's changes twice.
         */
        Collection<Access> acknowledgements(@Nullable Object bodysResult) {
            synchronized (TransactionLeases.this) {
                for (LeasedMessage<?> lease : callersOwn.values())
                    if (lease.released.get())
                        throw new LeaseEndedException("the message had been released before it was acknowledged");
                List<Access> all = new ArrayList<>(callersOwn.keySet());
                for (Receiving receiving : receives) {
                    AwaitedFuture<Optional<Message>> result = receiving.result;
                    boolean hasEnded = result.isDone();
                    if (hasEnded && result.isCompletedExceptionally()) continue;
                    if (!hasEnded || !result.isAwaited()) throw new BadArgumentException(NOT_AWAITED);
                    HeldMessage message = receiving.message;
                    if (message == null || receiving.hasDeclined() || receiving.isWithheld) continue;
                    if (!receiving.wasSeen(bodysResult)) throw new BadArgumentException(NOT_SEEN);
                    all.add(message.acknowledgement());
                }
                hasBodyEnded = true;
                receives.forEach(Receiving::setAsideIfUnread);
                return all;
            }
        }

        /**
         * When the body has thrown, or a shard has objected. X8: if a lease has ended, the body may have seen both its message and
         * what a rival has done for that, so the failure counts only if these checks pass.
         */
        List<Access> giveUp() {
            for (Receiving receiving : receives) receiving.result.cancel(false);
            synchronized (TransactionLeases.this) {
                hasBodyEnded = true;
                return Stream.concat(callersOwn.keySet().stream(), offers.keySet().stream())
                        .<Access>map(Access.ExpectLease::new)
                        .toList();
            }
        }

        /** Whether every lease that it acknowledges is the transaction's own, which another attempt can replace. */
        boolean canLeaseAgain() {
            synchronized (TransactionLeases.this) {
                return callersOwn.isEmpty();
            }
        }

        private final class Receiving {
            private final HandleOwner from;
            private final long channel;
            private final ReceiveCall<List<HeldMessage>> call;
            final AwaitedFuture<Optional<Message>> result = new AwaitedFuture<>(this::ended);
            long untilNs;

            @Nullable
            HeldMessage message;

            /** What its future was to be completed with. A cancel or a timeout can still come first. */
            private Optional<Message> offer = Optional.empty();

            /** Whether the body has yet to get the message from the typed layer. */
            boolean isWithheld;

            volatile boolean isRefused;

            /** Takes the message once the body has returned without it. */
            private @Nullable Supplier<Message> aside;

            Receiving(HandleOwner from, long channel) {
                this.channel = channel;
                this.from = from;
                call = new ReceiveCall.Leasing<>(from, messages -> messages);
            }

            void start(Ref channel, long waitNs) {
                untilNs = engine.deadline(waitNs);
                waiting.add(this);
                setClock();
                call.start(channel, termsFor(channel), waitNs, timeLeftNs()).whenDone((messages, failure) -> {
                    if (failure != null) result.completeExceptionally(failure);
                    else if (!keep(messages)) result.completeExceptionally(CallFuture.exception(HandleOwner.CLOSED));
                    else if (!takeSpare()) result.complete(Optional.empty());
                    if (failure == null && !messages.isEmpty() && message != messages.get(0)) serveWaiting();
                });
            }

            /** The body may also have completed the future itself. */
            boolean hasDeclined() {
                return isRefused || result.hasEndedWithout(offer);
            }

            void setAsideIfUnread() {
                HeldMessage unread = message;
                if (unread == null || !isWithheld || hasDeclined()) return;
                HandleOwner heir = engine == engine.first ? scope : from;
                aside = setAside.computeIfAbsent(
                        unread.acknowledgement(), lease -> new Receipt(from, unread).keepFor(timeLeftNs(), heir));
            }

            Message handOver() {
                synchronized (TransactionLeases.this) {
                    if (aside != null) return aside.get();
                    if (isWithheld && hasBodyEnded) throw UnreadableMessageException.takenTooLate();
                    isWithheld = false;
                    return offer.orElseThrow();
                }
            }

            boolean wasSeen(@Nullable Object bodysResult) {
                return offer.orElseThrow().isRead
                        || result.hasArrived(bodysResult)
                        || ResultSearch.finds(offer.orElseThrow(), bodysResult);
            }

            private void ended() {
                call.promise.cancel(false);
                synchronized (TransactionLeases.this) {
                    if (!waiting.isEmpty() && waiting.remove(this)) setClock();
                    if (message == null || !hasDeclined()) return;
                }
                serveWaiting();
            }

            /** False if the transaction has let go of its leases. */
            private boolean keep(List<HeldMessage> messages) {
                synchronized (TransactionLeases.this) {
                    if (from.isClosed()) return false;
                    boolean isFirst = leased.isEmpty();
                    if (messages.isEmpty()) return true;
                    leased.addAll(messages);
                    waiting.remove(this);
                    setClock();
                    if (isFirst) waiting.forEach(Receiving::cutShort);
                    return true;
                }
            }

            /** It takes the earliest, which need not be the one that its own request has brought. False if it has no message. */
            private boolean takeSpare() {
                Optional<Message> got;
                synchronized (TransactionLeases.this) {
                    if (message != null) return true;
                    HeldMessage next = result.isDone() || from.isClosed() ? null : spare(channel);
                    if (next == null) return false;
                    got = give(next);
                }
                return result.complete(got);
            }

            private void cutShort() {
                engine.afterUnrefused(timeLeftNs() / 2).whenDone((none, stopped) -> {
                    if (stopped == null) result.complete(Optional.empty());
                });
            }

            /** The attempt holds what the message points to for itself, since its handles outlast the lease. */
            Optional<Message> give(HeldMessage leasedMessage) {
                message = leasedMessage;
                offers.put(leasedMessage.acknowledgement(), this);
                engine.borrow(from);
                engine.post(() -> {
                    if (!engine.isReleased(from)) engine.program.holdEdges(owner.rootSet, leasedMessage.image(), 0);
                    owner.answered();
                });
                offer = Optional.of(new Message(owner, leasedMessage));
                return offer;
            }
        }
    }
}
