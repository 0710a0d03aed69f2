package io.driftwood.torture.check;

import static io.driftwood.torture.check.Promise.CHANNELS;
import static io.driftwood.torture.check.Promise.CREDENTIALS;
import static io.driftwood.torture.check.Promise.DURABLE;
import static io.driftwood.torture.check.Promise.HOSTILE_CLIENTS;
import static io.driftwood.torture.check.Promise.LEASES;
import static io.driftwood.torture.check.Promise.LINEARIZABLE;
import static io.driftwood.torture.check.Promise.MAINTENANCE;
import static io.driftwood.torture.check.Promise.NEVER_FREED;
import static io.driftwood.torture.check.Promise.NO_FREEZE;
import static io.driftwood.torture.check.Promise.OUTAGE;
import static io.driftwood.torture.check.Promise.OUTCOMES;
import static io.driftwood.torture.check.Promise.PAUSELESS;
import static io.driftwood.torture.check.Promise.PROMPT;
import static io.driftwood.torture.check.Promise.REFUSAL;
import static io.driftwood.torture.check.Promise.STATUS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each check must catch a hand-made bad record, and pass the nearest good one. */
class CheckerTest {
    private static void breaks(Promise promise, String... lines) {
        assertEquals(List.of(promise), Script.broken(String.join("\n", lines)));
    }

    private static void passes(String... lines) {
        assertEquals(List.of(), Script.broken(String.join("\n", lines)));
    }

    @Test
    void aStaleRead() {
        String first = "0-1 register write done value=1";
        breaks(LINEARIZABLE, first, "2-3 register write done value=2", "4-5 register read done result=1");
        passes(first, "2-6 register write done value=2", "4-5 register read done result=1");
        breaks(LINEARIZABLE, first, "2-3 register read done result=0");
    }

    @Test
    void anUnknownWriteMayHappenLateButOnlyOnce() {
        String unknown = "0-1 register write unknown value=1";
        String other = "2-3 register write done value=2";
        passes(unknown, other, "8-9 register read done result=1");
        passes(unknown, other, "8-9 register read done result=2");
        breaks(
                LINEARIZABLE,
                unknown,
                "1-1 register read done result=1",
                other,
                "4-5 register read done result=2",
                "8-9 register read done result=1");
    }

    @Test
    void aRefusedCallThatHappened() {
        breaks(OUTCOMES, "0-1 register write refused value=1", "2-3 register read done result=1");
        breaks(OUTCOMES, "0-1 counter add refused", "2-3 counter read done result=1");
        breaks(OUTCOMES, "0-1 mail send refused value=1", "2-3 mail take done result=1");
    }

    @Test
    void twoPlannersThatBothWon() {
        breaks(DURABLE, "0-5 replan cas done value=1", "0-5 replan cas done value=2");
        passes("0-5 replan cas done value=1", "0-5 replan cas done value=2 result=1");
    }

    @Test
    void aLostAddAndOneThatRanTwice() {
        breaks(DURABLE, "0-1 counter add done result=0", "2-3 counter add done result=0");
        breaks(LINEARIZABLE, "0-1 counter add done result=0", "2-3 counter read done result=0");
        breaks(OUTCOMES, "0-1 counter add unknown", "2-3 counter read done result=2");
        passes("0-1 counter add unknown", "2-3 counter read done result=0", "4-5 counter read done result=1");
        breaks(OUTCOMES, "0-1 counter read done result=1", "2-3 counter add unknown");
    }

