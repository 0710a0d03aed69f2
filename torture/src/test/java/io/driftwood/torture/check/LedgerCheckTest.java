package io.driftwood.torture.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerCheckTest {
    @Test
    void attemptsThatOverlapMayTakeEitherOrder() {
        assertKept("""
                0-10 ledger write done key=w=a=0,w=b=0 value=1
                1-2 ledger read done key=r=a=1,r=b=1
                0-3 ledger read done key=r=a=0,r=b=0
                4-9 ledger write refused key=w=a=1 value=2
                5-9 ledger write done key=w=a=1,r=b=1 value=3""");
    }

    @Test
    void aReadThatMissesAnEarlierCommitIsStale() {
        assertBroken("not strictly serializable", """
                0-1 ledger write done key=w=a=0 value=1
                2-3 ledger read done key=r=a=0""");
    }

    @Test
    void aCommitIsNeverSeenInPart() {
        assertBroken("not strictly serializable", """
                0-9 ledger write done key=w=a=0,w=b=0 value=1
                2-3 ledger read done key=r=a=1,r=b=0""");
        assertBroken("not strictly serializable", """
                0-9 ledger write pending key=w=a=0,w=b=0 value=1
                2-3 ledger read done key=r=a=1
                4-5 ledger read done key=r=b=0""");
    }

    @Test
    void writeSkewAndLostUpdatesAreFound() {
        assertBroken("not strictly serializable", """
                0-9 ledger write done key=w=a=0,r=b=0 value=1
                0-9 ledger write done key=r=a=0,w=b=0 value=2""");
        assertBroken("an update was lost", """
                0-9 ledger write done key=w=a=0 value=1
                0-9 ledger write done key=w=a=0 value=2""");
    }

    @Test
    void anUnknownOutcomeMayCommitLateOrNever() {
        assertKept("""
                0-1 ledger write unknown key=w=a=0 value=1
                0-1 ledger write unknown key=w=a=0 value=2
                2-3 ledger read done key=r=a=0
                4-5 ledger read done key=r=a=2""");
    }

    @Test
    void aRefusedAttemptHasNoEffect() {
        assertBroken("refused had an effect", """
                0-1 ledger write refused key=w=a=0 value=1
                2-3 ledger read done key=r=a=1""");
        assertBroken("refused arrived", """
                0-1 ledger write refused key=w=a=0,s=c value=1
                2-3 receipt take done key=c result=1""");
    }

    @Test
    void aMessageAndTheWritesOfItsTransactionWitnessEachOther() {
        assertBroken("never arrived", """
                0-1 ledger write unknown key=w=a=0,s=c value=1
                2-3 ledger read done key=r=a=1
                4-5 receipt take done key=c""");
        assertBroken("not strictly serializable", """
                0-1 ledger write unknown key=w=a=0,s=c value=1
                2-3 receipt take done key=c result=1
                4-5 ledger read done key=r=a=0""");
    }

    @Test
    void theSumIsKept() {
        assertBroken("sum", "0-1 ledger read done key=r=a=0 expect=100 result=99");
    }

    @Test
    void onlyTheProgramThatWasStruckMayWaitOverASecond() {
        String strike = """
                0-1800 fault pause_mid_commit done key=victim
                0-1800 watch mid_commit done key=victim
                0-1800 transaction transfer done who=victim
                """;
        assertEquals(List.of(), Script.broken(strike + "10-1000 transaction read done"));
        assertEquals(List.of(Promise.MID_COMMIT), Script.broken(strike + "10-1020 transaction read done"));
    }

    @Test
    void withANodePausedOnlyCallsThatCanMeetALockGetLonger() {
        String pause = """
                0-10 watch calm done
                100-10100 watch one_node_paused done
                """;
        assertEquals(List.of(), Script.broken(pause + "200-1690 transaction read done"));
        assertEquals(List.of(Promise.NO_FREEZE), Script.broken(pause + "200-1710 transaction read done"));
        assertEquals(List.of(Promise.NO_FREEZE), Script.broken(pause + "200-1210 step read done"));
    }

    private static void assertKept(String lines) {
        assertEquals(List.of(), LedgerCheck.check(Script.history(lines)));
    }

    private static void assertBroken(String what, String lines) {
        List<Violation> found = LedgerCheck.check(Script.history(lines));
        assertTrue(found.size() == 1 && found.getFirst().what().contains(what), found::toString);
    }
}
