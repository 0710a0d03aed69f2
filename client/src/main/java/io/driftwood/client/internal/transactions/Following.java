package io.driftwood.client.internal.transactions;

/**
 * X17: how many of a loop's attempts may follow a commit that is still on its way. When that one loses, as it does to other programs, so do
 * all behind it. So each must have been earned by commits that went through, and the waste stays a small part of the work.
 */
final class Following {
    private static final int COST = 8;

    /** It has its own back, and as much again, so the number under way can double with each round trip. */
    private static final int EARNED_BY_A_FOLLOWER = 2 * COST;

    private static final int MAX_CREDIT = 256 * COST;

    private int credit = 4 * COST;

    boolean tryToBegin() {
        if (credit < COST) return false;
        credit -= COST;
        return true;
    }

    void committed(boolean hasFollowed) {
        credit = Math.min(MAX_CREDIT, credit + (hasFollowed ? EARNED_BY_A_FOLLOWER : 1));
    }
}
