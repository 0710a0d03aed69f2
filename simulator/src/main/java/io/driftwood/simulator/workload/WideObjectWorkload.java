package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * L7 and G11: a shelf with so many references that it is scanned in pieces, and that the barrier may leave its cuts
 * unsorted. Programs put shells on it, take them off, move them about in it, and migrate it. Each shell fills a run of
 * fields, so that the heap stays small.
 */
final class WideObjectWorkload {
    private static final int MAX_CALLS = 8;

    private final RootedFixtures fixtures;
    private final SeededRandom random;
    private final int width;
    private final long longestGapNs;

    WideObjectWorkload(RootedFixtures fixtures, SeededRandom random) {
        this.fixtures = fixtures;
        this.random = random;
        width = random.oneOf(257, 300, 520);
        longestGapNs = random.oneOf(60, 200) * MS;
    }

    long nextGapNs() {
        return random.below(longestGapNs);
    }

    void playInOneOf(List<SimulatedProgram> programs) {
        if (programs.isEmpty()) return;
        SimulatedProgram program = random.pick(programs);
        if (program.id() != 0 && program.calls() < MAX_CALLS) program.process().run(() -> play(program));
    }

    private void play(SimulatedProgram program) {
        if (program.hasEnded()) return;
        Ref shelf = fixtures.find(program, "wide shelf", scope -> scope.async().allocate(Draft.of(0, width, 0, 0)));
        if (shelf == null) return;
        if (random.chance(5)) {
            program.start(new WorkloadCall<>("migrate a wide object", scope -> program.migrate(scope, shelf), shelf));
        } else if (random.chance(40)) {
            putNewShell(program, shelf);
        } else {
            program.start(new WorkloadCall<>(
                            "read a wide object", scope -> scope.async().read(shelf), shelf)
                    .whenDone(view -> rewrite(program, shelf, view)));
        }
    }

    private void putNewShell(SimulatedProgram program, Ref shelf) {
        Draft draft = Shells.draft(random.nextLong(), null, null);
        int field = random.nextInt(width);
        program.start(new WorkloadCall<>("make a shell", scope -> scope.async().allocate(program.somewhere(), draft))
                .whenDone(shell -> program.start(new WorkloadCall<>(
                        "shelve a shell", scope -> scope.async().setRef(shelf, field, shell), shelf, shell))));
    }

    private void rewrite(SimulatedProgram program, Ref shelf, View view) {
        List<@Nullable Ref> fields = new ArrayList<>();
        for (int field = 0; field < width; field++) fields.add(view.getRef(field));
        List<Ref> shells = fields.stream().filter(Objects::nonNull).distinct().toList();
        if (shells.isEmpty()) return;
        shells.forEach(program::received);
        Ref chosen = random.pick(shells);
        switch (random.nextInt(5)) {
            case 0 -> Collections.rotate(fields, random.nextInt(width));
            case 1 -> Collections.shuffle(fields, random);
            case 2 -> {
                program.keep(chosen);
                Collections.fill(fields, null);
            }
            default -> Collections.fill(fields.subList(random.nextInt(width / 2), width / 2), chosen);
        }
        Ref[] held = Stream.concat(
                        Stream.of(shelf),
                        fields.stream().filter(Objects::nonNull).distinct())
                .toArray(Ref[]::new);
        program.start(WorkloadCall.blind(
                "rewrite a wide object",
                tx -> {
                    Draft next = Draft.of(0, width, 0, 0);
                    for (int field = 0; field < width; field++) {
                        Ref shell = fields.get(field);
                        if (shell != null) next.setRef(field, tx.keep(shell));
                    }
                    tx.setFields(tx.keep(shelf), next);
                },
                held));
    }
}
