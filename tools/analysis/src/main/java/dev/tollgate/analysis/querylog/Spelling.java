package dev.tollgate.analysis.querylog;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How a CSV file spells its values. What is null is learned from the file, and a value that it leaves in doubt is refused.
 *
 * @param encoding null for Unicode
 * @param zone that of the times that name none
 * @param quotes those of logs. A catalog or a list of teams comes from another program, so its own are always learned.
 */
public record Spelling(
        @Nullable Charset encoding,
        @Nullable Decimal decimal,
        @Nullable DateOrder dateOrder,
        ZoneId zone,
        @Nullable Quotes quotes) {
    public static final Spelling LEARNED = new Spelling(null, null, null, ZoneOffset.UTC, null);

    /** What a double quote at the start of a cell does. */
    public enum Quotes {
        ENCLOSE,
        TEXT
    }

    public enum Decimal {
        POINT,
        COMMA
    }

    public enum DateOrder {
        DMY,
        MDY,
        YMD
    }
}
