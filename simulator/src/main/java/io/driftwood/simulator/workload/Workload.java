package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.Options;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.Ghosts;
import io.driftwood.simulator.check.Holders;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.world.Dice;
import io.driftwood.simulator.world.Frame;
import io.driftwood.simulator.world.Host;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/** The programs of one run. Each that ends is replaced. */
public final class Workload implements Holders {
    private static final long ROLL_CALL_NS = 200 * MS;
    static final int LONG_LEASE_MS = 600_000;

    final World world;
    final Cluster cluster;
    final Ghosts ghosts;
    final Habits habits;
    private final Net net;
    private final Dice dice;
    private final Fixtures fixtures;
    private final Registers registers;
    private final Mail mail;
    private final Tickets tickets;
    private final ShellGame shellGame;
    private final List<Program> programs = new ArrayList<>();
    private final Map<Host, Pace> paces = new LinkedHashMap<>();
    LongConsumer receiving = _ -> {};
    private long longestCallNs;
    private boolean stopped;
    private boolean audited;

    public Workload(World world, Net net, Dice dice, Cluster cluster, Ghosts ghosts, Habits habits) {
        this.world = world;
        this.net = net;
        this.dice = dice;
        this.cluster = cluster;
        this.ghosts = ghosts;
        this.habits = habits;
        this.fixtures = new Fixtures(world);
        this.registers = new Registers(world, fixtures, habits.migratePercent());
        this.mail = new Mail(world, fixtures);
        this.tickets = new Tickets(world);
        this.shellGame = new ShellGame(this, mail, tickets);
        net.tapArrivals(this::burstAtReports);
        world.after(0, this::replaceTheEnded);
    }

    private void replaceTheEnded() {
        if (stopped) return;
        for (int missing = habits.programs() - programs().size(); missing > 0; missing--) {
            launch(dice.oneOf(1200, 2000, LONG_LEASE_MS), habits.deadlineMs(), program -> {
                if (!stopped) paces.put(program.host(), new Pace(program, habits, this::play));
            });
        }
        world.after(ROLL_CALL_NS, this::replaceTheEnded);
    }

    void launch(int leaseMs, long deadlineMs, Consumer<Program> connected) {
        Host host = net.addHost("p" + (programs.size() + 1), Link.Role.PROGRAM);
        Options options = Options.seeds(cluster.seeds())
                .name(host.toString())
                .lease(Duration.ofMillis(leaseMs))
                .deadline(Duration.ofMillis(deadlineMs));
        programs.add(new Program(this, host, dice.split(), options, leaseMs == LONG_LEASE_MS, connected));
    }

    public Duet duet() {
        return new Duet(this, registers);
    }

    private void burstAtReports(Frame frame) {
        Pace pace = frame.type() == Message.ROOTS ? paces.get(frame.to()) : null;
        if (pace != null && dice.chance(50)) pace.burst();
    }

    private void play(Program program) {
        switch (program.dice.weighted(habits.games())) {
            case 0 -> registers.play(program);
            case 1 -> mail.play(program);
            default -> shellGame.play(program);
        }
    }

    /** Those that have not ended. */
    public List<Program> programs() {
        return programs.stream().filter(program -> !program.hasEnded()).toList();
    }

    @Override
    public void forEachHeld(ObjLongConsumer<Object> holder) {
        for (Program program : programs) program.forEachHeld(holder);
        tickets.forEachHeld(holder);
    }

    @Override
    public void onReceived(LongConsumer listener) {
        receiving = listener;
    }

    void callTook(long ns) {
        longestCallNs = Math.max(longestCallNs, ns);
    }

    /** Of the calls that have ended since this was last asked. */
    public long takeLongestCallNs() {
        long longestNs = longestCallNs;
        longestCallNs = 0;
        return longestNs;
    }

    /** No more calls are begun, and no more programs. */
    public void stop() {
        stopped = true;
        paces.values().forEach(Pace::stop);
    }

    /** Whether every call of every program that is left has its outcome. */
    public boolean isIdle() {
        for (Program program : programs) if (!program.hasEnded() && program.calls() > 0) return false;
        return true;
    }

    /** A new program reads every register and empties every channel. */
    public void audit() {
        launch(LONG_LEASE_MS, 2000, auditor -> {
            Runnable step = () -> {
                if (auditor.calls() == 0 && !audited) audited = registers.audit(auditor) && mail.audit(auditor);
            };
            auditor.onOutcome(() -> auditor.process().schedule(0, step));
            step.run();
        });
    }

    public boolean isAudited() {
        return audited;
    }

    public void checkHistories() {
        registers.check();
        mail.check();
    }

    /** Whether a root or a ticket of this workload could still pin the object. */
    public boolean mayBePinned(long ref) {
        return fixtures.includes(ref) || shellGame.mayBePinned(ref);
    }

    public String describe() {
        StringBuilder text = new StringBuilder();
        for (Program program : programs()) text.append("\n  ").append(program.describe());
        return text.toString();
    }
}
