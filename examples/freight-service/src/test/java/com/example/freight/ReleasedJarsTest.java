package com.example.freight;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.driftwood.client.Driftwood;
import io.driftwood.embedded.EmbeddedCluster;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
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
    void theClientWorksOnTheModulePath(@TempDir Path directory) throws Exception {
        Path descriptor = Files.writeString(
                directory.resolve("module-info.java"),
                "module app { requires driftwood.client; requires driftwood.embedded; opens app to driftwood.client; }");
        Path main = Files.writeString(directory.resolve("Main.java"), """
                package app;
                import io.driftwood.client.typed.*;
                public class Main {
                    record Port(String name, long cranes) {}
                    public static void main(String[] args) {
                        try (var cluster = io.driftwood.embedded.EmbeddedCluster.start();
                                var heap = cluster.connect();
                                var scope = Schema.declare(heap, Port.class).scope()) {
                            var port = scope.transact(tx -> tx.create(new Port("Rotterdam", 7)));
                            String name = scope.transact(tx -> tx.get(port, Field.of(Port::name)));
                            System.out.println(name);
                        }
                    }
                }
                """);
        String modules = Stream.of(Driftwood.class, EmbeddedCluster.class, LoggerFactory.class)
                .map(type ->
                        type.getProtectionDomain().getCodeSource().getLocation().getPath())
                .collect(Collectors.joining(File.pathSeparator));
        run("javac", "-p", modules, "-d", directory + "/out", descriptor.toString(), main.toString());
        assertThat(run("java", "-p", directory + "/out" + File.pathSeparator + modules, "-m", "app/app.Main"))
                .contains("Rotterdam");
    }

    private static String run(String... command) throws Exception {
        command[0] = Path.of(System.getProperty("java.home"), "bin", command[0]).toString();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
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
