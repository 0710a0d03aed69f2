package io.driftwood.convert;

import java.util.List;

/**
 * A format of the disk that a release has had.
 *
 * @param commit the release's
 * @param checksBackups whether its {@code restore} can tell a backup that is partial or mixed
 */
record ReleasedFormat(int version, String commit, boolean checksBackups) {
    private static final List<ReleasedFormat> ALL =
            List.of(new ReleasedFormat(3, "f0ce0b3e", false), new ReleasedFormat(7, "8f28e373", true));

    /** The files of its reader, within {@code readers}. */
    List<String> sources() {
        return List.of(
                "ReaderMain",
                "ReadOnlyNode",
                "Description",
                "FormatReader",
                "ReplayedShard",
                "UnansweredTakes",
                "format" + version + "/Particulars");
    }

    static ReleasedFormat of(int version) {
        return ALL.stream()
                .filter(format -> format.version == version)
                .findFirst()
                .orElseThrow(() -> new ConversionException("the data is in format " + version
                        + ", which this build can't convert. See Upgrading in docs/operations.md"));
    }
}
