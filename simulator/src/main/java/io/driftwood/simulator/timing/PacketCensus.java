package io.driftwood.simulator.timing;

import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.wire.MessageType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Counts packets by the frame that made each leave, which is the last in it. A ping counts only if it travels alone. */
final class PacketCensus {
    private static final double LEAST_SHOWN = 0.015;

    private final long[] packets = new long[MessageType.values().length];

    void count(List<FrameInFlight> packet) {
        int last = packet.size() - 1;
        while (last > 0 && packet.get(last).isRouting()) last--;
        packets[packet.get(last).type().ordinal()]++;
    }

    long total() {
        return Arrays.stream(packets).sum();
    }

    /** The commonest kind comes first. */
    String forEachOf(long replans) {
        return Arrays.stream(MessageType.values())
                .filter(type -> packets[type.ordinal()] >= LEAST_SHOWN * replans)
                .sorted(Comparator.comparingLong(type -> -packets[type.ordinal()]))
                .map(type -> String.format(Locale.ROOT, "%s %.2f", type, (double) packets[type.ordinal()] / replans))
                .collect(Collectors.joining(", "));
    }
}
