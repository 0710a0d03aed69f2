package io.driftwood.client;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * T2: the messages that one transaction has leased. Its attempts share them, so a conflict sends none back to its channel, and
 * marks none as a repeat. Each attempt's commit acknowledges those that it was given, and the rest are released at the end.
 */
final class TransactionLeases {
    private final Engine engine;
    private final long timeoutNs;

    /** It holds the leases, and what their messages point to. Null while there are none, as in most transactions. */
    private @Nullable HandleOwner holder;

    private List<HeldMessage> leased = List.of();
    private volatile long waitedNs;

    TransactionLeases(Engine engine, long timeoutNs) {
        this.engine = engine;
        this.timeoutNs = timeoutNs;
    }

    /** How long it has waited for messages, which does not count against its deadline. */
    long waitedNs() {
        return waitedNs;
    }

    /** Releases those that no commit has acknowledged, as soon as none is under way. */
    synchronized void releaseAll() {
        if (holder != null) holder.close();
        holder = null;
        leased = List.of();
    }

    /**
     * A lease outlasts the transaction's deadline by a little, so a worker that dies or hangs keeps a message for no longer.
     * It is in whole seconds, so that a program's transactions can share their requests.
     */
    private LeaseTerms termsFor(Ref channel) {
        long leaseMs = TimeUnit.SECONDS.toMillis(TimeUnit.NANOSECONDS.toSeconds(timeoutNs) + 2);
        return new LeaseTerms(channel.id, 1, Math.min(leaseMs, Limit.MESSAGE_LEASE_MS.max()));
    }

    /** What one attempt has received, and is to acknowledge. */
    final class OfAttempt {
        private final HandleOwner owner;
        private final List<Receiving> receives = new ArrayList<>();
        private final Set<Access> given = new HashSet<>();
        private final Set<Access> callersOwn = new LinkedHashSet<>();

        OfAttempt(HandleOwner owner) {
            this.owner = owner;
        }

        CompletableFuture<Optional<Message>> receive(Ref channel, long waitNs, long timeLeftNs) {
            synchronized (TransactionLeases.this) {
                if (holder == null) {
                    holder = HandleOwner.scoped(engine);
                    leased = new ArrayList<>();
                }
                Receiving receiving = new Receiving(holder, waitNs);
                receives.add(receiving);
                for (HeldMessage earlier : leased) {
                    if (earlier.terms().channel() != channel.id || given.contains(earlier.acknowledgement())) continue;
                    receiving.call.promise.complete(receiving.give(earlier));
                    return receiving.call.promise;
                }
                return receiving.call.start(channel, termsFor(channel), waitNs, Math.max(1, timeLeftNs));
            }
        }

        void acknowledge(LeasedMessage<?> lease) {
            synchronized (TransactionLeases.this) {
                callersOwn.add(lease.held.acknowledgement());
            }
        }

        /** When the body has ended. A receive that was cancelled, or is still waiting, has given it nothing. */
        Collection<Access> acknowledgements() {
            for (Receiving receiving : receives) receiving.call.promise.cancel(false);
            synchronized (TransactionLeases.this) {
                List<Access> all = new ArrayList<>(callersOwn);
                for (Receiving receiving : receives) {
                    HeldMessage message = receiving.message;
                    if (message != null && receiving.hasGivenMessage()) all.add(message.acknowledgement());
                }
                return all;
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
            private final long waitNs;
            private final long startNs = engine.deadline(0);
            final ReceiveCall<Optional<Message>> call;

            @Nullable
            HeldMessage message;

            Receiving(HandleOwner from, long waitNs) {
                this.from = from;
                this.waitNs = waitNs;
                call = new ReceiveCall.Leasing<>(from, this::came);
            }

            /** A caller can also complete the future itself, as a timeout does. */
            boolean hasGivenMessage() {
                return !call.promise.isCompletedExceptionally()
                        && call.promise.join().isPresent();
            }

            /** On the loop. */
            private Optional<Message> came(List<HeldMessage> messages) {
                synchronized (TransactionLeases.this) {
                    // The call releases the message of one that has just been cancelled, and so does its holder's
                    // close.
                    if (call.promise.isDone() || holder != from) return Optional.empty();
                    waitedNs += Math.min(waitNs, engine.deadline(0) - startNs);
                    leased.addAll(messages);
                    return messages.isEmpty() ? Optional.empty() : give(messages.get(0));
                }
            }

            /** The attempt holds what the message points to for itself, since its handles outlast the lease. */
            Optional<Message> give(HeldMessage leasedMessage) {
                message = leasedMessage;
                given.add(leasedMessage.acknowledgement());
                engine.post(() -> {
                    if (!from.rootSet.isReleased()) engine.program.holdEdges(owner.rootSet, leasedMessage.image(), 0);
                });
                return Optional.of(new Message(owner, leasedMessage));
            }
        }
    }
}
