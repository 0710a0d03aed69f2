package io.driftwood.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import java.util.concurrent.atomic.AtomicLong;

/** Logback's queue and thread, set never to hold up a node's loop. Lines that don't fit are dropped, and the next that does says so. */
final class LogQueue extends AsyncAppender {
    static final int MAX_LINES = 8192;
    private static final int MAX_FLUSH_MS = 2000;

    private final Logger own;
    private final AtomicLong dropped = new AtomicLong();

    LogQueue(LoggerContext loggers, Appender<ILoggingEvent> destination) {
        own = loggers.getLogger(LogQueue.class);
        setContext(loggers);
        setQueueSize(MAX_LINES);
        setDiscardingThreshold(0);
        setNeverBlock(true);
        setMaxFlushTime(MAX_FLUSH_MS);
        addAppender(destination);
        start();
    }

    @Override
    protected void append(ILoggingEvent line) {
        if (getRemainingCapacity() < 2) {
            dropped.incrementAndGet();
            return;
        }
        long missing = dropped.getAndSet(0);
        if (missing > 0) {
            String text = "{} lines were dropped, because the log was not being read";
            super.append(new LoggingEvent(Logger.FQCN, own, Level.WARN, text, null, new Object[] {missing}));
        }
        super.append(line);
    }

    /** Waits a while for the last lines to be written. So does a second thread, which would otherwise end the process too soon. */
    @Override
    public synchronized void stop() {
        super.stop();
    }
}
