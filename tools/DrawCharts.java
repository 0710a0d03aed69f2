import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Formatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Draws results/charts from the tables in results/. At the project's root: {@code ./driftwood run tools/DrawCharts.java}. */
public final class DrawCharts {
    private static final String BLUE = "#0072b2";
    private static final String ORANGE = "#d55e00";
    private static final String GREY = "#888888";
    private static final int WIDTH = 760;
    private static final List<String> SYSTEMS = List.of("Driftwood", "Valkey", "Valkey synced", "Hazelcast", "Ignite");

    /** A comma that has an even number of quotes after it, and so is not inside any. */
    private static final String SEPARATOR = ",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*$)";

    private final Formatter svg = new Formatter(Locale.ROOT);
    private int legendX = 10;

    private record Row(Map<String, String> cells) {
        String text(String column) {
            return cells.get(column);
        }

        double number(String column) {
            return Double.parseDouble(text(column));
        }
    }

    private record Line(String legend, String colour, String... columns) {}

    /** Takes the directory to draw into, if that is not results/charts. */
    public static void main(String[] args) throws IOException {
        Path charts = Path.of(args.length > 0 ? args[0] : "results/charts");
        Files.writeString(charts.resolve("peers.svg"), new DrawCharts().peers(read("throughput"), read("planning")));
        Files.writeString(
                charts.resolve("ten-minutes.svg"),
                new DrawCharts()
                        .latency(
                                "148,000 replans a second for ten minutes: the slow seconds follow the disk",
                                read("timeline-ten-minutes"),
                                100,
                                new Line("slowest sync of a separate 4 KB write", GREY, "control_sync_ms"),
                                new Line("p50", BLUE, "p50_ms"),
                                new Line("p99 of the worst second in each ten", ORANGE, "worst_p99_ms")));
        Files.writeString(
                charts.resolve("kill.svg"),
                new DrawCharts()
                        .latency(
                                "92,000 replans a second. A node is killed at 5 s, and replaced from 35 s",
                                read("timeline-kill"),
                                10,
                                new Line("p50, one run", BLUE, "p50_ms_one_run"),
                                new Line("p99, three runs", ORANGE, "p99_ms_run_1", "p99_ms_run_2", "p99_ms_run_3")));
    }

