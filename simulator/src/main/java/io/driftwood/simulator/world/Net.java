package io.driftwood.simulator.world;

import io.driftwood.platform.Link;
import io.driftwood.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Carries frames between hosts, through the weather and whatever cuts and stalls are in force. */
public final class Net {
    final World world;
    final Dice dice;
    private final Map<String, Host> hosts = new HashMap<>();
    private final List<BiPredicate<Host, Host>> cuts = new ArrayList<>();
    private final List<Stall> stalls = new ArrayList<>();
    private Weather weather;
    private Consumer<Frame> onSend = frame -> {};
    private Consumer<Frame> onArrival = frame -> {};

    private static final class Stall {
        final Predicate<Frame> catches;
        final boolean keeps;
        final List<Runnable> kept = new ArrayList<>();

        Stall(Predicate<Frame> catches, boolean keeps) {
            this.catches = catches;
            this.keeps = keeps;
        }
    }

    public Net(World world, Dice dice, Weather weather) {
        this.world = world;
        this.dice = dice;
        this.weather = weather;
    }

    public Host addHost(String name, Link.Role role) {
        Host host = new Host(this, name, role);
        hosts.put(host.address(), host);
        return host;
    }

    Host host(String address) {
        return Objects.requireNonNull(hosts.get(address), address);
    }

    public void weather(Weather next) {
        weather = next;
    }

    /** The tap sees each frame as it leaves, in time to stall it. */
    public void tapSends(Consumer<Frame> tap) {
        onSend = onSend.andThen(tap);
    }

    public void tapArrivals(Consumer<Frame> tap) {
        onArrival = onArrival.andThen(tap);
    }

    /** Loses what goes from one host to another, if the cut is between them. Returns the way to heal it. */
    public Runnable cut(BiPredicate<Host, Host> between) {
        cuts.add(between);
        return () -> cuts.remove(between);
    }

    /** Loses the frames that match. Returns the way to stop. */
    public Runnable drop(Predicate<Frame> frames) {
        return add(new Stall(frames, false));
    }

    /** Holds up the frames that match. Returns the way to let them go. */
    public Runnable stall(Predicate<Frame> frames) {
        return add(new Stall(frames, true));
    }

    private Runnable add(Stall stall) {
        stalls.add(stall);
        return () -> {
            if (stalls.remove(stall)) stall.kept.forEach(arrival -> world.after(0, arrival));
        };
    }

    boolean reaches(Host from, Host to) {
        for (int i = 0; i < cuts.size(); i++) if (cuts.get(i).test(from, to)) return false;
        return true;
    }

    long roundTripNs() {
        return latencyNs() + latencyNs();
    }

    private long latencyNs() {
        return weather.latencyNs() / 4 + dice.below(weather.latencyNs() * 3 / 4);
    }

    /** Sends one packet. */
    void transmit(SimulatedLink link, List<byte[]> frames) {
        Host from = link.owner.host;
        from.traffic().packets++;
        link.peer.traffic().packets++;
        link.lastArrivalNs = Math.max(link.lastArrivalNs, world.nowNs() + latencyNs());
        for (byte[] bytes : frames) {
            Frame frame = new Frame(from, link.peer, bytes);
            count(from.traffic(), frame.type(), bytes.length);
            count(link.peer.traffic(), frame.type(), bytes.length);
            onSend.accept(frame);
            Runnable arrival = () -> arrive(link, frame);
            if (happens(weather.duplicatePerMille())) world.after(lateNs(), arrival);
            if (happens(weather.lossPerMille())) continue;
            long jitterNs = dice.below(weather.jitterNs()[frame.type().ordinal()]);
            long usualNs = link.lastArrivalNs - world.nowNs() + jitterNs;
            world.after(happens(weather.latePerMille()) ? lateNs() : usualNs, arrival);
        }
    }

    private static void count(Traffic traffic, Message type, int bytes) {
        traffic.frames[type.ordinal()]++;
        traffic.bytes += bytes;
    }

    private boolean happens(int perMille) {
        return perMille > 0 && dice.nextInt(1000) < perMille;
    }

    private long lateNs() {
        return dice.spread(weather.latencyNs(), 2 * World.SECOND);
    }

    private void arrive(SimulatedLink link, Frame frame) {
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
