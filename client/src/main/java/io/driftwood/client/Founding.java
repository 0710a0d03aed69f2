package io.driftwood.client;

import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.FoundingStatus;
import io.driftwood.wire.Reader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** What {@code driftwood init} does: it makes a new, empty cluster of seeds that belong to none. */
public final class Founding {
    private static final long POLL_NS = 20_000_000;

    private final Operator operator;
    private final String name;
    private final long deadlineNs;
    private final Runnable whileWaiting;

    /**
     * @param name that the nodes are set up with
     * @param patience for all that this does, from now
     * @param whileWaiting may throw, to give up
     */
    public Founding(Operator operator, String name, Duration patience, Runnable whileWaiting) {
        this.operator = operator;
        this.name = name;
        this.whileWaiting = whileWaiting;
        deadlineNs = System.nanoTime() + patience.toNanos();
    }

    /**
     * Waits for the node, and for every seed that it has, and says whether any of them is in the cluster. It changes nothing.
     *
     * @throws BadArgumentException if one is set up for another cluster, or they could not found one
     * @throws RefusedException if one does not answer in time
     */
    public boolean exists(String node) {
        FoundingStatus first = ask(node, "");
        if (first.isMember()) return true;
        List<FoundingStatus> seeds = askEach(first.seeds(), "");
        if (seeds.stream().anyMatch(FoundingStatus::isMember)) return true;
        seeds.forEach(Founding::checkWilling);
        return false;
    }

    /** Returns once every seed is in the cluster: true if this founded it, and false if it was there already. */
    public boolean found(String node) {
        if (exists(node)) return false;
        List<String> addresses = ask(node, "").seeds();
        // A seed that restarts meanwhile forgets the order, so it is repeated.
        while (true) {
            List<FoundingStatus> seeds = askEach(addresses, "force");
            if (seeds.stream().allMatch(FoundingStatus::isMember))
                return seeds.stream().anyMatch(FoundingStatus::isFounder);
            seeds.forEach(Founding::checkWilling);
            pause(new RefusedException("the seeds have not founded the cluster in time. Their logs say why"));
        }
    }

    /** Waits until the node answers, and throws {@link BadArgumentException} if it is set up for another cluster. */
    public void checkName(String node) {
        ask(node, "");
    }

    private static void checkWilling(FoundingStatus seed) {
        if (!seed.objection().isEmpty()) throw new BadArgumentException(seed.objection());
    }

    private List<FoundingStatus> askEach(List<String> nodes, String how) {
        List<FoundingStatus> answers = new ArrayList<>();
        for (String node : nodes) answers.add(ask(node, how));
        return answers;
    }

    private FoundingStatus ask(String node, String how) {
        while (true) {
            var answer = operator.askNodeAsync(node, AdminCommand.FOUND, name, how);
            try {
                while (!answer.isDone()) pause(new RefusedException(node + " did not answer in time"));
                return FoundingStatus.read(Reader.of(operator.await(answer)));
            } catch (RefusedException notUpYet) {
                pause(notUpYet);
            }
        }
    }

    private void pause(RefusedException ifTooLate) {
        whileWaiting.run();
        if (System.nanoTime() - deadlineNs > 0 || Thread.currentThread().isInterrupted()) throw ifTooLate;
        LockSupport.parkNanos(POLL_NS);
    }
}
