package dev.tollgate.analysis.usage;

import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.UsageRow;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Usage as CSV, or as a table for a terminal. A tenant's name is anybody's text, and stays text in both. */
public final class UsageText {
    private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
    /** A spreadsheet that expects semicolons starts a new cell after one, whatever the quotes. */
    private static final Pattern FORMULA = Pattern.compile("(^|;)(?=[\\h\"]*[=+@＝＋－＠-])");

    private static final CSVFormat CSV = CSVFormat.RFC4180
            .builder()
            .setQuoteMode(QuoteMode.NON_NUMERIC)
            .setHeader(
                    "by,tenant,place,admitted,refused,core_hours,gb,usd,reported_core_hours,reported_gb,reasons,measured_gb"
                            .split(",", -1))
            .get();

    private UsageText() {}

    public static String csv(List<UsageRow> rows) throws IOException {
        StringBuilder text = new StringBuilder();
        try (CSVPrinter printer = new CSVPrinter(text, CSV)) {
            for (UsageRow row : rows) {
                printer.printRecord(
                        row.by(),
                        FORMULA.matcher(printable(row.tenant())).replaceAll("$1'"),
                        row.place(),
                        row.admitted(),
                        row.refused(),
                        plain(row.coreHours()),
                        plain(row.gb()),
                        plain(row.usd()),
                        plain(row.reportedCoreHours()),
                        plain(row.reportedGb()),
                        reasons(row),
                        plain(row.measuredGb()));
            }
        }
        return text.toString();
    }

    public static String table(Grouping by, List<UsageRow> rows) {
        List<String[]> lines = new ArrayList<>();
        lines.add(new String[] {
            by.toString(),
            "admitted",
            "refused",
            "reserved core-h",
            "reported core-h",
            "GB",
            "measured GB",
            "USD",
            "reasons"
        });
        for (UsageRow row : rows) {
            lines.add(new String[] {
                (printable(row.tenant()) + " " + printable(row.place())).strip(),
                String.format(Locale.ROOT, "%,d", row.admitted()),
                String.format(Locale.ROOT, "%,d", row.refused()),
                shown(row.coreHours()),
                shown(row.reportedCoreHours()),
                shown(row.gb()),
                shown(row.measuredGb()),
                shown(row.usd()),
                reasons(row)
            });
        }
        String form = IntStream.range(0, lines.get(0).length - 1)
                .mapToObj(column -> (column == 0 ? "%-" : "%") + widest(lines, column) + "s  ")
                .collect(Collectors.joining("", "", "%s"));
        return lines.stream()
                .map(cells -> String.format(form, (Object[]) cells).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }

    private static String shown(@Nullable Double number) {
        return number == null ? "-" : String.format(Locale.ROOT, "%,.2f", number);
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
