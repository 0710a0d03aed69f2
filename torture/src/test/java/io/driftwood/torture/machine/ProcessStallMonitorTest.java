package io.driftwood.torture.machine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** On a real process. The bounds are those that hold however busy the machine is. */
@EnabledOnOs(OS.LINUX)
class ProcessStallMonitorTest {
    private static final Clock CLOCK = new Clock(0);
    private static final long FREEZE_MS = 1_500;

    @TempDir
    Path directory;

    /** Echoes each line once it is being monitored. For "collect", it first stops its own world, and records the cost. */
    public static final class Patient {
        private Patient() {}

        public static void main(String[] arguments) throws IOException {
            BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
            try (Recorder recorder = new Recorder(Path.of(arguments[0]), "patient", CLOCK);
                    ProcessStallMonitor _ = new ProcessStallMonitor(recorder)) {
                for (String line = in.readLine(); line != null; line = in.readLine()) {
                    if (line.equals("collect")) collect(recorder);
                    Clock.sleepMs(300);
                    System.out.println(line);
                }
            }
        }

        private static void collect(Recorder recorder) {
            Object[] chain = {};
            for (int i = 0; i < 10_000_000; i++) chain = new Object[] {chain};
            Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "collect", "");
            long beforeUs = cpuUs();
            System.gc();
            entry.value(chain.length).done(cpuUs() - beforeUs);
        }

        private static long cpuUs() {
            return ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toNanos()
                    / 1000;
        }
    }

    private Process start() throws IOException {
        List<String> command = Os.java(List.of("-XX:+UseSerialGC", "-Xms1g", "-Xmx1g"), Patient.class.getName());
        command.add(directory.toString());
        Process patient = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        say(patient, "hello");
        return patient;
    }

    private static void say(Process patient, String word) throws IOException {
        patient.outputWriter().append(word).append('\n').flush();
        assertEquals(word, patient.inputReader().readLine());
    }

    private History finish(Process patient) throws IOException {
        say(patient, "goodbye");
        patient.outputWriter().close();
        patient.onExit().join();
        return History.read(List.of(directory));
    }

    private static long stoppedUs(History history, long from, long to) {
        return history.of(LoadNames.CONTROL, "stopped").stream()
                .mapToLong(stop -> Math.max(0, Math.min(stop.end(), to) - Math.max(stop.start(), from) - stop.result()))
                .sum();
    }

    @Test
    void aFreezeIsSeen() throws IOException {
        Process patient = start();
        long from = CLOCK.nowUs();
        Os.pause(patient);
        Clock.sleepMs(FREEZE_MS);
        Os.resume(patient);
        long to = CLOCK.nowUs();
        long stoppedUs = stoppedUs(finish(patient), from, to);
        assertTrue(stoppedUs > FREEZE_MS * 1000 / 2, "stopped for " + stoppedUs + " us");
    }

    @Test
    void aPauseOfItsOwnMakingIsNotAFreeze() throws IOException {
        Process patient = start();
        say(patient, "collect");
        History history = finish(patient);
        Call pause = history.of(LoadNames.WATCH, "collect").getFirst();
        long stoppedUs = stoppedUs(history, pause.start(), pause.end());
        // One thread did the work, so the process stood still for at most the rest: nothing, on a quiet machine.
        long idleUs = Math.max(0, pause.waited() - pause.result());
        assertTrue(stoppedUs <= idleUs + 50_000, "stopped for " + stoppedUs + " us of " + pause.describe());
    }
}
