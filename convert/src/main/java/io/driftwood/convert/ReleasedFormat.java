package io.driftwood.convert;

import java.util.List;
import java.util.stream.Stream;

/**
 * A format of the disk that a release has had.
 *
 * @param commit the release's
 * @param checksBackups whether its {@code restore} can tell a backup that is partial or mixed
 * @param versionClass the class in its jars whose {@code VERSION} is the format's
 * @param ownSources the files of its reader that not every format has, within {@code readers}
 */
record ReleasedFormat(int version, String commit, boolean checksBackups, String versionClass, List<String> ownSources) {
    private static final List<String> COMMON_SOURCES = List.of(
            "ReaderMain",
            "ReadOnlyNode",
            "Description",
            "FormatReader",
            "StoredLog",
            "Images",
            "ReplayedDirectory",
            "ReplayedShard",
            "UnansweredTakes");

    private static final List<ReleasedFormat> ALL = List.of(
            new ReleasedFormat(
                    2,
                    "1c855ed",
                    false,
                    "io.driftwood.storage.Format",
                    List.of(
                            "format2/Internals",
                            "format2/DirectoryParts",
                            "format2/StoredLedger",
                            "format3/Particulars")),
            since3(3, "f0ce0b3e", false),
            since3(7, "8f28e373", true));

    private static ReleasedFormat since3(int version, String commit, boolean checksBackups) {
        String own = "format" + version;
        return new ReleasedFormat(
                version,
                commit,
                checksBackups,
                "io.driftwood.storage.FileFormat",
                List.of(
                        "since3/Internals",
                        "since3/DirectoryParts",
                        "since3/StoredRaftLog",
                        own + "/Particulars",
                        own + "/LogParticulars"));
    }

    List<String> sources() {
        return Stream.concat(COMMON_SOURCES.stream(), ownSources.stream()).toList();
    }

    static ReleasedFormat of(int version) {
        return ALL.stream()
                .filter(format -> format.version == version)
                .findFirst()
                .orElseThrow(() -> new ConversionException("the data is in format " + version
                        + ", which this build can't convert. See docs/operating/upgrading.md"));
    }
}
