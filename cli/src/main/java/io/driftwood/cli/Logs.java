package io.driftwood.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;

/** Where the commands log, and how much. Logback finds it as a service, which spares each command the parsing of XML. */
public final class Logs extends ContextAwareBase implements Configurator {
    private static final String LEVEL = "org.slf4j.simpleLogger.defaultLogLevel";
    private static final String LEVEL_OF = "org.slf4j.simpleLogger.log.";
    private static final String LINE = "%level %logger{0} - %msg%n";

    /** A message may quote what a program has sent, which must not be able to begin a line or to drive a terminal. */
    private static final String TIMED_LINE =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %level %logger{0} - %replace(%msg){'[\\x00-\\x1f\\x7f-\\x9f]','?'}%n";

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        // MicroRaft warns of every election and retry. What an operator needs of that is in `driftwood status`.
        loggers.getLogger("io.microraft").setLevel(Level.ERROR);
        loggers.getLogger("io.netty").setLevel(Level.WARN);
        // Netty uses a hardware address only to number its channels, and warns on a machine that has none.
        loggers.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
        for (String property : System.getProperties().stringPropertyNames())
            if (property.startsWith(LEVEL_OF))
                loggers.getLogger(property.substring(LEVEL_OF.length())).setLevel(levelIn(property));
        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(levelIn(LEVEL));
        root.addAppender(console(loggers, "System.err", TIMED_LINE));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static Level levelIn(String property) {
        return Level.toLevel(System.getProperty(property), Level.INFO);
    }

    /** From now on no thread that logs waits for standard error. Stop the queue before the process ends. */
    static LogQueue throughQueue() {
        LoggerContext loggers = root().getLoggerContext();
        var queue = new LogQueue(loggers, console(loggers, "System.err", TIMED_LINE));
        sendTo(queue);
        return queue;
    }

    /** For a simulation, whose lines belong in its trace, and have no real time. */
    static void intoTrace(boolean isWanted) {
        root().setLevel(isWanted ? Level.DEBUG : Level.OFF);
        sendTo(console(root().getLoggerContext(), "System.out", LINE));
    }

    private static void sendTo(Appender<ILoggingEvent> appender) {
        root().detachAndStopAllAppenders();
        root().addAppender(appender);
    }

    private static Logger root() {
        return (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    }

    private static Appender<ILoggingEvent> console(LoggerContext loggers, String target, String pattern) {
        var encoder = new PatternLayoutEncoder();
        encoder.setContext(loggers);
        encoder.setPattern(pattern);
        encoder.start();
        var console = new ConsoleAppender<ILoggingEvent>();
        console.setContext(loggers);
        console.setTarget(target);
        console.setEncoder(encoder);
        console.start();
        return console;
    }
}
