package dev.tollgate.relay;

import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Date;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One state of a file, and how it meets a request's conditions, as in RFC 9110, section 13.
 *
 * @param changed unlike {@code modified}, it cannot be set back
 */
@SuppressWarnings("JavaUtilDate")
record FileVersion(
        long size,
        FileTime modified,
        FileTime changed,
        @Nullable Object identity) {
    static FileVersion of(Path file) throws IOException {
        Map<String, Object> about = Files.readAttributes(file, "unix:size,lastModifiedTime,ctime,fileKey");
        return new FileVersion(
                (Long) about.getOrDefault("size", 0L),
                (FileTime) about.getOrDefault("lastModifiedTime", FileTime.fromMillis(0)),
                (FileTime) about.getOrDefault("ctime", FileTime.fromMillis(0)),
                about.get("fileKey"));
    }

    /** It leaves out what differs between copies, since one input's requests may go to several. */
    String etag() {
        return "\"" + Long.toHexString(modified.to(TimeUnit.NANOSECONDS)) + "-" + Long.toHexString(size) + "\"";
    }

    String lastModified() {
        return DateFormatter.format(new Date(modified.toMillis()));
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

    /** The Range header, unless it is meant for another version. */
    @Nullable
    String range(Map<String, String> headers) {
        String wanted = headers.get("If-Range");
        return wanted == null || wanted.equals(etag()) || wanted.equals(lastModified()) ? headers.get("Range") : null;
    }

    private boolean isAmong(String etags) {
        return etags.equals("*")
                || Stream.of(etags.split(",", -1)).map(String::strip).anyMatch(etag()::equals);
    }

    private boolean isLaterThan(Date date) {
        return modified.to(TimeUnit.SECONDS) > date.getTime() / 1000;
    }

    private static @Nullable Date date(@Nullable String header) {
        return header == null ? null : DateFormatter.parseHttpDate(header);
    }
}
