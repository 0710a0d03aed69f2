package io.driftwood.collector;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.function.Consumer;

/** The collector's work that only a shard's leader does. It lasts for one term. */
public final class Leader implements Participant {
    /** Roughly what it takes to visit an object or a reference. */
    private static final long NS_PER_WORK = 30;

    private final Heap heap;
    private final CycleState state;
    private final Proposer log;
    private final Loop loop;
    private final int sliceWork;
    private final Counters counters;
    private final Alarm alarm;
    private final Sweeper sweeper;
    final Marker marker;
    final LocalCollector local;
    private long sliceEndNs;

    Leader(Heap heap, CycleState state, Owner owner, Proposer log, Surroundings around, Counters counters) {
        this.heap = heap;
        this.state = state;
        this.log = log;
        this.loop = around.loop();
        this.sliceWork = around.settings().sliceWork();
        this.counters = counters;
        this.alarm = new Alarm(loop);
        this.marker = new Marker(heap, state, log, around, counters);
        this.sweeper = new Sweeper(heap, state, marker, log);
        this.local = new LocalCollector(heap, state, owner, log, around.settings(), loop.nanoTime());
        if (state.phase == Phase.TRACING) marker.begin();
    }

    @Override
    public void command(Command command, long verdictTerm, Consumer<Answer> reply) {
        boolean mustBeLogged = switch (command) {
            case Command.Poll _ -> false;
            case Command.Open _ -> true;
            case Command.Arm arm -> arm.cycle() > state.cycle;
            case Command.Trace trace -> trace.cycle() == state.cycle && state.phase == Phase.ARMED;
            case Command.Sweep sweep -> {
                if (sweep.cycle() == state.cycle && !state.phase.isOver()) sweep(verdictTerm);
                yield false;
            }
        };
        // G5: a deposed leader would call itself quiet, knowing nothing of the marks that its successor has taken.
        Runnable answer = () -> log.confirm(() -> reply.accept(answer()));
        if (!mustBeLogged) answer.run();
        else if (propose(command)) log.afterApply(answer);
    }

    private boolean propose(Command command) {
        Writer bytes = new Writer();
        command.write(bytes);
        Writer record = Step.COMMAND.begin(log, bytes.length());
        if (record == null) return false;
        record.raw(bytes.array(), 0, bytes.length());
        log.endRecord();
        return true;
    }

    private void sweep(long verdictTerm) {
        // G6. The verdict is about one leader's mark bits. A later leader may have rebuilt only part of them.
        if (state.opening || verdictTerm == log.term()) sweeper.begin();
        else sweeper.proposeEnd(Phase.GAVE_UP);
    }

    private Answer answer() {
        return new Answer(
                heap.shard(),
                log.term(),
                state.cycle,
                state.phase,
                marker.work(),
                marker.isQuiet(),
                state.kept.id(),
                heap.objects(),
                heap.bytes(),
                heap.allocated());
    }

    /** G4: takes a counted list of references, from a program or a shard. */
    public void receiveMarks(long cycle, Reader refs, Runnable acknowledge) {
        marker.receive(cycle, refs, acknowledge);
    }

    public void marksAcknowledged(int destination, long cycle, long token) {
        marker.acknowledged(destination, cycle, token);
    }

    public Loans loansTo(int program) {
        return local.loansTo(program);
    }

    /** A write or a notice may have left garbage for a local collection. */
    public void noteChange() {
        local.noteChange();
    }

    /** Q3: asks the log to forget the horizon. Returns false if there is no room just now. */
    public boolean proposeToForgetHorizon() {
        if (Step.FORGET.begin(log, 0) == null) return false;
        log.endRecord();
        return true;
    }

    /**
     * Does at most one slice of collection, and returns whether it did. A request passes through many turns, so a slice
     * is kept to about half of what the rest of the turn took: short when the loop is quick, and still a third of the
     * time when it is swamped.
     */
    public boolean slice() {
        long startNs = loop.nanoTime();
        int budget = Math.clamp((startNs - sliceEndNs) / (2 * NS_PER_WORK), Math.ceilDiv(sliceWork, 8), sliceWork);
        boolean worked =
                marker.slice(budget, startNs, alarm) || sweeper.slice(budget) || local.slice(budget, startNs, alarm);
        sliceEndNs = worked ? loop.nanoTime() : startNs;
        if (worked) counters.slice(startNs, sliceEndNs);
        return worked;
    }
}
