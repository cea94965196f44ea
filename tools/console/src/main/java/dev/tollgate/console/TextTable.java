package dev.tollgate.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Columns that line up. A heading that ends in {@code >} aligns its column to the right. */
public final class TextTable {
    private final List<String> headings;
    private final List<List<String>> rows = new ArrayList<>();

    public TextTable(String... headings) {
        this.headings = List.of(headings);
        row(Arrays.stream(headings).map(heading -> heading.replaceAll(">$", "")).toArray(String[]::new));
    }

    public void row(String... cells) {
        rows.add(Arrays.stream(cells).map(Terminal::safe).toList());
    }

    /** An empty line, and then the table. Nothing if it has no rows. */
    public List<String> lines() {
        if (rows.size() == 1) {
            return List.of();
        }
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < headings.size(); column++) {
            format.append(headings.get(column).endsWith(">") ? "  %" : "  %-")
                    .append(width(column))
                    .append('s');
        }
        List<String> lines = new ArrayList<>(List.of(""));
        rows.forEach(row -> lines.add(format.toString().formatted(row.toArray()).stripTrailing()));
        return lines;
    }

    private int width(int column) {
        return rows.stream()
                .mapToInt(row -> Math.max(1, row.get(column).length()))
                .max()
                .orElseThrow();
    }
}