    @Test
    void messagesRepeatedLostOrOvertaken() {
        String one = "0-1 mail send done value=1";
        String two = "2-3 mail send done value=2";
        passes(one, two, "4-5 mail take done result=1", "6-7 mail take done result=2", "8-9 mail take done");
        breaks(CHANNELS, one, "4-5 mail take done result=1", "6-7 mail take done result=1");
        breaks(CHANNELS, one, two, "4-5 mail take done result=2", "6-7 mail take done result=1");
        passes(one, two, "4-7 mail take done result=2", "6-7 mail take done result=1");
        breaks(CHANNELS, one, "4-5 mail take done", "6-7 mail take done result=1");
        String twice = "4-5 mail take done result=1\n60000-60001 mail take done result=1 expect=1";
        passes(one, twice, "6-7 fault kill_program done");
        breaks(CHANNELS, one, twice);
        breaks(CHANNELS, one, twice, "30000-30001 fault kill_program done");
        passes(one, two, "4-5 mail take done result=2", "5-6 mail take done", "6-7 mail take done result=1 expect=1");
        breaks(CHANNELS, "4-5 mail take done result=9 expect=1");
        breaks(CHANNELS, "4-5 mail take done result=9");
        String pair = "0-3 mail send done value=1\n1-3 mail send done value=2 expect=1";
        breaks(CHANNELS, pair, "4-5 mail take done result=2", "6-7 mail take done result=1");
        breaks(DURABLE, one, "8-9 mail take done");
        passes(one, "4-5 mail take pending", "8-9 mail take done");
        breaks(DURABLE, one, two, "4-5 mail take pending", "8-9 mail take done");
    }

    @Test
    void peasCopiedOrLost() {
        String put = "0-1 shell put done value=7";
        String audit = "8-9 watch audit done";
        passes(put, "2-3 shell pick done result=7", audit);
        breaks(OUTCOMES, put, "2-3 shell pick done result=7", "4-5 shell swap done result=7", audit);
        String twice = "2-3 shell pick done result=7\n4-5 shell pick done result=7 expect=1";
        breaks(OUTCOMES, put, twice, audit);
        passes(put, twice, "3-4 fault kill_program done", audit);
        breaks(DURABLE, put, audit);
        passes(put, "2-3 shell pick pending", audit);
    }

    @Test
    void outcomesThatAreNeverAllowed() {
        breaks(NEVER_FREED, "0-1 step walk freed");
        breaks(NEVER_FREED, "0-1 step walk wrong");
        breaks(OUTCOMES, "0-1 step migrate error");
        breaks(REFUSAL, "0-1 register read unknown");
    }

    @Test
    void anExpiryNeedsASilence() {
        breaks(LEASES, "0-3000 fault pause_program done", "3000-3001 step walk expired");
        String pause = "0-16000 fault pause_program done";
        passes(pause, "0-16001 lease life expired", "16000-16001 step walk expired");
        breaks(LEASES, pause, "16000-16001 step walk expired");
    }

    @Test
    void aFaultThatSparedTheProgramDoesNotExcuseItsExpiry() {
        String faults = "0-60000 fault outside_faults done";
        String life = "0-40000 lease life expired";
        breaks(LEASES, faults, life, contacts(0, 40_000, 1));
        breaks(LEASES, faults, life, contacts(0, 30_000, 1));
        passes(faults, life, contacts(0, 26_000, 1));
        breaks(LEASES, faults, life, contacts(0, 16_000, 1), contacts(24_000, 32_000, 1));
        // A silence that it outlived long ago is no excuse, and neither is the time before it joined.
        breaks(LEASES, faults, life, contacts(20_000, 40_000, 1));
        breaks(LEASES, faults, "35000-40000 lease life expired");
        // Nor is another program's silence, nor a change of coordinator.
        breaks(LEASES, faults, life, contacts(0, 40_000, 1), "0-40000 lease life expired key=other");
        breaks(LEASES, faults, life, contacts(0, 30_000, 1), contacts(30_200, 40_000, 2));
    }

    @Test
    void theWaitToBeToldIsNotASilence() {
        String cut = "0-60000 fault partition done\n0-40000 lease life expired\n" + contacts(0, 26_000, 2);
        breaks(LEASES, cut, "26200-26240 lease unlisted done result=2");
        passes(cut, "26200-26240 lease unlisted done result=1", "39900-39940 lease unlisted done result=2");
    }

