package io.driftwood.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the directory that has a release's jars. */
public final class ReleaseJars {
    private ReleaseJars() {}

    /** @param given a release's archive, unpacked or not, or a checkout of it that has been built */
    static Path in(Path given, ReleasedFormat format, Path scratch) throws IOException {
        if (!FileChecks.exists(given)) throw new ConversionException("there is no " + given);
        Path top = given;
        if (FileChecks.isRegularFile(given)) {
            top = Files.createDirectory(scratch.resolve("release"));
            run(top, "tar", "-xf", given.toAbsolutePath().toString());
        }
        List<Path> places = new ArrayList<>(List.of(top, top.resolve("lib")));
        for (Path unpacked : list(top)) places.add(unpacked.resolve("lib"));
        // A checkout keeps its latest few builds, which may be of several commits.
        list(top.resolve(".driftwood/builds")).stream()
                .sorted(Comparator.comparingLong((Path build) -> build.toFile().lastModified())
                        .reversed())
                .forEach(places::add);
        for (Path place : places) if (reads(place, format)) return place.toAbsolutePath();
        throw new ConversionException(given + " has no build that reads format " + format.version()
                + ". Give --release the archive of the release at commit " + format.commit()
                + ", or a checkout of it in which ./driftwood has been run");
    }

    private static boolean reads(Path place, ReleasedFormat format) throws IOException {
        List<URL> jars = new ArrayList<>();
        for (Path file : list(place))
            if (file.getFileName().toString().matches("driftwood-.*\\.jar"))
                jars.add(file.toUri().toURL());
        try (var loader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            var version = loader.loadClass(format.versionClass()).getDeclaredField("VERSION");
            version.setAccessible(true);
            return version.getInt(null) == format.version();
        } catch (ReflectiveOperationException notThatRelease) {
            return false;
        }
    }

    /** Builds the release from the history of the checkout that this runs in. The build is kept for the next time. */
    public static Path fromHistory(int version, Consumer<String> progress) throws IOException {
        ReleasedFormat format = ReleasedFormat.of(version);
        Path checkout = checkout();
        if (checkout == null)
            throw new ConversionException("the data is in format " + format.version() + ", and is read by the release"
                    + " that wrote it, at commit " + format.commit() + ". Say where that is, with --release");
        Path release = build(checkout, format.commit(), progress);
        return in(release, format, release);
    }

    /** Returns a built tree of one of a checkout's commits. */
    public static Path build(Path checkout, String commit, Consumer<String> progress) throws IOException {
        Path releases = Files.createDirectories(checkout.resolve(".driftwood/releases"));
        Path release = releases.resolve(commit);
        if (!FileChecks.exists(release)) {
            progress.accept("Building the release at commit " + commit + ", to read its data...");
            Path draft = Files.createTempDirectory(releases, "unpacking");
            Path archive = draft.resolve("sources.tar");
            run(checkout, "git", "archive", "--output=" + archive, commit);
            run(draft, "tar", "-xf", archive.toString());
            Files.delete(archive);
            // This fails if another process has got there first, and then its copy is used.
            if (!draft.toFile().renameTo(release.toFile())) FileTrees.delete(draft);
        }
        run(release, release.resolve("driftwood").toString(), "--version");
        return release;
    }

    private static @Nullable Path checkout() throws IOException {
        try {
            Path place = Path.of(ReleaseJars.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            while (place != null
                    && !(FileChecks.exists(place.resolve(".git")) && FileChecks.exists(place.resolve("driftwood"))))
                place = place.getParent();
            return place;
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }

    private static void run(Path directory, String... command) throws IOException {
        var builder = new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (exitCode(process) != 0)
            throw new ConversionException(
                    "cannot get the earlier release's jars, so say where they are with --release. `"
                            + String.join(" ", command) + "` has failed:\n" + output.strip());
    }

    static int exitCode(Process process) throws InterruptedIOException {
        try {
            return process.waitFor();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = FileChecks.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            return entries.sorted().toList();
        } catch (AccessDeniedException ofAnotherUser) {
            return List.of();
        }
    }
}
