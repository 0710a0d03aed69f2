package io.driftwood.directory.coordinator;

import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectoryRecord.ProgramSilence;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.LeaseRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * T3. Logs how long serving coordinators have heard nothing from each silent program, for the next to count on from. A
 * program that the log calls silent is answered only once the log no longer does. So no successor counts a silence from
 * before a renewal that was answered. Nor does one count a silence from before an outage of the directory, in which the program
 * may have been running unheard.
 */
final class SilenceLog {
    /** Several renewals. A shorter silence is not logged, and every program has this long to find a new coordinator. */
    static final long MIN_SILENCE_NS = 2_000_000_000L;

    private static final long LOG_EVERY_NS = 1_000_000_000L;

    private final DirectoryState state;
    private final ProposalQueue proposals;
    private final long term;
    private final LongSupplier clockNs;
    private final long earlierTerm;

    /** Whether this term is known to have begun just as that one ended. */
    private boolean followsAtOnce;

    // By program.
    private final Map<Integer, Long> earlierNs;
    private final Map<Integer, Runnable> heldAnswers = new TreeMap<>();

    /** The programs in the record that is being committed, if there is one. */
    private @Nullable Set<Integer> proposed;

    private long dueNs;

    /** @param clockNs 0 when the term began */
    SilenceLog(DirectoryState state, ProposalQueue proposals, long term, LongSupplier clockNs) {
        this.term = term;
        this.state = state;
        this.proposals = proposals;
        this.clockNs = clockNs;
        earlierNs = new HashMap<>(state.silencesNs);
        earlierTerm = state.silencesTerm;
    }

    /** Some node has seen the coordinator of that term serve so long ago. */
    void follow(long servedTerm, long agoNs) {
        if (followsAtOnce || servedTerm != earlierTerm || agoNs - clockNs.getAsLong() > MIN_SILENCE_NS) return;
        followsAtOnce = true;
        dueNs = 0;
    }

    private long earlierNs(int program) {
        return followsAtOnce ? earlierNs.getOrDefault(program, 0L) : 0;
    }

    /** How long the program had been silent under earlier coordinators, if this one has not heard it either. */
    long inheritedNs(int program) {
        return clockNs.getAsLong() < MIN_SILENCE_NS ? 0 : earlierNs(program);
    }

    void heard(int program) {
        earlierNs.remove(program);
        if (isListed(program)) dueNs = 0;
    }

    /** Answers a program that has just been {@link #heard}, now or when the log allows. Only its latest answer is kept. */
    void answer(int program, Runnable answer) {
        if (isListed(program)) heldAnswers.put(program, answer);
        else answer.run();
    }

    private boolean isListed(int program) {
        return state.silencesNs.containsKey(program) || (proposed != null && proposed.contains(program));
    }

    /** @param ownNs a program's silence in this term */
    void tick(IntToLongFunction ownNs) {
        if (proposed != null || clockNs.getAsLong() < dueNs) return;
        dueNs = clockNs.getAsLong() + LOG_EVERY_NS;
        List<ProgramSilence> silences = state.programs.all().stream()
                .filter(program -> !program.lease().equals(LeaseRange.NEVER))
                .map(program ->
                        new ProgramSilence(program.id(), ownNs.applyAsLong(program.id()) + earlierNs(program.id())))
                .filter(silence -> silence.forNs() >= MIN_SILENCE_NS)
                .toList();
        if (silences.isEmpty() && state.silencesNs.isEmpty()) return;
        proposed = silences.stream().map(ProgramSilence::program).collect(Collectors.toSet());
        proposals.commit(new DirectoryRecord.SetSilences(term, silences), () -> {
            proposed = null;
            Map<Integer, Runnable> held = new TreeMap<>(heldAnswers);
            heldAnswers.clear();
            held.forEach(this::answer);
        });
    }
}