    @Test
    void aDeposedCoordinatorProvesNothing() {
        passes(
                "26000-40000 fault split done",
                "0-40000 lease life expired",
                contacts(0, 26_000, 1),
                contacts(33_000, 34_000, 1));
    }

    @Test
    void aSilenceWithNoKnownFaultDoesNotExcuseAnExpiry() {
        breaks(LEASES, "0-40000 lease life expired", contacts(0, 26_000, 1));
    }

    @Test
    void anEvictionExcusesOnlyTheProgramThatItNamed() {
        String expired = "0-5000 lease life expired key=7\n4990-5001 step walk expired";
        String evict = "4900-4950 watch evict done key=7";
        passes(evict, expired);
        assertEquals(List.of(LEASES, LEASES, LEASES), Script.broken("4900-4950 watch evict done key=8\n" + expired));
        assertEquals(List.of(LEASES, LEASES, LEASES), Script.broken("5100-5150 watch evict done key=7\n" + expired));
        // Nor its successor in the same process, however silent that was.
        breaks(LEASES, evict, expired, "5100-25000 lease life expired key=9");
    }

    @Test
    void aRecoveryExcusesNoExpiry() {
        String expired = "0-5000 lease life expired key=7\n4990-5001 step walk expired";
        assertEquals(
                List.of(LEASES, LEASES, LEASES),
                Script.broken("4900-4950 watch recover done result=1 note=evicted\n" + expired));
    }

    private static String contacts(int fromMs, int toMs, int term) {
        return IntStream.iterate(fromMs, ms -> ms <= toMs, ms -> ms + 200)
                .mapToObj(ms -> ms + "-" + (ms + 40) + " lease contact done result=" + term)
                .collect(Collectors.joining("\n"));
    }

    @Test
    void aCallPastItsDeadline() {
        String slow = "0-4000 register read refused";
        breaks(REFUSAL, slow);
        breaks(REFUSAL, slow, "0-4000 fault pause done key=node1");
        passes(slow, "0-4000 fault pause_program done key=p");
    }

    @Test
    void aFreezeExcusesOnlyItsOwnProgramAndOnlyItsOwnLength() {
        String freeze = "1000-11000 control stopped done";
        passes(freeze, "0-12500 register read refused");
        breaks(REFUSAL, freeze, "0-12501 register read refused");
        breaks(REFUSAL, freeze, "0-11000 register read refused who=other");
        breaks(REFUSAL, "1000-11000 fault pause done key=", "0-11000 register read refused");
        // Only the part that falls within the wait counts.
        passes(freeze, "10000-13500 register read refused");
        breaks(REFUSAL, freeze, "10000-13501 register read refused");
        breaks(REFUSAL, freeze, "11000-13501 register read refused");
        passes(freeze, "11500-12500 control stopped done", "0-13500 register read refused");
        breaks(REFUSAL, freeze, "1000-11000 control sleep done result=10000000", "0-12501 register read refused");
    }

    @Test
    void aProgramThatKeptItselfBusyWasNotFrozen() {
        breaks(REFUSAL, "1000-11000 control stopped done result=10000000", "0-11000 register read refused");
        passes("1000-11000 control stopped done result=1500000", "0-11000 register read refused");
        breaks(REFUSAL, "1000-11000 control stopped done result=1501000", "0-11000 register read refused");
    }

    @Test
    void anAnswerFromAShardThatIsDown() {
        String down = "0-9000 watch unreachable done shard=3";
        breaks(REFUSAL, down, "5-6 register read done shard=3");
        passes(down, "5-6 register read refused shard=3", "5-6 register read done shard=2");
    }

