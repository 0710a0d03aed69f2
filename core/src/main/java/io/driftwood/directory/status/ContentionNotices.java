package io.driftwood.directory.status;

import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import io.driftwood.wire.activity.AttemptCounts;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.RecentAttempts;
import java.util.Comparator;
import java.util.List;

/** Says which programs spend their time on attempts that lose. That is no fault of the cluster's, so it must not hold up a restart as a problem would. */
final class ContentionNotices {
    /** Where one program's transactions all queue for one object, each loses once and then commits. That is a half. */
    private static final int MIN_PERCENT_LOST = 40;

    /** Fewer are a passing race. */
    private static final int MIN_LOST = 20;

    private ContentionNotices() {}

    static List<String> of(List<RecentAttempts> recent, List<ClusterStatus.Program> programs) {
        List<RecentAttempts> losing = recent.stream()
                .filter(each -> each.counts().lost() >= MIN_LOST && percentLost(each.counts()) >= MIN_PERCENT_LOST)
                .filter(each -> programs.stream().anyMatch(program -> program.id() == each.program()))
                .sorted(Comparator.comparingLong(each -> -each.counts().lost()))
                .toList();
        if (losing.isEmpty()) return List.of();
        RecentAttempts worst = losing.getFirst();
        String name = programs.stream()
                .filter(program -> program.id() == worst.program())
                .findFirst()
                .orElseThrow()
                .name();
        return List.of(ClusterStatus.CONTENTION + "program " + worst.program() + " (" + name + ") loses "
                + percentLost(worst.counts()) + "% of its attempts" + where(worst.counts()) + ", and commits "
                + worst.counts().committed() * 1000 / worst.spanMs() + " a second."
                + others(losing.size() - 1) + " Run `driftwood top`, and see docs/operating/contention.md.");
    }

    private static long percentLost(AttemptCounts counts) {
        return Math.round(100.0 * counts.lost() / (counts.lost() + counts.committed()));
    }

    private static String where(AttemptCounts counts) {
        if (counts.spots().isEmpty()) return "";
        Culprit worst = counts.spots().getFirst().where();
        return ", most often at " + (worst.part() == Culprit.Part.ROOT ? "a named root" : Refs.format(worst.object()));
    }

    private static String others(int count) {
        if (count == 0) return "";
        return (count == 1 ? " Another program loses " : " " + count + " other programs lose ") + MIN_PERCENT_LOST
                + "% or more.";
    }
}
