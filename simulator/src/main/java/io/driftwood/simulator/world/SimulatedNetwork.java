package io.driftwood.simulator.world;

import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.VersionRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries frames between hosts, by its profile and whatever cuts and stalls are in force. */
public final class SimulatedNetwork {
    private static final List<String> ZONES = List.of("a", "b", "c");
    private static final int PACKET_HEADER_BYTES = 40;

    private static final int MIN_STREAMED_BYTES = 512 << 10;
    private static final int WINDOW_BYTES = 64 << 10;

    final World world;
    final SeededRandom random;
    VersionRange versions = VersionRange.SPOKEN;

    @Nullable
    CostModel costs;

    private final Map<String, SimulatedHost> hosts = new HashMap<>();
    private final List<BiPredicate<SimulatedHost, SimulatedHost>> cuts = new ArrayList<>();
    private final List<Stall> stalls = new ArrayList<>();
    private NetworkProfile profile;
    private List<Grouping> groupings = List.of(Grouping.MEASURED);
    private Consumer<FrameInFlight> onSend = frame -> {};
    private Consumer<FrameInFlight> onArrival = frame -> {};
    private @Nullable Consumer<List<FrameInFlight>> onPacket;

    private static final class Stall {
        final Predicate<FrameInFlight> catches;
        final boolean keeps;
        final List<Runnable> kept = new ArrayList<>();

        Stall(Predicate<FrameInFlight> catches, boolean keeps) {
            this.catches = catches;
            this.keeps = keeps;
        }
    }

    public SimulatedNetwork(World world, SeededRandom random, NetworkProfile profile) {
        this.world = world;
        this.random = random;
        this.profile = profile;
    }

    /** One on which work takes time. It loses nothing, unless it is cut. */
    public SimulatedNetwork(World world, SeededRandom random, CostModel costs) {
        this(world, random, costs.network());
        this.costs = costs;
    }

    public @Nullable CostModel costs() {
        return costs;
    }

    public SimulatedHost addHost(String name, Link.Role role) {
        SimulatedHost host = new SimulatedHost(this, name, role, zoneOfNextHost());
        hosts.put(host.address(), host);
        return host;
    }

    private String zoneOfNextHost() {
        return costs == null || costs.delays().zoneRoundTripNs() == 0 ? "" : ZONES.get(hosts.size() % ZONES.size());
    }

    public SimulatedHost host(String address) {
        return Objects.requireNonNull(hosts.get(address), address);
    }

    public void profile(NetworkProfile next) {
        profile = next;
    }

    /** Each process that starts from now on takes one of these. Left to measure, a little cluster would never group. */
    public void groupings(List<Grouping> choices) {
        groupings = choices;
    }

    /** What is installed on each host that is added from now on. */
    public void install(VersionRange build) {
        versions = build;
    }

    Grouping drawGrouping(SeededRandom luck) {
        return groupings.size() == 1 ? groupings.getFirst() : luck.pick(groupings);
    }

    /** The tap sees each frame as it leaves, in time to stall it. */
    public void tapSends(Consumer<FrameInFlight> tap) {
        onSend = onSend.andThen(tap);
    }

    /** The tap sees the frames of each packet as it leaves. It takes the place of any earlier one. */
    public void tapPackets(Consumer<List<FrameInFlight>> tap) {
        onPacket = tap;
    }

    public void tapArrivals(Consumer<FrameInFlight> tap) {
        onArrival = onArrival.andThen(tap);
    }

    /** Loses what goes from one host to another, if the cut is between them. Returns the way to heal it. */
    public Runnable cut(BiPredicate<SimulatedHost, SimulatedHost> between) {
        cuts.add(between);
        return () -> cuts.remove(between);
    }

    /** Loses the frames that match. Returns the way to stop. */
    public Runnable drop(Predicate<FrameInFlight> frames) {
        return add(new Stall(frames, false));
    }

    /** Holds up the frames that match. Returns the way to let them go. */
    public Runnable stall(Predicate<FrameInFlight> frames) {
        return add(new Stall(frames, true));
    }

    private Runnable add(Stall stall) {
        stalls.add(stall);
        return () -> {
            if (stalls.remove(stall)) stall.kept.forEach(arrival -> world.after(0, arrival));
        };
    }

    boolean reaches(SimulatedHost from, SimulatedHost to) {
        for (int i = 0; i < cuts.size(); i++) if (cuts.get(i).test(from, to)) return false;
        return true;
    }

    long roundTripNs() {
        return latencyNs() + latencyNs();
    }

    private long latencyNs() {
        return profile.latencyNs() / 4 + random.below(profile.latencyNs() * 3 / 4);
    }

    private long latencyNs(SimulatedLink link) {
        return latencyNs() + link.owner.host.delayNs + link.peer.delayNs;
    }