    @Test
    void anOutageThatSpreadsToAnotherShard() {
        String spared = "0-9000 watch spared done shard=3";
        breaks(REFUSAL, spared, "3000-5000 register read refused shard=3 note=RefusedException");
        breaks(REFUSAL, spared, "3000-5000 counter add unknown shard=3");
        passes(spared, "100-2100 counter add unknown shard=3", "3000-5000 counter add unknown shard=2");
    }

    @Test
    void aCycleThatWaitsForAProgramToReachAShard() {
        breaks(PROMPT, "0-25000 watch half_cut done result=10000001");
        passes("0-25000 watch half_cut done result=10000000");
    }

    @Test
    void garbageThatStays() {
        breaks(PROMPT, "0-1 litter probe done value=3 result=1");
        passes("0-1 litter probe done value=2 result=1", "2-3 litter probe done value=3");
        breaks(PROMPT, "0-1 watch count done expect=10 result=11");
        breaks(DURABLE, "0-1 watch count done expect=10 result=9");
        breaks(OUTAGE, "0-1 watch outage done expect=100 result=250");
        passes("0-1 watch outage done expect=100 result=249");
    }

    @Test
    void aPauseIsExcusedOnlyByAStallAtTheSameInstant() {
        String steady = "0-100 watch calm done\n1-2 probe read done\n2-3 probe read done\n3-4 probe read done";
        String slow = "10-20 probe read done";
        breaks(PAUSELESS, steady, slow, "11-15 control late done");
        String calm = steady + "\n0-100 control sleep done result=2000";
        breaks(PAUSELESS, calm, slow);
        passes(calm, "10-16 probe read done");
        passes(calm, slow, "11-15 control late done");
        passes(calm, slow, "11-13 control late done", "16-18 control late done");
        breaks(PAUSELESS, calm, slow, "0-100 control sync done result=4000");
        breaks(PAUSELESS, calm, slow, "40-60 control late done", "0-100 control sleep done result=20000");
        breaks(PAUSELESS, calm, slow, "0-12 control late done");
        breaks(PAUSELESS, calm, slow, "11-14 control late done key=a", "11-14 control late done key=b");
        // The slowest probe must not hide another, nor the end of the spell one that it cut short.
        breaks(PAUSELESS, calm, slow, "40-70 probe read done", "40-70 control late done");
        breaks(PAUSELESS, calm, "80-120 probe read done");
        passes(calm, "98-120 probe read done");
    }

    @Test
    void crowdingExcusesOnlyItsOwnMomentAndOnlySoMuch() {
        String calm = "0-900 watch calm done\n1-2 probe read done\n2-3 probe read done\n3-4 probe read done";
        String unsteady = "0-900 control sleep done result=2000";
        String crowded = "0-100 control crowded done";
        passes(calm, unsteady, crowded, "10-20 probe read done");
        breaks(PAUSELESS, calm, unsteady, crowded, "110-120 probe read done");
        breaks(PAUSELESS, calm, unsteady, crowded, "10-120 probe read done");
        breaks(PAUSELESS, calm, "0-900 control sleep done result=200", crowded, "10-20 probe read done");
    }

    @Test
    void batchesMapsAndLists() {
        breaks(LINEARIZABLE, "0-1 batch read wrong");
        breaks(OUTCOMES, "0-1 batch cas refused value=1", "2-3 batch read done result=1");
        breaks(LINEARIZABLE, "0-1 map swap done value=1", "2-3 map read done");
        breaks(DURABLE, "0-1 list add done", "2-3 list add done");
        passes("0-1 list add done", "2-3 list get done result=77", "4-5 list read done result=1");
    }

    @Test
    void aCallThatFailsDuringPlannedWork() {
        String work = "0-9000 watch maintenance done";
        breaks(MAINTENANCE, work, "5-2005 register read refused note=RefusedException");
        breaks(MAINTENANCE, work, "5-2005 counter add unknown");
        passes(
                work,
                "5-6 batch cas refused value=1 note=lost",
                "9500-9600 register read refused note=RefusedException");
    }

