package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.Spelling.Decimal;
import dev.tollgate.model.InvalidInputException;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the numbers of one file, with a decimal point or comma, and with or without marks between the thousands. */
final class Numbers {
    private static final Pattern WITH_POINT = form("\\.", ",");
    private static final Pattern WITH_COMMA = form(",", "\\.");
    private static final Pattern SPACERS = Pattern.compile("[ '’]");
    /** Two parts need a fraction, since 08:30 may be hours or minutes. */
    private static final Pattern CLOCK = Pattern.compile(
            "((?<days>\\d{1,4})-(?=\\d\\d:\\d\\d:))?(?<time>\\d{1,5}:[0-5]\\d(:[0-5]\\d([.,]\\d+)?|[.,]\\d+))");

    private final @Nullable Decimal stated;
    private final boolean commasBetweenCells;
    /** The marks that the file's clear values use. */
    private final Set<Decimal> seen = EnumSet.noneOf(Decimal.class);

    Numbers(@Nullable Decimal stated, boolean commasBetweenCells) {
        this.stated = stated;
        this.commasBetweenCells = commasBetweenCells;
    }

    /** Every cell is learned from before any is read. */
    void learn(String cell) {
        if (cell.indexOf('.') >= 0 || cell.indexOf(',') >= 0) {
            boolean point = WITH_POINT.matcher(cell).matches();
            if (point != WITH_COMMA.matcher(cell).matches()) {
                seen.add(point ? Decimal.POINT : Decimal.COMMA);
            }
        }
    }

    int whole(String column, String text) {
        double number = number(column, text);
        if (number != (int) number) {
            throw new InvalidInputException(column, "is '" + text + "'. Give a whole number.");
        }
        return (int) number;
    }

    double number(String column, String text) {
        Double byPoint = stated == Decimal.COMMA ? null : read(text, WITH_POINT, ',');
        Double byComma = stated == Decimal.POINT ? null : read(text, WITH_COMMA, '.');
        if (byPoint != null) {
            return byComma == null || byComma.equals(byPoint) ? byPoint : settle(column, text, byPoint, byComma);
        }
        if (byComma != null) {
            return byComma;
        }
        throw new InvalidInputException(column, "is '" + text + "'. Give a number of 0 or more, with no unit.");
    }

    /** A number, or [[days-]hours:]minutes:seconds. */
    double seconds(String column, String text) {
        Matcher clock = CLOCK.matcher(text);
        if (!clock.matches()) {
            return number(column, text);
        }
        double seconds = 0;
        for (String part : clock.group("time").split(":", -1)) {
            seconds = 60 * seconds + Double.parseDouble(part.replace(',', '.'));
        }
        return seconds + (clock.group("days") == null ? 0 : 86_400.0 * Integer.parseInt(clock.group("days")));
    }

    private double settle(String column, String text, double byPoint, double byComma) {
        if (seen.size() == 1) {
            return seen.contains(Decimal.POINT) ? byPoint : byComma;
        }
        // No locale with a decimal comma puts commas between cells, so in such a file 1.234 is not in doubt.
        if (commasBetweenCells && seen.isEmpty() && text.contains(".")) {
            return byPoint;
        }
        throw new InvalidInputException(
                column,
                "is '" + text + "', which can be read in two ways. Write it as " + clearly(byPoint) + " or "
                        + clearly(byComma) + ", or give import --decimal point or --decimal comma.");
    }

    /** Three digits after a mark could be thousands. */
    private static String clearly(double number) {
        BigDecimal exact = BigDecimal.valueOf(number).stripTrailingZeros();
        return exact.toPlainString() + (exact.scale() == 3 ? "0" : "");
    }

    private static @Nullable Double read(String text, Pattern form, char thousands) {
        if (!form.matcher(text).matches()) {
            return null;
        }
        String plain = SPACERS.matcher(text.replace(thousands, ' ')).replaceAll("");
        return Double.valueOf(plain.replace(',', '.'));
    }

    private static Pattern form(String decimal, String thousands) {
        String whole = "(\\d{1,30}|[1-9]\\d{0,2}(?<mark>[ '’" + thousands + "])\\d{3}(\\k<mark>\\d{3}){0,5})";
        return Pattern.compile("\\+?(" + whole + "(" + decimal + "\\d*)?|" + decimal + "\\d+)([eE][+-]?\\d{1,2})?");
    }
}
