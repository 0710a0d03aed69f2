package io.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import ch.qos.logback.classic.LoggerContext;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

@Isolated
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogsTest {
    private static final Logger LOG = LoggerFactory.getLogger(LogsTest.class);

    private final PrintStream usual = System.err;
    private final CompletableFuture<Boolean> isRead = new CompletableFuture<>();
    private final ByteArrayOutputStream pipe = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            isRead.join();
            super.write(bytes, offset, length);
        }
    };

    @AfterEach
    void restore() {
        isRead.complete(true);
        var loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        loggers.reset();
        System.setErr(usual);
        new Logs().configure(loggers);
    }

    @Test
    void aLogThatIsNotReadHoldsUpNobodyAndItsLastLinesAreWritten() throws InterruptedException {
        System.setErr(new PrintStream(pipe, true, UTF_8));
        LogQueue queue = Logs.throughQueue();
        for (int i = 0; i < 2 * LogQueue.MAX_LINES; i++) LOG.info("line {}", i);
        isRead.complete(true);
        while (queue.getRemainingCapacity() < 2) Thread.sleep(1);
        LOG.error("last words");
        queue.stop();
        String written = pipe.toString(UTF_8);
        assertTrue(written.contains(" INFO LogsTest - line 0\n"));
        assertTrue(written.contains("lines were dropped"));
        assertTrue(written.endsWith(" ERROR LogsTest - last words\n"));
    }

    @Test
    void aMessageIsOneLineOfPlainTextWhateverItQuotes() {
        isRead.complete(true);
        System.setErr(new PrintStream(pipe, true, UTF_8));
        LogQueue queue = Logs.throughQueue();
        LOG.info("{} has joined", "G\u00f6ta\u001b[2J\u009b\r\nERROR forged");
        queue.stop();
        String written = pipe.toString(UTF_8);
        assertTrue(written.endsWith(" INFO LogsTest - G\u00f6ta?[2J???ERROR forged has joined\n"), written);
    }
}
