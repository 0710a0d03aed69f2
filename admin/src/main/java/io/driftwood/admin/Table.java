package io.driftwood.admin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text in aligned columns. */
public final class Table {
    private final List<String[]> rows = new ArrayList<>();
    private final int[] widths;

    public Table(String... headings) {
        widths = new int[headings.length];
        row((Object[]) headings);
    }

    public void row(Object... cells) {
        String[] row =
                Arrays.stream(cells).map(cell -> printable(cell.toString())).toArray(String[]::new);
        for (int i = 0; i < row.length; i++) widths[i] = Math.max(widths[i], row[i].length());
        rows.add(row);
    }

    /** Programs choose their own names, which must not be able to drive an operator's terminal. */
    public static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    @Override
    public String toString() {
        var text = new StringBuilder();
        for (String[] row : rows) {
            for (int i = 0; i < row.length; i++)
                text.append(row[i]).append(i + 1 < row.length ? " ".repeat(2 + widths[i] - row[i].length()) : "\n");
        }
        return text.toString();
    }
}
