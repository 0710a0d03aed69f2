package io.driftwood.bench;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Draws a run's throughput, latency and memory over time, as SVG. */
final class TimelineChart {
    private static final int WIDTH = 920;
    private static final int LEFT = 70;
    private static final int PLOT_WIDTH = WIDTH - LEFT - 20;
    private static final int PLOT_HEIGHT = 130;
    private static final int PANEL_HEIGHT = PLOT_HEIGHT + 55;
    private static final int PANELS = 4;
    private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#999999", "#009e73");

    private record Series(String name, ToDoubleFunction<SecondStats> value) {}

    private final Formatter svg = new Formatter(Locale.ROOT);
    private final List<SecondStats> timeline;
    private int top = 70;

    private TimelineChart(List<SecondStats> timeline) {
        this.timeline = timeline;
    }

    static String draw(String title, List<SecondStats> timeline, double limitMs) {
        TimelineChart chart = new TimelineChart(timeline);
        chart.svg.format(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                WIDTH, PANELS * PANEL_HEIGHT + 60);
        chart.svg.format("<rect width='100%%' height='100%%' fill='white'/>");
        chart.svg.format("<text x='%d' y='24' font-size='15' font-weight='bold'>%s</text>", LEFT, title);
        chart.linear(
                "Replans a second",
                new Series("acknowledged", SecondStats::replans),
                new Series("won", SecondStats::won));
        chart.logarithmic(
                "Latency, ms",
                new Series("p50", SecondStats::p50Ms),
                new Series("p99", SecondStats::p99Ms),
                new Series("max", SecondStats::maxMs),
                new Series("limit for p99", _ -> limitMs));
        chart.linear(
                "Objects",
                new Series("live", SecondStats::live),
                new Series("stored", SecondStats::stored),
                new Series("limit", stats -> Trial.MAX_STORED_OVER_LIVE * stats.live()));
        chart.linear("Resident memory, MB", new Series("largest node", SecondStats::nodeResidentMbMax));
        chart.svg.format("<text x='%d' y='%d'>Seconds. The warm-up is shaded.</text></svg>", LEFT, chart.top - 20);
        return chart.svg.toString();
    }

    private void linear(String title, Series... series) {
        double step = roundUp(values(series).max().orElse(0) / 4);
        double[] ticks = DoubleStream.of(0, 1, 2, 3, 4).map(i -> i * step).toArray();
        panel(title, ticks, value -> value / (4 * step), series);
    }

    private void logarithmic(String title, Series... series) {
        double low = Math.floor(
                Math.log10(values(series).filter(value -> value > 0).min().orElse(1)));
        double high =
                Math.max(low + 1, Math.ceil(Math.log10(values(series).max().orElse(1))));
        double[] ticks = DoubleStream.iterate(low, power -> power <= high, power -> power + 1)
                .map(power -> Math.pow(10, power))
                .toArray();
        panel(title, ticks, value -> Math.max(0, (Math.log10(value) - low) / (high - low)), series);
    }

    private DoubleStream values(Series... series) {
        return List.of(series).stream().flatMapToDouble(one -> timeline.stream().mapToDouble(one.value));
    }

    private void panel(String title, double[] ticks, DoubleUnaryOperator height, Series... series) {
        DoubleUnaryOperator y = value -> top + PLOT_HEIGHT * (1 - height.applyAsDouble(value));
        double warmUpWidth = x(timeline.stream().filter(SecondStats::warmUp).count()) - LEFT;
        svg.format(
                "<rect x='%d' y='%d' width='%.1f' height='%d' fill='#f0f0f0'/>", LEFT, top, warmUpWidth, PLOT_HEIGHT);
        svg.format("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 10, title);
        for (double tick : ticks) {
            svg.format("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, y.applyAsDouble(tick), PLOT_WIDTH);
            svg.format(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 6, y.applyAsDouble(tick) + 4, label(tick));
        }
        long stepS = (long) roundUp(timeline.size() / 12.0);
        for (long second = 0; second <= timeline.size(); second += stepS) {
            svg.format(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", x(second), top + PLOT_HEIGHT + 15, second);
        }
        for (int i = 0; i < series.length; i++) {
            svg.format(
                    "<text x='%d' y='%d' fill='%s'>%s</text>", 300 + 110 * i, top - 10, COLOURS.get(i), series[i].name);
            svg.format("<polyline fill='none' stroke='%s' stroke-width='1.5' points='", COLOURS.get(i));
            for (SecondStats stats : timeline) {
                svg.format("%.1f,%.1f ", x(stats.second()), y.applyAsDouble(series[i].value.applyAsDouble(stats)));
            }
            svg.format("'/>%n");
        }
        top += PANEL_HEIGHT;
    }

    private double x(long second) {
        return LEFT + (double) PLOT_WIDTH * second / Math.max(1, timeline.size());
    }

    /** The next of 1, 2, 5, 10, 20... */
    private static double roundUp(double value) {
        double decade = Math.pow(10, Math.floor(Math.log10(Math.max(1, value))));
        return DoubleStream.of(1, 2, 5)
                .map(i -> i * decade)
                .filter(i -> i >= value)
                .findFirst()
                .orElse(10 * decade);
    }

    private static String label(double value) {
        if (value >= 1e6) return label(value / 1e6) + "M";
        if (value >= 1e3) return label(value / 1e3) + "k";
        return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
    }
}
