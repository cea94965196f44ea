package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One state of a file, and how it meets a request's conditions, as in RFC 9110, section 13.
 *
 * @param lasting see {@link StoredFile#lastingStamps}
 * @param mark what ends its ETag, since other bytes can have the same time and size. It is the digest of the contents, which
 *     every equal copy shares, or else its {@link #ownMark}.
 */
@SuppressWarnings("JavaUtilDate")
record FileVersion(FileStamps stamps, FileStamps lasting, String site, String mark) {
    private static final Pattern DIGEST_MARK = Pattern.compile("-\\p{XDigit}{64}\"");

    static FileVersion ofOwnCopy(StoredFile file, String site) {
        return of(file, site, markOf(file.lastingStamps(), site));
    }

    static FileVersion of(StoredFile file, String site, String mark) {
        return new FileVersion(file.stamps(), file.lastingStamps(), site, mark);
    }

    static ReadRefusal changed() {
        return new ReadRefusal(
                412, "The file has changed, or this copy of it is another version. Read it again from its start.");
    }

    static ReadRefusal notTheFirst() {
        return new ReadRefusal(
                412,
                "The file has changed since this query first read it, or else its mode, owner or links have. Name the new version with If-Match, or submit another query.");
    }

    /** The part of an ETag that names its version. */
    static String markIn(String etag) {
        return etag.substring(etag.lastIndexOf('-') + 1);
    }

    /** Names this one copy in this one state, without reading it. */
    String ownMark() {
        return markOf(lasting, site);
    }

    private static String markOf(FileStamps stamps, String site) {
        UUID hash = UUID.nameUUIDFromBytes((site + stamps).getBytes(UTF_8));
        return HexFormat.of().toHexDigits(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits());
    }

    /** Whether the reader's next request may reach another copy, or this one has a condition that only a digest can meet. */
    static boolean needsDigest(Map<String, String> headers) {
        return !headers.containsKey(Read.ONE_COPY) || headers.values().stream().anyMatch(DIGEST_MARK.asPredicate());
    }

    String etag() {
        return "\"" + Long.toHexString(stamps.modified().to(TimeUnit.NANOSECONDS)) + "-"
                + Long.toHexString(stamps.size()) + "-" + mark + "\"";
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
        return wanted == null || isNamedBy(wanted) ? headers.get("Range") : null;
    }

    private boolean isAmong(String etags) {
        return etags.equals("*")
                || Stream.of(etags.split(",", -1)).map(String::strip).anyMatch(this::isNamedBy);
    }

    /** The mark alone decides, since copies of the same bytes may keep their times with other precision. Release 0.6.0 made every own mark of the plain stamps. */
    private boolean isNamedBy(String etag) {
        return etag.startsWith("\"")
                && (etag.endsWith("-" + mark + "\"")
                        || etag.endsWith("-" + ownMark() + "\"")
                        || etag.endsWith("-" + markOf(stamps, site) + "\""));
    }

    private boolean isLaterThan(Date date) {
        return stamps.modified().to(TimeUnit.SECONDS) > date.getTime() / 1000;
    }

    private static @Nullable Date date(@Nullable String header) {
        return header == null ? null : DateFormatter.parseHttpDate(header);
    }
}
