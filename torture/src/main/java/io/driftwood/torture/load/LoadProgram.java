package io.driftwood.torture.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.client.Scope;
import io.driftwood.torture.machine.ProcessStallMonitor;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The main class of a program's process. Its input is an {@link Assignment} and then "stop", for each round. */
public final class LoadProgram {
    private final String name;
    private final Assignment assignment;
    private final Clock clock;
    private volatile boolean running = true;

    private LoadProgram(String name, Assignment assignment) {
        this.name = name;
        this.assignment = assignment;
        clock = new Clock(assignment.clockOffsetUs());
    }

    public static void main(String[] arguments) throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        ObjectMapper json = new ObjectMapper();
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            LoadProgram program = new LoadProgram(arguments[0], json.readValue(line, Assignment.class));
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
        try (StatusPoller status = assignment.access().watch();
                Recorder recorder = new Recorder(Path.of(assignment.recordDirectory()), name, clock);
                Recorder shared = new Recorder(Path.of(assignment.sharedDirectory()), sharedName(), clock);
                ProcessStallMonitor _ = assignment.sharedRoot().isEmpty() ? null : new ProcessStallMonitor(shared)) {
            if (!assignment.sharedRoot().isEmpty())
                shared.begin(LoadNames.WATCH, "untimed", "").done(0);
            while (running) {
                long dialledUs = clock.nowUs();
                assignment
                        .access()
                        .connect(name, assignment.leaseMs(), () -> running)
                        .ifPresent(heap -> work(new RecordingSession(heap, recorder), status, shared, dialledUs));
            }
        }
    }

    /** Every machine has a "program1.1", and in a joint check what happened to one must not excuse another. */
    private String sharedName() {
        return assignment.sharedRoot().isEmpty() ? name : name + "@" + assignment.run();
    }

    private void work(RecordingSession connected, StatusPoller poller, Recorder shared, long dialledUs) {
        try (RecordingSession session = connected) {
            Scope held = session.heap.scope(); // until the connection closes
            Recorder own = session.recorder();
            LeaseObserver contact = new LeaseObserver(
                    session, assignment.sharedRoot().isEmpty() ? List.of(own) : List.of(own, shared), dialledUs);
            contact.start(poller);
            session.start(() -> session.inScope(_ -> startLoads(session, held, poller, shared)));
            while (running && !session.isExpired()) Clock.sleepMs(20);
        }
    }

    private void startLoads(RecordingSession session, Scope held, StatusPoller poller, Recorder shared) {
        String root = assignment.root();
        double intensity = assignment.intensity();
        Fixtures fixtures = Fixtures.open(session, held, root);
        if (assignment.probeOnly()) {
            LatencyProbe.start(session, held, fixtures);
        } else {
            if (!assignment.sharedRoot().isEmpty()) {
                Fixtures common = Fixtures.open(session, held, assignment.sharedRoot());
                new RegisterLoad(session, shared, common, assignment.sharedRoot()).startShared(intensity / 4);
            }
            ReplanLoad.open(session, root).start(intensity);
            new RegisterLoad(session, session.recorder(), fixtures, root).start(intensity);
            new ChannelLoad(session, fixtures).start(intensity);
            new ShellGame(session, fixtures).start(intensity);
            new GarbageLatencyLoad(session, poller).start(intensity);
            new AtomicBatchLoad(session, held, root).start(intensity);
            new LedgerLoad(session, held, root).start(intensity);
            new CollectionsLoad(session, held, root).start(intensity);
            new YardLoad(session, held, root).start(intensity);
            new VesselLoad(session, held, root).start(intensity);
        }
        System.out.println(ProgramProcess.STARTED);
    }
}
