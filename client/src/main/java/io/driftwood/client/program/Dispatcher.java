package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.client.program.Failure.Kind;
import io.driftwood.client.program.Request.Use;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request's life: to its shard, round again while the shard says "not here" or "not now", and to its end. Each new
 * try follows a recorded result that had no effect, and goes in a new frame, so the request runs at most once (R5).
 */
final class Dispatcher {
    private static final long MOST_BACKOFF_NS = 64 * MS;

    private static final long MAP_WAIT_NS = 1000 * MS;
    private static final int APART = -1;

    private final Program program;

    Dispatcher(Program program) {
        this.program = program;
    }

    /** Takes a request on, and sends it after a delay. */
    void submit(Request request, long deadlineNs, long delayNs) {
        Failure ended = program.ended();
        if (ended != null) {
            request.onFailure(ended);
            return;
        }
        request.startNs = program.now();
        request.deadlineNs = deadlineNs;
        program.roots.add(request);
        if (request.sendsTo != Refs.NULL) program.channels.send(request);
        else if (delayNs == 0) dispatch(request);
        else program.after(delayNs, () -> dispatch(request));
    }

    void dispatch(Request request) {
        int shard = aim(request);
        if (shard == APART) {
            gather(request);
            return;
        }
        if (shard == Placement.NONE) shard = program.placement.choose(request.where);
        if (shard == Placement.NONE) {
            program.atlas.refresh();
            Failure nowhere = program.placement.explain(request.where);
            if (program.now() - request.startNs > MAP_WAIT_NS) fail(request, nowhere);
            else retry(request, null, nowhere);
            return;
        }
        for (int i = 0; i < request.size(); i++)
            if (request.use(i) == Use.VALUE && Refs.shard(request.get(i)) != shard)
                program.notices.export(request.get(i));
        Limit limit = program.lanes.get(shard).offer(request);
        if (limit != null) fail(request, Failure.refused("shard " + shard + ": " + limit.reached()));
    }

    /** Points each target at where it was last seen, and returns their shard: NONE without targets, or APART. */
    private int aim(Request request) {
        int shard = Placement.NONE;
        for (int i = 0; i < request.size(); i++) {
            if (request.use(i) != Use.TARGET) continue;
            long location = program.hints.locationOf(request.get(i));
            if (shard != Placement.NONE && shard != Refs.shard(location)) return APART;
            shard = Refs.shard(location);
            request.aim(i, location);
        }
        return shard;
    }

    /** The targets seem to be on different shards. They may have migrated to one, so find out before saying so. */
    private void gather(Request request) {
        if (request.located) {
            fail(request, Failure.badArgument("the objects that a batch works on must be on one shard"));
            return;
        }
        request.located = true;
        Set<Long> targets = new LinkedHashSet<>();
        for (int i = 0; i < request.size(); i++) if (request.use(i) == Use.TARGET) targets.add(request.get(i));
        Caller<Long> all = new Caller<>() {
            private int missing = targets.size();

            @Override
            public boolean done(@Nullable Long location) {
                if (--missing == 0 && !request.released) dispatch(request);
                return true;
            }

            @Override
            public void failed(Failure failure) {
                fail(request, failure);
            }

            @Override
            public void overdue(String why) {}

            @Override
            public boolean hasGivenUp() {
                return request.released;
            }
        };
        for (long target : targets) program.locate(target, request.deadlineNs, all);
    }

    void settle(Request request, Lane lane, Outcome outcome, Reader in) {
        try {
            if (outcome == Outcome.OK) {
                request.onReply(in);
                end(request, true);
            } else {
                request.sent = false;
                turnedDown(request, lane, outcome, in);
            }
        } catch (MalformedException e) {
            fail(request, new Failure(Kind.BROKEN, "shard " + lane.shard + " gave a bad reply: " + e.getMessage()));
        }
    }

