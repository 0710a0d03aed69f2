package io.driftwood.torture.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.client.Scope;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Pulse;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The main class of a program's process. Its input is an {@link Assignment} and then "stop", for each round. */
public final class Program {
    private final String name;
    private final Assignment assignment;
    private final Clock clock;
    private volatile boolean running = true;

    private Program(String name, Assignment assignment) {
        this.name = name;
        this.assignment = assignment;
        clock = new Clock(assignment.clockOffsetUs());
    }

    public static void main(String[] arguments) throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        ObjectMapper json = new ObjectMapper();
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            Program program = new Program(arguments[0], json.readValue(line, Assignment.class));
            CompletableFuture<Void> round = CompletableFuture.runAsync(
                    program::run, task -> Thread.ofPlatform().daemon().start(task));
            if (in.readLine() == null) break;
            program.running = false;
            round.join();
            System.out.println(ProgramProcess.STOPPED);
        }
    }

    /** A program that has expired connects again, as a real one would. */
    private void run() {
        try (Watcher status = assignment.access().watch();
                Recorder recorder = new Recorder(Path.of(assignment.recordDirectory()), name, clock);
                Recorder shared = new Recorder(Path.of(assignment.sharedDirectory()), sharedName(), clock);
                Pulse _ = assignment.sharedRoot().isEmpty() ? null : new Pulse(shared)) {
            if (!assignment.sharedRoot().isEmpty())
                shared.begin(Loads.WATCH, "untimed", "").done(0);
            while (running) {
                long dialledUs = clock.nowUs();
                assignment
                        .access()
                        .connect(name, assignment.leaseMs(), () -> running)
                        .ifPresent(heap -> work(new Session(heap, recorder), status, shared, dialledUs));
            }
        }
    }

    /** Every machine has a "program1.1", and in a joint check what happened to one must not excuse another. */
    private String sharedName() {
        return assignment.sharedRoot().isEmpty() ? name : name + "@" + assignment.run();
    }

    private void work(Session connected, Watcher watcher, Recorder shared, long dialledUs) {
        try (Session session = connected) {
            Scope held = session.heap.scope(); // until the connection closes
            Recorder own = session.recorder();
            Contact contact = new Contact(
                    session, assignment.sharedRoot().isEmpty() ? List.of(own) : List.of(own, shared), dialledUs);
            contact.start(watcher);
            session.start(() -> session.inScope(_ -> startLoads(session, held, watcher, shared)));
            while (running && !session.isExpired()) Clock.sleepMs(20);
        }
    }

    private void startLoads(Session session, Scope held, Watcher watcher, Recorder shared) {
        String root = assignment.root();
        double intensity = assignment.intensity();
        Props props = Props.open(session, held, root);
        if (assignment.probeOnly()) {
            Probe.start(session, held, props);
        } else {
            if (!assignment.sharedRoot().isEmpty()) {
                Props common = Props.open(session, held, assignment.sharedRoot());
                new Registers(session, shared, common, assignment.sharedRoot()).startShared(intensity / 4);
            }
            Replans.open(session, root).start(intensity);
            new Registers(session, session.recorder(), props, root).start(intensity);
            new Mail(session, props).start(intensity);
            new ShellGame(session, props).start(intensity);
            new Litter(session, watcher).start(intensity);
            new Twins(session, held, root).start(intensity);
            new Catalogue(session, held, root).start(intensity);
        }
        System.out.println(ProgramProcess.STARTED);
    }
}
