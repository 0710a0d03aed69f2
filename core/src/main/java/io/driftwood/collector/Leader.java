package io.driftwood.collector;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.wire.Writer;
import java.util.function.Consumer;

/** The collector's work that only a shard's leader does. It lasts for one term. */
public final class Leader implements Participant {
    /** With two or three references in an object, the heap is marked by the time that it has grown by a ninth. */
    private static final long WORK_PER_ALLOCATION = 30;

    /** However little is allocated, a busy loop gives collection about a tenth of its time. */
    private static final long NS_PER_LEAST_WORK = 400;

    /** Tracing looks at the clock after each step. Code that is not compiled yet takes ten times as long. */
    private static final int STEP_WORK = 512;

    private static final long SLICE_NS = 300_000;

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
    private long allocatedAtSlice;

    Leader(
            Heap heap,
            CycleState state,
            Owner owner,
            Proposer log,
            Surroundings around,
            Counters counters,
            Account loans) {
        this.heap = heap;
        this.state = state;
        this.log = log;
        this.loop = around.loop();
        this.sliceWork = around.settings().sliceWork();
        this.counters = counters;
        this.alarm = new Alarm(loop);
        this.marker = new Marker(heap, state, owner, log, around, counters);
        this.sweeper = new Sweeper(heap, state, marker, log, around);
        this.local = new LocalCollector(heap, state, owner, log, around.settings(), loans, loop.nanoTime());
        if (state.phase == Phase.TRACING) marker.begin();
    }

    @Override
    public void command(Command command, long verdictTerm, Consumer<Answer> reply) {
        boolean mustBeLogged = switch (command) {
            case Command.Poll _ -> false;
            case Command.Open _ -> true;
            case Command.Arm arm -> {
                if (arm.cycle() > state.cycle) sweeper.armed();
                yield arm.cycle() > state.cycle;
            }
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
        if (state.opening || verdictTerm == log.term()) sweeper.begin(loop.nanoTime());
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
    public void receiveMarks(long cycle, long[] refs, int count, Runnable acknowledge) {
        marker.receive(cycle, refs, count, acknowledge);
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
     * Does at most one slice of collection, and returns whether it did. A request passes through many turns, and waits
     * for a slice in each, so the work is spread as thinly as will keep up with allocation.
     */
    public boolean slice() {
        long startNs = loop.nanoTime();
        long startCpuNs = loop.cpuTime(startNs);
        long due = Math.max(
                WORK_PER_ALLOCATION * (heap.allocated() - allocatedAtSlice),
                (startNs - sliceEndNs) / NS_PER_LEAST_WORK);
        int budget = Math.clamp(due, Math.ceilDiv(sliceWork, 32), sliceWork);
        allocatedAtSlice = heap.allocated();
        boolean worked = step(budget, startNs);
        for (int left = budget - STEP_WORK; left > 0 && worked && goesOn(startNs); left -= STEP_WORK)
            step(left, startNs);
        sliceEndNs = worked ? loop.nanoTime() : startNs;
        if (worked) counters.slice(startNs, sliceEndNs, loop.cpuTime(sliceEndNs) - startCpuNs);
        return worked;
    }

    private boolean step(int budget, long nowNs) {
        return marker.slice(Math.min(budget, STEP_WORK), nowNs, alarm)
                || sweeper.slice(sliceWork / 16 + 1, nowNs, alarm)
                || local.slice(Math.min(budget, STEP_WORK), nowNs, alarm);
    }

    private boolean goesOn(long startNs) {
        return (marker.canScan() || local.isTracing()) && loop.nanoTime() - startNs < SLICE_NS;
    }
}
