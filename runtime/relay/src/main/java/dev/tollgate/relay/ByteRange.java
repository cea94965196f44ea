package dev.tollgate.relay;

import java.math.BigInteger;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of a file that a Range header asks for, as in RFC 9110. It is empty if it lies beyond the end. */
record ByteRange(long from, long length) {
    private static final Pattern START = Pattern.compile("bytes (\\d{1,40})-");
    private static final Pattern ONE_RANGE = Pattern.compile("(?i)bytes=\\s*(\\d{0,40})-(\\d{0,40})\\s*");

    /** Null for the whole file, which is also the answer to several ranges, or to a header that makes no sense. */
    static @Nullable ByteRange of(@Nullable String header, long size) {
        return parse(header).apply(size);
    }

    /** The same for a file of any size. */
    static LongFunction<@Nullable ByteRange> parse(@Nullable String header) {
        Matcher range = ONE_RANGE.matcher(header == null ? "" : header);
        if (!range.matches() || (range.group(1).isEmpty() && range.group(2).isEmpty())) {
            return size -> null;
        }
        if (range.group(1).isEmpty()) {
            long length = number(range.group(2));
            return size -> new ByteRange(Math.max(0, size - length), Math.min(size, length));
        }
        long first = number(range.group(1));
        long last = range.group(2).isEmpty() ? Long.MAX_VALUE : number(range.group(2));
        return size -> last < first ? null : new ByteRange(first, Math.max(0, Math.min(last, size - 1) - first + 1));
    }

    /** The most that the header asks of any file, or {@link Long#MAX_VALUE} if only the file's size limits it. */
    static long mostBytes(@Nullable String header) {
        ByteRange range = of(header, Long.MAX_VALUE);
        return range == null || range.length > Long.MAX_VALUE / 2 ? Long.MAX_VALUE : range.length;
    }

    /** Of an answer with that Content-Range header. */
    static long startOf(@Nullable String header) {
        Matcher start = START.matcher(header == null ? "" : header);
        return start.lookingAt() ? number(start.group(1)) : 0;
    }

    private static long number(String digits) {
        return new BigInteger(digits).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    }
}
