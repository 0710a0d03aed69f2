package io.driftwood.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.bench.load.LoadDriver;
import io.driftwood.bench.load.PlannerAccount;
import io.driftwood.bench.load.TimeSpent;
import io.driftwood.bench.load.TimeSpent.Stage;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;

/** Where a trial's slowest 1% of replans spent their time, beside where they all did. */
record TailFigures(LoadDriver.Totals totals) {
    private static final int NODES_NAMED = 5;

    ObjectNode json() {
        TimeSpent slowest = TimeSpent.sum(totals.slowest());
        long onOnePlanner =
                totals.slowest().stream().mapToLong(TimeSpent::replans).max().orElse(0);
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("traced", totals.all().replans())
                .put("slowest", slowest.replans())
                .put("resent_share", share(slowest.resent(), slowest.replans()))
                .put("worst_planner_share", share(onOnePlanner, slowest.replans()));
        ObjectNode nodes = json.putObject("worst_node_shares");
        slowest.slowestAt().entrySet().stream()
                .filter(node -> node.getKey() != 0)
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(NODES_NAMED)
                .forEach(node -> nodes.put(node.getKey().toString(), share(node.getValue(), slowest.replans())));
        totals.accounts().stream()
                .map(PlannerAccount::failed)
                .filter(missed -> missed > 0)
                .sorted(Comparator.reverseOrder())
                .forEach(json.putArray("missed_by_planner")::add);
        putStages(json.putObject("slowest_ms"), slowest);
        putStages(json.putObject("all_ms"), totals.all());
        return json;
    }

    String table() {
        ObjectNode json = json();
        StringBuilder text = new StringBuilder("%-11s".formatted("mean ms"));
        for (Stage stage : Stage.values()) text.append(" %12s".formatted(key(stage)));
        row(text, "all", totals.all());
        row(text, "slowest 1%", TimeSpent.sum(totals.slowest()));
        return text
                + "%nOf those %s: %s were resent, %s were one planner's, and by node their longest request was at %s."
                        .formatted(
                                json.get("slowest"),
                                json.get("resent_share"),
                                json.get("worst_planner_share"),
                                json.get("worst_node_shares"));
    }

    private static void row(StringBuilder text, String name, TimeSpent spent) {
        text.append("%n%-11s".formatted(name));
        for (Stage stage : Stage.values()) text.append(" %12.2f".formatted(spent.meanMs(stage)));
    }

    private static void putStages(ObjectNode json, TimeSpent spent) {
        for (Stage stage : Stage.values()) json.put(key(stage), round(spent.meanMs(stage)));
    }

    private static double share(long part, long whole) {
        return whole == 0 ? 0 : round((double) part / whole);
    }

    private static double round(double value) {
        return Math.round(value * 1000) / 1000.0;
    }

    private static String key(Stage stage) {
        return stage.name().toLowerCase(Locale.ROOT);
    }
}