    /** Sends one packet. */
    void transmit(SimulatedLink link, List<byte[]> frames) {
        SimulatedHost from = link.owner.host;
        from.traffic().packets++;
        link.peer.traffic().packets++;
        if (onPacket != null)
            onPacket.accept(frames.stream()
                    .map(bytes -> new FrameInFlight(from, link.peer, bytes))
                    .toList());
        if (costs != null) {
            // On a narrow link, the first frames are in use while the last are still on their way.
            if (from.hasLimitedLink() || link.peer.hasLimitedLink())
                for (byte[] frame : frames) transmit(link, List.of(frame), costs);
            else transmit(link, List.copyOf(frames), costs);
            return;
        }
        link.lastArrivalNs = Math.max(link.lastArrivalNs, world.nowNs() + latencyNs(link));
        for (byte[] bytes : frames) {
            FrameInFlight frame = new FrameInFlight(from, link.peer, bytes);
            count(from.traffic(), frame.type(), bytes.length);
            count(link.peer.traffic(), frame.type(), bytes.length);
            onSend.accept(frame);
            Runnable arrival = () -> arrive(link, frame);
            if (happens(profile.duplicatePerMille())) world.after(lateNs(), arrival);
            if (happens(profile.lossPerMille())) continue;
            long jitterNs = random.below(profile.jitterNs()[frame.type().code()]);
            long usualNs = link.lastArrivalNs - world.nowNs() + jitterNs;
            world.after(happens(profile.latePerMille()) ? lateNs() : usualNs, arrival);
        }
    }

    private void transmit(SimulatedLink link, List<byte[]> frames, CostModel costs) {
        link.owner.spend(costs.wholePacketNs());
        int bytes = frames.getFirst().length;
        boolean isNarrow = link.owner.host.hasLimitedLink() || link.peer.hasLimitedLink();
        if (!link.streamed.isEmpty() || (isNarrow && bytes > MIN_STREAMED_BYTES && link.role() == Link.Role.NODE)) {
            link.streamed.add(frames);
            if (link.streamed.size() == 1) world.after(link.owner.spentNs(), () -> stream(link, bytes, costs));
        } else {
            carry(link, link.owner.spentNs(), bytes, costs, () -> deliver(link, frames, costs));
        }
    }

    /** A large frame goes as TCP sends it, a window at a time. So it holds up all that follows on its own connection, and little else. */
    private void stream(SimulatedLink link, int leftBytes, CostModel costs) {
        carry(link, 0, Math.min(leftBytes, WINDOW_BYTES), costs, () -> {
            if (!link.owner.isAlive()) return;
            if (leftBytes > WINDOW_BYTES) {
                if (reaches(link.owner.host, link.peer)) link.deliverPart();
                stream(link, leftBytes - WINDOW_BYTES, costs);
                return;
            }
            deliver(link, link.streamed.remove(), costs);
            while (!link.streamed.isEmpty() && link.streamed.element().getFirst().length <= MIN_STREAMED_BYTES) {
                List<byte[]> next = link.streamed.remove();
                carry(link, 0, next.getFirst().length, costs, () -> deliver(link, next, costs));
            }
            if (!link.streamed.isEmpty()) stream(link, link.streamed.element().getFirst().length, costs);
        });
    }

    private void deliver(SimulatedLink link, List<byte[]> frames, CostModel costs) {
        if (reaches(link.owner.host, link.peer)) link.deliver(frames, costs);
    }

    private void carry(SimulatedLink link, long afterNs, int payloadBytes, CostModel costs, Runnable arrival) {
        long leavesNs = link.owner.host.passTunnel(
                world.nowNs() + afterNs, costs.delays().tunnelNs());
        int bytes = PACKET_HEADER_BYTES + payloadBytes;
        leavesNs = link.owner.host.passOut(leavesNs, bytes);
        link.lastArrivalNs =
                Math.max(link.lastArrivalNs, leavesNs + latencyNs(link) + crossingNs(link, costs.delays()));
        world.after(link.lastArrivalNs - world.nowNs(), () -> {
            long inNs = link.peer.passIn(
                    link.peer.passTunnel(world.nowNs(), costs.delays().tunnelNs()), bytes);
            if (inNs == world.nowNs()) arrival.run();
            else world.after(inNs - world.nowNs(), arrival);
        });
    }

    /** What it adds to a packet's way if the link leads to another zone. */
    private static long crossingNs(SimulatedLink link, CostModel.Delays delays) {
        boolean crosses = !link.owner.host.zone().equals(link.peer.zone());
        return crosses ? (delays.zoneRoundTripNs() - delays.roundTripNs()) / 2 : 0;
    }

    private static void count(HostTraffic traffic, MessageType type, int bytes) {
        traffic.frames[type.ordinal()]++;
        traffic.bytes += bytes;
    }

    private boolean happens(int perMille) {
        return perMille > 0 && random.nextInt(1000) < perMille;
    }

    private long lateNs() {
        return random.spread(profile.latencyNs(), 2 * World.SECOND);
    }

    private void arrive(SimulatedLink link, FrameInFlight frame) {
        if (!reaches(frame.from(), frame.to())) return;
        for (int i = 0; i < stalls.size(); i++) {
            Stall stall = stalls.get(i);
            if (!stall.catches.test(frame)) continue;
            if (stall.keeps) stall.kept.add(() -> arrive(link, frame));
            return;
        }
        world.mix(Arrays.hashCode(frame.bytes()));
        onArrival.accept(frame);
        link.deliver(frame.bytes());
    }
}
