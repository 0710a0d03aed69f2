package com.example.freight;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.driftwood.embedded.EmbeddedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.slf4j.LoggerFactory;

/** This checks how Driftwood is packaged, and not the service. Leave it out of your copy. */
class ReleasedJarsTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void eachNettyLoadsItsOwnNativeLibrary() {
        io.driftwood.shaded.io.netty.channel.epoll.Epoll.ensureAvailability();
        if (System.getProperty("os.arch").equals("amd64")) io.netty.channel.epoll.Epoll.ensureAvailability();
    }

    @Test
    void theEmbeddedClusterIsQuiet() {
        var heard = new ListAppender<ILoggingEvent>();
        heard.start();
        var logger = (Logger) LoggerFactory.getLogger("io.driftwood");
        logger.setLevel(Level.INFO);
        logger.addAppender(heard);

        EmbeddedCluster.start().close();
        logger.detachAppender(heard);
        assertThat(heard.list)
                .noneMatch(event -> event.getLoggerName().contains("microraft"))
                .noneMatch(event -> event.getLevel() == Level.INFO);
    }
}