    private void turnedDown(Request request, Lane lane, Outcome outcome, Reader in) {
        switch (outcome) {
            case MOVED -> {
                long home = request.targetAimedAt(in.i64());
                long location = in.i64();
                if (home != Refs.NULL) program.hints.put(home, location);
                request.located = false;
                redirect(request, lane);
            }
            case FREED -> {
                long missing = in.i64();
                long home = request.targetAimedAt(missing);
                if (home == Refs.NULL || home == missing) {
                    fail(request, new Failure(Kind.FREED, Refs.format(missing) + " names no object"));
                } else {
                    // The object moved on, and its forwarder here has been collected. The one at its home has not.
                    program.hints.forget(home);
                    request.located = false;
                    redirect(request, lane);
                }
            }
            case FROZEN -> retryAfterMove(request, lane, "the object is being migrated");
            case BUSY -> {
                String why = in.hasMore() ? ": " + in.string() : "";
                retry(request, lane, Failure.refused("shard " + lane.shard + " is busy" + why));
            }
            case CHANNEL_FULL -> {
                String why = "the channel is full" + (in.hasMore() ? ", at its capacity of " + in.i64() : "");
                retry(request, lane, new Failure(Kind.CHANNEL_FULL, why));
            }
            case HEAP_FULL -> {
                lane.fullAtNs = program.now();
                String limit = in.hasMore() ? ", at its limit of " + in.i64() + " bytes" : "";
                Failure full = new Failure(Kind.HEAP_FULL, "shard " + lane.shard + " is full" + limit);
                // A collection is probably under way, so give it half of the call's time.
                if (program.now() - request.startNs < request.deadlineNs - program.now()) retry(request, lane, full);
                else fail(request, full);
            }
            case CONFLICT -> fail(request, new Failure(Kind.CONFLICT, "an expectation of the batch did not hold"));
            case NO_TICKET -> fail(request, new Failure(Kind.NO_TICKET, "the ticket is spent, or its life has ended"));
            case WRONG_TYPE -> fail(request, new Failure(Kind.WRONG_TYPE, in.string()));
            case BAD_ARGUMENT -> fail(request, Failure.badArgument(in.string()));
            case OK -> throw new AssertionError(outcome);
        }
    }

    /** Others filled the reply before its turn came. That is progress, so it does not back off. */
    void crowdedOut(Request request, Lane lane) {
        request.sent = false;
        if (request.sendsTo == Refs.NULL && program.now() - request.deadlineNs < 0) dispatch(request);
        else retry(request, lane, Failure.refused("shard " + lane.shard + " is busy"));
    }

    private void redirect(Request request, Lane lane) {
        if (request.retries < 4 && program.now() - request.deadlineNs < 0) {
            request.retries++;
            dispatch(request);
        } else {
            retryAfterMove(request, lane, "the object keeps moving");
        }
    }

    private void retryAfterMove(Request request, Lane lane, String why) {
        retry(request, lane, Failure.refused(why), Migration.pauseNs(program.now() - request.startNs, MOST_BACKOFF_NS));
    }

    private void retry(Request request, @Nullable Lane lane, Failure ifTooLate) {
        retry(request, lane, ifTooLate, MOST_BACKOFF_NS);
    }

    private void retry(Request request, @Nullable Lane lane, Failure ifTooLate, long mostBackoffNs) {
        long backoffNs = Math.min(mostBackoffNs, MS / 2 << Math.min(request.retries++, 16));
        // A try that begins at the last moment would turn a plain refusal into an unknown outcome.
        long marginNs = Math.min(200 * MS, (request.deadlineNs - request.startNs) / 4);
        if (program.now() + backoffNs + marginNs - request.deadlineNs >= 0) {
            fail(request, ifTooLate);
        } else if (request.sendsTo != Refs.NULL) {
            program.channels.sendAgain(request, backoffNs, ifTooLate);
        } else {
            if (lane != null) lane.parked++;
            program.after(backoffNs, () -> {
                if (lane != null) lane.parked--;
                dispatch(request);
            });
        }
    }

    void fail(Request request, Failure failure) {
        if (request.released) return;
        end(request, false);
        request.onFailure(request.sent && request.writes ? failure.afterSending() : failure);
    }

    private void end(Request request, boolean ran) {
        program.roots.release(request);
        program.notices.pollSoon();
        if (request.sendsTo != Refs.NULL) program.channels.sent(request, ran);
    }
}
