package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.MemberStatus;
import io.driftwood.salvage.OperatorsWord;
import io.driftwood.salvage.Salvage;
import io.driftwood.salvage.SalvageException;
import io.driftwood.salvage.SalvageOrder;
import io.driftwood.salvage.Standing;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageTest {
    private static final String NAME = SalvageScene.NAME;

    /** With no power cut, the orders that were on their way still arrive. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSalvageThatIsInterruptedAtAnyStepCanBeFinished(boolean cutsThePower) {
        int steps = atEveryStep((scene, accepted) -> {
            scene.world.runFor(cutsThePower ? 3 * MS / 2 : SECOND);
            if (cutsThePower) scene.cutThePower();
            scene.world.runFor(100 * MS);
            Set<Long> switched = new HashSet<>(SalvageScene.clusters(scene.left));
            switched.remove(scene.formerId);
            // A power cut may tear a last write, which puts more shards in doubt.
            Set<Integer> losses = scene.command().preview(NAME) == null ? accepted : scene.losses();
            Salvage.Result successor = scene.command().run(NAME, losses);
            assertEquals(Set.of(successor.cluster()), SalvageScene.clusters(scene.left));
            assertTrue(
                    Set.of(successor.cluster()).containsAll(switched),
                    "it finishes the plan that a node has switched to");
            scene.assertLostOnly(losses, scene.left);
        });
        assertTrue(steps > 15, steps + " steps");
    }

    /** The absent nodes come back, so nothing need be lost after all. */
    @Test
    void itCanBeCancelledAtAnyStepUntilItsPlanBinds() {
        Set<Boolean> cancelled = new HashSet<>();
        atEveryStep((scene, accepted) -> {
            scene.world.runFor(SECOND);
            try {
                scene.command().cancel();
            } catch (SalvageException tooLate) {
                cancelled.add(false);
                assertEquals(NAME, scene.command().run("another", Set.of()).name());
                scene.assertLostOnly(accepted, scene.left);
                return;
            }
            scene.heal();
            scene.world.runFor(SECOND);
            // It finds nothing to cancel if every node has switched.
            if (!SalvageScene.clusters(scene.left).contains(scene.formerId)) return;
            cancelled.add(true);
            assertEquals(Set.of(scene.formerId), SalvageScene.clusters(scene.cluster.machines()));
            assertEquals(Set.of(2L), Set.copyOf(scene.counters(scene.left).values()));
        });
        assertEquals(Set.of(true, false), cancelled);
    }

    @Test
    void aNodeThatFailsBeforeItHasThePlanKeepsTheRestFromSwitching() {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            Machine last = scene.left.getLast();
            Salvage.Nodes failing =
                    before(SalvageOrder.Save.class, () -> last.crash(false), scene.nodes(Integer.MAX_VALUE));
            assertRefused(
                    "have not said", () -> scene.command(failing, scene.absent).run(NAME, accepted));
            last.start();
            scene.world.runFor(SECOND);
            assertEquals(Set.of(scene.formerId), SalvageScene.clusters(scene.left));
            scene.command().run(NAME, accepted);
            scene.assertLostOnly(accepted, scene.left);
        }
    }

    /** It is the first to be given each order, so it may have switched alone. It comes back while the rest are still frozen. */
    @Test
    void aNodeThatSwitchedAloneDoesNotMakeTheRestSetTheirDataAside() {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            Machine first = scene.left.getFirst();
            List<Machine> rest = scene.left.subList(1, 3);
            Salvage.Nodes nodes = scene.nodes(Integer.MAX_VALUE);
            Runnable failure = () -> rest.forEach(machine -> machine.crash(false));
            assertRefused(
                    "have not said that they have switched",
                    () -> scene.command(before(SalvageOrder.Switch.class, failure, nodes), scene.absent)
                            .run(NAME, accepted));
            first.crash(false);
            rest.forEach(Machine::start);
            List<Machine> without =
                    Stream.concat(scene.absent.stream(), Stream.of(first)).toList();
            Set<Integer> losses = requireNonNull(
                            scene.command(Integer.MAX_VALUE, without).preview("third"))
                    .losses()
                    .keySet();
            Runnable comeback = () -> {
                first.start();
                scene.world.runFor(3 * SECOND);
            };
            Salvage second =
                    scene.command(before(SalvageOrder.Switch.class, comeback, scene.nodes(Integer.MAX_VALUE)), without);
            assertDoesNotThrow(() -> second.run("third", losses));
            assertNull(scene.world.counts().get("salvage: a latecomer sets its data aside"));
            scene.await(() -> SalvageScene.clusters(scene.left).size() == 1);
            assertEquals(1, scene.world.counts().get("salvage: a latecomer sets its data aside"));
        }
    }

    @Test
    void theOtherPastServesOnlyUntilItHearsOfTheSalvageAndIsThenSetAsideAndRefilled() {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            Salvage.Result successor = scene.command().run(NAME, accepted);
            scene.await(scene.writeOnTheFarSide(77));
            scene.assertLostOnly(accepted, scene.left);
            scene.heal();
            scene.await(() -> scene.absent.stream()
                            .allMatch(machine ->
                                    machine.node() != null && machine.node().id() > 5)
                    && scene.cluster.isAtRest());
            assertEquals(Set.of(successor.cluster()), SalvageScene.clusters(scene.cluster.machines()));
            assertEquals(2, scene.world.counts().get("salvage: a latecomer sets its data aside"));
            assertTrue(scene.await(
                    scene.writeOnTheFarSide(78).thenApply(_ -> false).exceptionally(_ -> true)));
            scene.assertLostOnly(accepted, scene.absent);
        }
    }

    @Test
    void nodesThatComeBackBeforeTheNewClusterHasOpenedConfirmNothingAndKeepTheirData() {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            Machine slow = switchAndLoseOne(scene, accepted);
            scene.heal();
            scene.world.runFor(2 * SECOND);
            boolean isConfirmed = scene.await(scene.writeOnTheFarSide(77).handle((_, failure) -> failure == null));
            assertFalse(isConfirmed);
            assertNull(scene.world.counts().get("salvage: a latecomer sets its data aside"));
            slow.start();
            scene.await(() -> SalvageScene.clusters(scene.left).size() == 1
                    && scene.cluster.listsEveryMachine()
                    && scene.cluster.isAtRest());
            assertEquals(2, scene.world.counts().get("salvage: a latecomer sets its data aside"));
        }
    }

    @Test
    void aNodeThatFailsAsTheRestSwitchCanBeLeftOutByTheSameCommand() {
        try (var scene = new SalvageScene()) {
            Machine dead = switchAndLoseOne(scene, scene.losses());
            List<Machine> rest =
                    scene.left.stream().filter(each -> each != dead).toList();
            List<Machine> without =
                    Stream.concat(scene.absent.stream(), Stream.of(dead)).toList();
            Salvage again = scene.command(Integer.MAX_VALUE, without);
            Salvage.Result successor =
                    again.run(NAME, requireNonNull(again.preview(NAME)).losses().keySet());
            assertEquals(NAME, successor.name());
            assertEquals(1, scene.counters(rest).get(scene.shard));
            assertNull(again.preview(NAME));
            dead.start();
            scene.await(() -> dead.node() != null && dead.node().map().cluster() == successor.cluster());
            scene.world.runFor(5 * SECOND);
            assertEquals(1, scene.world.counts().get("salvage: a latecomer sets its data aside"));
        }
    }

    /** Returns a node that has crashed just as the others were told to switch, so that the founding can't end. */
    private static Machine switchAndLoseOne(SalvageScene scene, Set<Integer> accepted) {
        Machine lost = scene.left.stream()
                .filter(each -> !scene.cluster.membersOf(scene.shard).contains(each))
                .findFirst()
                .orElseThrow();
        Salvage.Nodes failing =
                before(SalvageOrder.Switch.class, () -> lost.crash(false), scene.nodes(Integer.MAX_VALUE));
        assertRefused(
                "have not said that they have switched",
                () -> scene.command(failing, scene.absent).run(NAME, accepted));
        return lost;
    }

    @Test
    @KnownBug("recovery-3")
    void whatTheOtherSideConfirmsAfterTheSalvageIsKept() {
        try (var scene = new SalvageScene()) {
            scene.command().run(NAME, scene.losses());
            scene.await(() -> scene.cluster.map().cluster() != scene.formerId
                    && !scene.cluster.map().ancestry().isFounding());
            boolean isConfirmed = scene.await(scene.writeOnTheFarSide(77).handle((_, failure) -> failure == null));
            scene.heal();
            scene.await(() -> scene.cluster.listsEveryMachine() && scene.cluster.isAtRest());
            assertEquals(isConfirmed ? 77 : 1, scene.counters(scene.left).get(scene.shard));
        }
    }

    @Test
    void nothingIsFrozenUntilEverySilentNodeIsNamedAndEveryLossAccepted() {
        try (var scene = new SalvageScene()) {
            Set<Integer> losses = scene.losses();
            assertTrue(losses.contains(scene.shard) && losses.size() < 5, losses::toString);
            assertRefused(
                    "name the rest",
                    () -> scene.command(Integer.MAX_VALUE, scene.absent.subList(0, 1))
                            .run(NAME, losses));
            assertRefused("--accept-loss", () -> scene.command().run(NAME, Set.of()));
            assertRefused("a name that none has had", () -> scene.command().run("simulated", losses));
            scene.heal();
            assertEquals(Set.of(2L), Set.copyOf(scene.counters(scene.left).values()));
        }
    }

    @Test
    void silenceIsNotTakenToMeanThatANodeHasStopped() {
        try (var scene = new SalvageScene()) {
            List<String> absent = SalvageScene.addresses(scene.absent);
            var word = new OperatorsWord(Set.copyOf(absent), Set.of(absent.getFirst()));
            Salvage command = scene.command(scene.nodes(Integer.MAX_VALUE), word);
            assertRefused("add --stopped", () -> command.run(NAME, scene.losses()));
            scene.await(scene.writeOnTheFarSide(77));
            scene.heal();
            assertEquals(77, scene.counters(scene.left).get(scene.shard));
        }
    }

    @Test
    void aFrozenNodeTakesNoPartInItsGroupsThoughItRestarts() {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            Salvage.Nodes nodes = scene.nodes(Integer.MAX_VALUE);
            Runnable meanwhile = () -> {
                scene.cutThePower();
                List<List<MemberStatus>> frozen = logs(scene);
                scene.heal();
                scene.await(scene.writeOnTheFarSide(77));
                scene.world.runFor(5 * SECOND);
                assertEquals(frozen, logs(scene));
            };
            scene.command(before(SalvageOrder.Save.class, meanwhile, nodes), scene.absent)
                    .run(NAME, accepted);
            scene.assertLostOnly(accepted, scene.left);
        }
    }

    /** The second is run from start to end while the first is held up, just before some step. */
    @ParameterizedTest
    @ValueSource(classes = {SalvageOrder.Freeze.class, SalvageOrder.Save.class, SalvageOrder.Switch.class})
    void twoCommandsAtOnceMakeOneCluster(Class<? extends SalvageOrder> step) {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            List<Salvage.Result> made = new ArrayList<>();
            Runnable rival = () -> made.add(scene.command().run("rival", accepted));
            try {
                made.add(scene.command(before(step, rival, scene.nodes(Integer.MAX_VALUE)), scene.absent)
                        .run(NAME, accepted));
            } catch (SalvageException overtaken) {
                assertNotEquals(SalvageOrder.Switch.class, step);
            }
            assertEquals(
                    1, made.stream().map(Salvage.Result::cluster).distinct().count());
            assertEquals(Set.of(made.getFirst().cluster()), SalvageScene.clusters(scene.left));
            scene.assertLostOnly(accepted, scene.left);
        }
    }

    /** The first has frozen the nodes, and the second has thawed them since. Their logs may have grown, so the first's plan is void. */
    @Test
    void aCommandThatHasBeenOvertakenCannotSaveItsPlanOnceTheOtherHasCancelled() {
        try (var scene = new SalvageScene()) {
            Set<Integer> accepted = scene.losses();
            Runnable rival = () -> scene.command().cancel();
            assertRefused(
                    "another salvage",
                    () -> scene.command(
                                    before(SalvageOrder.Save.class, rival, scene.nodes(Integer.MAX_VALUE)),
                                    scene.absent)
                            .run(NAME, accepted));
            scene.heal();
            assertEquals(Set.of(2L), Set.copyOf(scene.counters(scene.left).values()));
        }
    }

    private static List<List<MemberStatus>> logs(SalvageScene scene) {
        return scene.left.stream()
                .map(machine -> requireNonNull(machine.node()).members())
                .toList();
    }

    /** Runs the task once, just before the first order of that kind is sent. */
    private static Salvage.Nodes before(Class<? extends SalvageOrder> kind, Runnable task, Salvage.Nodes nodes) {
        return new Salvage.Nodes() {
            private boolean hasRun;

            @Override
            public Map<String, Standing> ask(Map<String, SalvageOrder> orders) {
                if (!hasRun && orders.values().stream().anyMatch(kind::isInstance)) {
                    hasRun = true;
                    task.run();
                }
                return nodes.ask(orders);
            }

            @Override
            public boolean pause() {
                return nodes.pause();
            }
        };
    }

    /** Kills the command after its first order, then in a new scene after its second, and so on. Returns how many there were. */
    private static int atEveryStep(BiConsumer<SalvageScene, Set<Integer>> afterwards) {
        for (int orders = 0; ; orders++) {
            try (var scene = new SalvageScene()) {
                Set<Integer> accepted = scene.losses();
                if (!scene.interruptAfter(orders, accepted)) return orders;
                afterwards.accept(scene, accepted);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("after " + orders + " orders: " + failure.getMessage(), failure);
            }
        }
    }

    private static void assertRefused(String why, Runnable command) {
        String message = String.valueOf(
                assertThrows(SalvageException.class, command::run).getMessage());
        assertTrue(message.contains(why), message);
    }
}
