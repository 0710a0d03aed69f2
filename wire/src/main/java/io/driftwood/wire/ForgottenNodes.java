package io.driftwood.wire;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The addresses of the nodes that a cluster has forgotten last, as hashes. The programs of protocol 10 tell their own retired seeds from
 * another cluster's by them. Later programs name their cluster, and nothing else reads these.
 */
public record ForgottenNodes(List<Integer> hashes) {
    public static final ForgottenNodes NONE = new ForgottenNodes(List.of());

    private static final int MAX_KEPT = 256;

    /** With those addresses that a change of the map leaves out. */
    ForgottenNodes after(List<String> before, List<String> next) {
        Set<String> staying = Set.copyOf(next);
        Stream<Integer> gone =
                before.stream().filter(at -> !staying.contains(at)).map(String::hashCode);
        return new ForgottenNodes(
                Stream.concat(gone, hashes.stream()).limit(MAX_KEPT).toList());
    }

    void write(Writer out) {
        out.list(hashes, (hash, each) -> each.i32(hash));
    }

    static ForgottenNodes read(Reader in) {
        return new ForgottenNodes(in.list(Reader::i32));
    }
}
