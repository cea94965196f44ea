package dev.tollgate.relay;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One state of a file, and how it meets a request's conditions, as in RFC 9110, section 13. */
@SuppressWarnings("JavaUtilDate")
record FileVersion(FileStamps stamps) {
    /** It leaves out what differs between copies, since one input's requests may go to several. */
    String etag() {
        return "\"" + Long.toHexString(stamps.modified().to(TimeUnit.NANOSECONDS)) + "-"
                + Long.toHexString(stamps.size()) + "\"";
    }

    String lastModified() {
        return DateFormatter.format(new Date(stamps.modified().toMillis()));
    }

    /** 412 or 304, if a condition fails. */
    OptionalInt failedCondition(Map<String, String> headers) {
        String match = headers.get("If-Match");
        Date unmodifiedSince = date(headers.get("If-Unmodified-Since"));
        if (match != null ? !isAmong(match) : unmodifiedSince != null && isLaterThan(unmodifiedSince)) {
            return OptionalInt.of(412);
        }
        String noneMatch = headers.get("If-None-Match");
        Date modifiedSince = date(headers.get("If-Modified-Since"));
        boolean known = noneMatch != null
                ? isAmong(noneMatch.replace("W/\"", "\""))
                : modifiedSince != null && !isLaterThan(modifiedSince);
        return known ? OptionalInt.of(304) : OptionalInt.empty();
    }

    /** The Range header, unless it may be meant for another version. A date may, since two can share a second. */
    @Nullable
    String range(Map<String, String> headers) {
        String wanted = headers.get("If-Range");
        return wanted == null || wanted.equals(etag()) ? headers.get("Range") : null;
    }

    private boolean isAmong(String etags) {
        return etags.equals("*")
                || Stream.of(etags.split(",", -1)).map(String::strip).anyMatch(etag()::equals);
    }

    private boolean isLaterThan(Date date) {
        return stamps.modified().to(TimeUnit.SECONDS) > date.getTime() / 1000;
    }

    private static @Nullable Date date(@Nullable String header) {
        return header == null ? null : DateFormatter.parseHttpDate(header);
    }
}