    @Test
    void aPausedNodeThatHoldsUpOthers() {
        String scenario = """
                0-100 watch calm done
                1-3 register read done shard=1
                100-10100 watch one_node_paused done note=2""";
        passes(scenario, "200-203 register read done shard=1", "200-900 register read done shard=2");
        breaks(NO_FREEZE, scenario, "200-205 register read done shard=1");
        breaks(NO_FREEZE, scenario, "200-1300 register read done shard=2");
    }

    @Test
    void aTicketLastsItsLifeAndNoLongerWithoutFaults() {
        String issue = "0-10 ticket issue done value=1000";
        breaks(NEVER_FREED, issue, "980-990 ticket redeem refused note=NoTicketException");
        passes(issue, "980-1001 ticket redeem refused note=NoTicketException");
        String late = "1300-1310 ticket redeem done result=1";
        breaks(PROMPT, issue, late, "0-5000 watch steady done");
        passes(issue, late, "500-5000 watch steady done");
    }

    @Test
    void aRestoreKeepsAllBeforeTheBackupAndNothingAfter() {
        String past = """
                0-1 counter add done result=0
                10-11 watch backup done
                20-21 counter add done result=1
                30-31 watch restore done""";
        passes(past, "40-41 counter read done result=1");
        breaks(LINEARIZABLE, past, "40-41 counter read done result=0");
        breaks(OUTCOMES, past, "40-41 counter read done result=2");
        breaks(LINEARIZABLE, past, "22-23 counter read done result=1");
        String underWay = "9-25 counter add done result=2";
        passes(past, underWay, "40-41 counter read done result=1");
        passes(past, underWay, "40-41 counter read done result=2");
    }

    @Test
    void anOnlineBackupHasAllThatWasConfirmedBeforeItAndNothingLater() {
        String past = """
                0-1 counter add done result=0
                10-20 watch online_backup done key=b1
                12-13 counter add done result=1
                25-26 counter add done result=2""";
        passes(past, "40-41 counter read done who=b1 result=1");
        passes(past, "40-41 counter read done who=b1 result=2");
        breaks(LINEARIZABLE, past, "40-41 counter read done who=b1 result=0");
        breaks(LINEARIZABLE, past, "40-41 counter read done who=b1 result=3");
    }

    @Test
    void aShardMustServeAgainOnceAnAttackIsOver() {
        String attack = "0-30000 fault poison done";
        passes(attack, "8000-8100 watch served done key=poison result=1");
        String unserved = "8000-23000 watch served done key=poison";
        breaks(HOSTILE_CLIENTS, attack, unserved);
        passes(attack, unserved, "7000-9000 fault split done");
        breaks(HOSTILE_CLIENTS, attack, unserved, "24000-29000 fault split done");
    }

    @Test
    void aDeadProgramIsWaitedForButFillsNoHeap() {
        String scenario = "0-85000 watch tight_heap done";
        passes(scenario, "0-50000 watch outlived done", "60000-60001 step allocate refused note=RefusedException");
        breaks(OUTAGE, scenario, "60000-60001 step allocate refused note=HeapFullException");
        breaks(LEASES, scenario, "0-28000 watch outlived done");
    }

    @Test
    void adviceToRecoverAShardThatIsServing() {
        String advice = "5000-5000 watch advice done shard=2";
        String after = "5500-5501 step read done shard=2";
        breaks(STATUS, advice, "4500-4501 step read done shard=2", after);
        passes(advice, "4500-4501 step read refused shard=2", "4500-4501 step read done shard=3", after);
    }

    @Test
    void aDoorOpensForCurrentCredentialsAlone() {
        passes("0-1 watch door done expect=1 result=1", "2-3 watch door done");
        breaks(CREDENTIALS, "0-1 watch door done result=1");
        breaks(CREDENTIALS, "0-1 watch door done expect=1");
    }
}