    private static List<Row> read(String table) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("results", table + ".csv"));
        String[] columns = lines.getFirst().split(SEPARATOR, -1);
        List<Row> rows = new ArrayList<>();
        for (String line : lines.subList(1, lines.size())) {
            String[] values = line.split(SEPARATOR, -1);
            if (values.length != columns.length) throw new IOException(table + ".csv has a bad row: " + line);
            Map<String, String> cells = new HashMap<>();
            for (int i = 0; i < columns.length; i++) cells.put(columns[i], values[i]);
            rows.add(new Row(cells));
        }
        return rows;
    }

    private String peers(List<Row> plain, List<Row> planning) {
        List<Row> best = latest(plain).stream().filter(run -> run.text("qualifies").equals("yes")).toList();
        List<Row> indexed = latest(planning.stream()
                .filter(run -> run.text("job").equals("indexed") && run.text("callers").equals("256"))
                .toList());
        int middle = 70 + heightOf(best);
        begin("Commits a second on 8 server cores. A dot for each run", middle + heightOf(indexed));
        legend("every write synced", BLUE);
        legend("no disk", ORANGE);
        panel("Plain replans, at a p99 within 10 ms", 70, best, DrawCharts::won);
        panel("Indexed replans, with 256 callers", middle, indexed, run -> run.number("commits_per_s"));
        return end();
    }

    /** For each system, the runs of the session and commit that measured it last on the usual hardware. */
    private static List<Row> latest(List<Row> everywhere) {
        List<Row> all = everywhere.stream().filter(run -> run.text("machine").equals("epyc-32")).toList();
        Function<Row, String> series = run -> run.text("session") + " " + run.text("commit");
        Map<String, String> latest = new HashMap<>();
        for (Row run : all) if (SYSTEMS.contains(run.text("system"))) latest.put(run.text("system"), series.apply(run));
        return all.stream().filter(run -> series.apply(run).equals(latest.get(run.text("system")))).toList();
    }

    private static double won(Row run) {
        Matcher won = Pattern.compile("(\\d+) won").matcher(run.text("note"));
        if (!won.find()) throw new IllegalArgumentException("this run's note must give its commits a second, as 'N won': " + run);
        return Double.parseDouble(won.group(1));
    }

    private static List<String> systemsOf(List<Row> runs) {
        return runs.stream().map(run -> run.text("system")).distinct().toList();
    }

    private static int heightOf(List<Row> runs) {
        return 52 + 30 * systemsOf(runs).size();
    }

    /** A row for each system, the quickest first. */
    private void panel(String title, int y, List<Row> unsorted, ToDoubleFunction<Row> commits) {
        List<Row> runs = unsorted.stream().sorted(Comparator.comparingDouble(commits).reversed()).toList();
        List<String> systems = systemsOf(runs);
        double most = commits.applyAsDouble(runs.getFirst());
        int step = most > 300_000 ? 100_000 : most > 70_000 ? 50_000 : 10_000;
        double limit = Math.ceil(most / step) * step;
        DoubleUnaryOperator x = rate -> 120 + 600 * rate / limit;
        int top = y + 8;
        int bottom = top + 30 * systems.size();
        svg.format("<text x='10' y='%d' font-weight='bold'>%s</text>\n", y, title);
        for (int rate = 0; rate <= limit; rate += step) {
            svg.format("<path d='M%.1f %dV%d' stroke='#e4e4e4'/>\n", x.applyAsDouble(rate), top, bottom);
            text(x.applyAsDouble(rate), bottom + 16, "middle", String.format(Locale.ROOT, "%,d", rate));
        }
        for (int i = 0; i < systems.size(); i++) {
            svg.format("<path d='M120 %dh600' stroke='#e4e4e4'/>\n", top + 15 + 30 * i);
            text(108, top + 19 + 30 * i, "end", systems.get(i));
        }
        for (Row run : runs) {
            String system = run.text("system");
            svg.format(
                    "<circle cx='%.1f' cy='%d' r='5.5' fill='%s' fill-opacity='0.8' stroke='white'/>\n",
                    x.applyAsDouble(commits.applyAsDouble(run)),
                    top + 15 + 30 * systems.indexOf(system),
                    system.equals("Driftwood") || system.endsWith("synced") ? BLUE : ORANGE);
        }
    }

    /** Milliseconds on a logarithmic scale, against seconds. */
    private String latency(String title, List<Row> seconds, int tickS, Line... lines) {
        double lastS = seconds.getLast().number("second");
        DoubleUnaryOperator x = second -> 60 + 675 * second / lastS;
        DoubleUnaryOperator y = ms -> 230 - 60 * Math.log10(ms);
        begin(title, 258);
        for (int ms : List.of(1, 2, 5, 10, 20, 50, 100, 200, 500)) {
            svg.format("<path d='M60 %.1fh675' stroke='%s'/>\n", y.applyAsDouble(ms), ms == 10 ? "#555" : "#e4e4e4");
            text(54, y.applyAsDouble(ms) + 4, "end", ms + " ms");
        }
        for (int second = 0; second <= lastS; second += tickS) text(x.applyAsDouble(second), 248, "middle", second + " s");
        for (Line line : lines) {
            legend(line.legend(), line.colour());
            for (String column : line.columns()) {
                svg.format("<polyline fill='none' stroke='%s' stroke-width='1.4' points='", line.colour());
                for (Row row : seconds)
                    svg.format("%.1f,%.1f ", x.applyAsDouble(row.number("second")), y.applyAsDouble(row.number(column)));
                svg.format("'/>\n");
            }
        }
        return end();
    }

    private void begin(String title, int height) {
        svg.format(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>\n",
                WIDTH, height);
        svg.format("<rect width='100%%' height='100%%' fill='white'/>\n");
        svg.format("<text x='10' y='20' font-size='14' font-weight='bold'>%s</text>\n", title);
    }

    private void legend(String name, String colour) {
        svg.format("<circle cx='%d' cy='39' r='5' fill='%s'/>\n", legendX + 5, colour);
        text(legendX + 15, 43, "start", name);
        legendX += 40 + 13 * name.length() / 2;
    }

    private void text(double x, double y, String anchor, String text) {
        if (!text.isEmpty()) svg.format("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>\n", x, y, anchor, text);
    }

    private String end() {
        return svg + "</svg>\n";
    }
}
