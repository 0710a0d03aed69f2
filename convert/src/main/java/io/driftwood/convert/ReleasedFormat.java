package io.driftwood.convert;

import java.util.List;

/**
 * A format of the disk that a release has had.
 *
 * @param commit the release's
 * @param versionClass the class of that release whose field {@code VERSION} has the number
 * @param sources the files of its reader, within {@code readers}
 */
record ReleasedFormat(int version, String commit, String versionClass, List<String> sources) {
    private static final List<ReleasedFormat> ALL = List.of(new ReleasedFormat(
            7,
            "8f28e373",
            "io.driftwood.storage.FileFormat",
            List.of("format7/FormatReader", "format7/ReplayedShard", "format7/UnansweredTakes")));

    static ReleasedFormat of(int version) {
        return ALL.stream()
                .filter(format -> format.version == version)
                .findFirst()
                .orElseThrow(() -> new ConversionException("the data is in format " + version
                        + ", which this build can't convert. See Upgrading in docs/operations.md"));
    }
}
