package io.driftwood.platform;

/** Makes sure that the loop takes a turn by some time, without piling up timers. */
public final class Alarm {
    private final Loop loop;
    private boolean isSet;
    private long dueNs;

    public Alarm(Loop loop) {
        this.loop = loop;
    }

    public void ringWithin(long delayNs, long nowNs) {
        if (isSet && dueNs - nowNs > 0 && dueNs - nowNs <= delayNs) return;
        isSet = true;
        dueNs = nowNs + delayNs;
        loop.schedule(delayNs, () -> {});
    }
}
