package io.driftwood.simulator;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.world.World;
import org.junit.jupiter.api.Test;

/** A run that has waited too long still makes its checks of safety. */
class TimeOutTest {
    private final World world = new World(null);

    private String verdict() {
        return requireNonNull(world.violation()).kind();
    }

    @Test
    void timeGoesOnForTheChecksAndWhatTheyFindIsTheVerdict() {
        world.timedOut("no repair", "");
        world.after(World.MS, () -> world.fail("a write is lost", ""));
        world.despiteTimeOut(() -> world.runFor(World.SECOND));
        assertEquals("a write is lost", verdict());
        assertTrue(requireNonNull(world.violation()).detail().contains("no repair"));
    }

    @Test
    void theRunStillFailsIfTheyFindNothingOrTimeOutToo() {
        world.timedOut("no repair", "");
        world.despiteTimeOut(() -> {});
        world.despiteTimeOut(() -> world.timedOut("no audit", ""));
        assertEquals("no repair", verdict());
        world.despiteTimeOut(() -> world.fail("a stale read", ""));
        assertEquals("a stale read", verdict());
    }

    @Test
    void anythingWorseEndsIt() {
        world.fail("a write is lost", "");
        world.timedOut("no repair", "");
        world.despiteTimeOut(() -> world.fail("a stale read", ""));
        assertEquals("a write is lost", verdict());
    }
}
