package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.DamageSurvey;
import io.driftwood.client.collections.DamageSurvey.Damaged;
import io.driftwood.client.typed.DeclaredNames;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.Findings;
import io.driftwood.wire.FoundingReport;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Follows a founding to its end, and tells an operator what it has found to be lost. */
public final class Foundings {
    private static final long POLL_NS = 100_000_000;

    /** A step that has stood still for so long is worth a line. */
    private static final long QUIET_NS = 10_000_000_000L;

    private Foundings() {}

    /** Waits for as long as it takes, since a large shard has to be copied twice. To interrupt it harms nothing. */
    public static void await(Options options, PrintStream out) throws InterruptedException {
        FoundingReport report = awaitOpening(options, out);
        Ancestry ancestry = report.ancestry();
        if (!ancestry.hasLoss()) {
            out.println("Nothing that was confirmed has been lost.");
            return;
        }
        Findings findings = report.progress().findings();
        printShards(ancestry, out);
        printDoubts(findings, out);
        printReferences(findings, out);
        try (Driftwood heap =
                Driftwood.connect(options.name("driftwood command").lease(Duration.ofSeconds(10)))) {
            List<Damaged> damaged = new ArrayList<>();
            // A transaction in doubt may have written to any shard.
            DamageSurvey.ofNamedCollections(
                    heap, shard -> findings.doubts() > 0 || ancestry.mayHaveLostWrites(shard), damaged::add);
            if (damaged.isEmpty()) out.println("No map or list with a name is damaged.");
            damaged.forEach(each -> out.println(describe(each)));
            try (Operator operator = Operator.connect(options)) {
                out.println(new SalvageHold(operator, heap, new Types(Map.of())).rootStrandedAndReport());
            }
        }
    }

    private static FoundingReport awaitOpening(Options options, PrintStream out) {
        try (Operator operator = Operator.connect(options)) {
            for (long toldNs = System.nanoTime(); ; LockSupport.parkNanos(POLL_NS)) {
                String waiting;
                try {
                    FoundingReport report = FoundingReport.read(Reader.of(operator.ask(AdminCommand.FOUNDING)));
                    if (!report.ancestry().isFounding()) return report;
                    waiting = "shards " + list(report.waitingFor()) + " to "
                            + report.progress().phase().name().toLowerCase(Locale.ROOT);
                } catch (RefusedException noCoordinator) {
                    waiting = "a coordinator";
                }
                if (Thread.currentThread().isInterrupted()) throw new CommandException("the founding goes on");
                if (System.nanoTime() - toldNs < QUIET_NS) continue;
                toldNs = System.nanoTime();
                out.println("The new cluster is waiting for " + waiting + ". `driftwood status` says more.");
            }
        }
    }

    private static String list(int[] shards) {
        return IntStream.of(shards).mapToObj(Integer::toString).collect(Collectors.joining(", "));
    }

    private static void printShards(Ancestry ancestry, PrintStream out) {
        int[] older = IntStream.of(ancestry.older())
                .filter(group -> group != Refs.DIRECTORY)
                .toArray();
        if (ancestry.emptied().length > 0)
            out.println("Shards that had no copy left, and are now empty: " + list(ancestry.emptied()) + ".");
        if (older.length > 0) out.println("Shards that may have lost their latest writes: " + list(older) + ".");
        if (ancestry.mayHaveLostWrites(Refs.DIRECTORY))
            out.println("The list of shards may have been out of date. Any shard that it lacked is lost.");
        if (ancestry.typesEra() == ancestry.era())
            out.println("One of these keeps the named roots and the declared types."
                    + " A program that adds to an older type must call Schema.declareAfterRecovery(heap, "
                    + ancestry.typesEra() + ", ...) once.");
        out.println("Any transaction that a lost write was part of may have taken effect on its other shards alone.");
    }

    private static void printDoubts(Findings findings, PrintStream out) {
        if (findings.doubts() == 0) return;
        out.println("Transactions that were being committed, and are in doubt:");
        var table = new Table("HOME", "PARTICIPANT", "WROTE");
        for (Findings.Doubt doubt : findings.listedDoubts())
            table.row(
                    doubt.home(), doubt.participant(), doubt.object() == Refs.NULL ? "?" : Refs.format(doubt.object()));
        out.print(table);
        printRest(findings.doubts() - findings.listedDoubts().size(), out);
    }

    private static void printReferences(Findings findings, PrintStream out) {
        if (findings.lostReferences() == 0) {
            out.println("No reference leads to a lost object.");
            return;
        }
        out.println("References to lost objects. An object that holds one may be garbage: see `driftwood why`.");
        var table = new Table("LOST", "HELD BY");
        for (Referrer referrer : findings.listedReferences())
            table.row(Refs.format(referrer.target()), holder(referrer));
        out.print(table);
        printRest(findings.lostReferences() - findings.listedReferences().size(), out);
    }

    private static void printRest(long unlisted, PrintStream out) {
        if (unlisted > 0) out.println("And " + Units.count(unlisted) + " more.");
    }

    private static String holder(Referrer referrer) {
        if (referrer.kind() == Referrer.Kind.ROOT) return "the named root \"" + Table.printable(referrer.name()) + "\"";
        if (referrer.kind() == Referrer.Kind.FORMER_ROOT)
            return "the protected root \"" + Table.printable(referrer.name()) + "\", as a former target";
        if (referrer.kind() == Referrer.Kind.TICKET) return "a ticket";
        String part = DeclaredNames.partOfCollection(referrer.type());
        return "reference " + referrer.field() + " of " + Refs.format(referrer.holder())
                + (part == null ? "" : ", a " + part);
    }

    private static String describe(Damaged damaged) {
        List<String> faults = new ArrayList<>();
        if (damaged.lostParts() > 0) faults.add("it has lost " + Units.count(damaged.lostParts(), "part"));
        if (damaged.brokenParts() > 0)
            faults.add("a split or a merge is half done in " + Units.count(damaged.brokenParts(), "part"));
        if (damaged.lostValues() > 0) faults.add("it has " + Units.count(damaged.lostValues(), "lost value"));
        if (!damaged.doubtfulIndexes().isEmpty())
            faults.add("these indexes may be wrong, and are built again when a program opens the map with them: "
                    + Table.printable(String.join(", ", damaged.doubtfulIndexes())));
        return "The collection \"" + Table.printable(damaged.root()) + "\" is damaged: " + String.join("; ", faults)
                + ".";
    }
}
