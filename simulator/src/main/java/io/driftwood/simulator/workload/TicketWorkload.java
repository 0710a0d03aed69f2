package io.driftwood.simulator.workload;

import io.driftwood.client.NoTicketException;
import io.driftwood.client.Ref;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** References that travel between programs as bytes: good once, and for as long as was stated (T2). */
final class TicketWorkload {
    private static final int LASTING_MS = 3_600_000;

    private final World world;
    private final List<Ticket> unredeemed = new ArrayList<>();
    private final List<Ticket> spent = new ArrayList<>();

    private record Ticket(byte[] bytes, long object, long goodUntilNs, boolean lasting) {}

    TicketWorkload(World world) {
        this.world = world;
    }

    void issue(SimulatedProgram program, Ref ref) {
        int lifeMs = program.random.oneOf(30, 400, LASTING_MS, LASTING_MS);
        // A shard's clock counts whole milliseconds.
        long goodUntilNs = world.nowNs() + (lifeMs - 1) * World.MS;
        long object = ref.id();
        program.start(new WorkloadCall<>(
                        "issue a ticket", scope -> scope.async().issueTicket(ref, Duration.ofMillis(lifeMs)), ref)
                .whenDone(bytes -> unredeemed.add(new Ticket(bytes, object, goodUntilNs, lifeMs == LASTING_MS))));
    }

    /** Returns false if there is none to redeem. */
    boolean redeem(SimulatedProgram program) {
        if (!spent.isEmpty() && program.random.chance(10)) {
            Ticket again = program.random.pick(spent);
            program.start(
                    new WorkloadCall<>("redeem again", scope -> scope.async().redeem(again.bytes))
                            .whenDone(ref -> world.fail("a ticket was redeemed twice", ref.toString())));
            return true;
        }
        if (unredeemed.isEmpty()) return false;
        Ticket ticket = unredeemed.remove(program.random.nextInt(unredeemed.size()));
        program.start(new WorkloadCall<>("redeem", scope -> scope.async().redeem(ticket.bytes))
                .whenDone(ref -> {
                    if (ref.id() != ticket.object) world.fail("a ticket gave another object", ref.toString());
                    spent.add(ticket);
                    program.keep(ref);
                })
                .whenRefused(why -> {
                    if (!(why instanceof NoTicketException)) unredeemed.add(ticket);
                    else if (world.nowNs() < ticket.goodUntilNs)
                        world.fail("a ticket ended early", Refs.format(ticket.object));
                }));
        return true;
    }

    void forEachHeld(ObjLongConsumer<Object> holder) {
        for (Ticket ticket : unredeemed) if (ticket.lasting) holder.accept("a ticket", ticket.object);
    }
}
