package dev.tollgate.analysis.usage;

import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.UsageRow;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Usage as CSV, or as a table for a terminal. A tenant's name or a label is anybody's text, and stays text in both. */
public final class UsageText {
    /** Persian and Sinhala words, and emoji, need the two joiners. */
    private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\u200C\\u200D]]");

    /** A spreadsheet that expects semicolons starts a new cell after one, whatever the quotes. */
    private static final Pattern FORMULA = Pattern.compile("(^|;)(?=[\\h\"]*[=+@＝＋－＠-])");

    private static final String COLUMNS =
            "by,tenant,place,admitted,refused,core_hours,gb,usd,reported_core_hours,reported_gb,reasons,measured_gb";

    private UsageText() {}

    /** For a chargeback, or if any spare was granted, it adds the columns for a label, for spare and for prices. Named resources come last. */
    public static String csv(List<UsageRow> rows, boolean forChargeback) throws IOException {
        boolean wide = forChargeback || rows.stream().anyMatch(row -> row.spareCoreHours() > 0);
        String[] fixed = (wide ? COLUMNS + ",label,core_usd,spare_core_hours,spare_usd" : COLUMNS).split(",", -1);
        List<String> resources = resourcesIn(rows);
        String[] header = Stream.concat(Stream.of(fixed), resources.stream().map(name -> "resource_hours." + name))
                .toArray(String[]::new);
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setQuoteMode(QuoteMode.NON_NUMERIC)
                .setHeader(header)
                .get();
        StringBuilder text = new StringBuilder();
        try (CSVPrinter printer = new CSVPrinter(text, format)) {
            for (UsageRow row : rows) {
                List<Object> cells = new ArrayList<>(Arrays.<Object>asList(
                                asText(row.by()),
                                asText(row.tenant()),
                                row.place(),
                                row.admitted(),
                                row.refused(),
                                plain(row.coreHours()),
                                plain(row.gb()),
                                plain(row.usd()),
                                plain(row.reportedCoreHours()),
                                plain(row.reportedGb()),
                                reasons(row),
                                plain(row.measuredGb()),
                                row.label() == null ? null : asText(row.label()),
                                plain(row.coreUsd()),
                                plain(row.spareCoreHours()),
                                plain(row.spareUsd()))
                        .subList(0, fixed.length));
                resources.forEach(name -> cells.add(plain(row.resourceHours().getOrDefault(name, 0.0))));
                printer.printRecord(cells);
            }
        }
        return text.toString();
    }

    public static String table(String by, List<UsageRow> rows) {
        List<String[]> lines = new ArrayList<>();
        List<String> resources = resourcesIn(rows);
        lines.add(beforeTheLast(
                resources.stream().map(name -> "hours of " + name),
                printable(by),
                "admitted",
                "refused",
                "core-hours",
                "spare core-hours",
                "GB",
                "measured GB",
                "USD",
                "cores' USD",
                "spare USD",
                "reasons"));
        for (UsageRow row : rows) {
            lines.add(beforeTheLast(
                    resources.stream()
                            .map(name -> String.format(
                                    Locale.ROOT, "%,.2f", row.resourceHours().getOrDefault(name, 0.0))),
                    heading(row),
                    String.format(Locale.ROOT, "%,d", row.admitted()),
                    String.format(Locale.ROOT, "%,d", row.refused()),
                    String.format(Locale.ROOT, "%,.2f", row.coreHours()),
                    String.format(Locale.ROOT, "%,.2f", row.spareCoreHours()),
                    String.format(Locale.ROOT, "%,.2f", row.gb()),
                    row.measuredGb() == null ? "-" : String.format(Locale.ROOT, "%,.2f", row.measuredGb()),
                    String.format(Locale.ROOT, "%,.2f", row.usd()),
                    row.coreUsd() == null ? "-" : String.format(Locale.ROOT, "%,.2f", row.coreUsd()),
                    row.spareUsd() == null ? "-" : String.format(Locale.ROOT, "%,.2f", row.spareUsd()),
                    reasons(row)));
        }
        boolean priced = rows.stream().anyMatch(row -> row.coreUsd() != null);
        boolean spare = rows.stream().anyMatch(row -> row.spareCoreHours() > 0);
        String form = IntStream.range(0, lines.get(0).length - 1)
                .filter(column -> column == 0 || priced || !lines.get(0)[column].endsWith(" USD"))
                .filter(column -> column == 0 || spare || !lines.get(0)[column].startsWith("spare"))
                .mapToObj(column -> "%" + (column + 1) + (column == 0 ? "$-" : "$") + widest(lines, column) + "s  ")
                .collect(Collectors.joining("", "", "%" + lines.get(0).length + "$s"));
        return lines.stream()
                .map(cells -> String.format(form, (Object[]) cells).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }

    private static List<String> resourcesIn(List<UsageRow> rows) {
        return rows.stream()
                .flatMap(row -> row.resourceHours().keySet().stream())
                .distinct()
                .sorted()
                .toList();
    }

    private static String[] beforeTheLast(Stream<String> inserted, String... cells) {
        List<String> all = new ArrayList<>(List.of(cells));
        all.addAll(cells.length - 1, inserted.toList());
        return all.toArray(String[]::new);
    }

    private static String heading(UsageRow row) {
        String label = !row.by().startsWith(Grouping.LABEL.toString()) || row.label() != null
                ? row.label()
                : row.tenant() == null ? "(no label)" : "(further values)";
        return Stream.of(row.tenant(), row.place(), label)
                .filter(Objects::nonNull)
                .map(UsageText::printable)
                .collect(Collectors.joining(" "));
    }

    private static String asText(@Nullable String text) {
        return FORMULA.matcher(printable(text)).replaceAll("$1'");
    }

    private static int widest(List<String[]> lines, int column) {
        return lines.stream().mapToInt(cells -> cells[column].length()).max().orElse(1);
    }

    private static String printable(@Nullable String text) {
        return text == null ? "" : CONTROLS.matcher(text).replaceAll("\uFFFD");
    }

    private static @Nullable BigDecimal plain(@Nullable Double number) {
        return number == null ? null : BigDecimal.valueOf(number).setScale(6, RoundingMode.HALF_EVEN);
    }

    private static String reasons(UsageRow row) {
        return row.reasons().entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .collect(Collectors.joining(", "));
    }
}
