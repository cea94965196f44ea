package dev.tollgate.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The form of a query's ID: a key, then optionally {@code @SITE}, or {@code @SITE:N} to name cell N as its home. */
public final class QueryId {
    private static final int MAX_KEY = 200;
    /** A name, and a cell's number. */
    private static final int MAX_SITE = 63 + 5;

    private static final String OF_JOB = ":k8s-";
    private static final Pattern JOB_KEY = Pattern.compile("[^:@]*" + OF_JOB + "[0-9a-f-]{36}-\\d+-[0-9a-f]{8}(@.*)?");

    private QueryId() {}

    /** Returns the ID, or throws an {@link InvalidInputException}. */
    public static String check(@Nullable String value) {
        return check("id", value);
    }

    public static String check(String field, @Nullable String value) {
        String id = Require.present(field, value);
        int at = id.indexOf('@');
        boolean valid = at < 0
                ? isWord(id, 0, id.length(), MAX_KEY)
                : isWord(id, 0, at, MAX_KEY) && isWord(id, at + 1, id.length(), MAX_SITE);
        if (!valid) {
            throw new InvalidInputException(
                    field, "is malformed. Use 1 to 200 of A-Z a-z 0-9 . _ : + = - and then, optionally, @SITE.");
        }
        return id;
    }

    public static @Nullable String siteOf(String id) {
        int at = id.indexOf('@');
        if (at < 0) {
            return null;
        }
        int colon = id.indexOf(':', at);
        return id.substring(at + 1, colon < 0 ? id.length() : colon);
    }

    /** What follows the site and its colon. */
    public static @Nullable String cellOf(String id) {
        int at = id.indexOf('@');
        int colon = at < 0 ? -1 : id.indexOf(':', at);
        return colon < 0 ? null : id.substring(colon + 1);
    }

    /** Another ID with the same beginning and the same site. */
    public static String tagged(String id, String tag) {
        int at = id.indexOf('@');
        return at < 0 ? id + tag : id.substring(0, at) + tag + id.substring(at);
    }

    /** An ID with that key and ending. A key that is too long keeps its beginning, and ends in a digest of the whole. */
    public static String fitted(String key, String ending) {
        if (key.length() <= MAX_KEY) {
            return key + ending;
        }
        String digest = "=" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
        return key.substring(0, MAX_KEY - digest.length()) + digest + ending;
    }

    private static boolean isWord(String id, int start, int end, int longest) {
        if (end == start || end - start > longest) {
            return false;
        }
        for (int i = start; i < end; i++) {
            char c = id.charAt(i);
            if (c > 'z' || (!Character.isLetterOrDigit(c) && "._:+=-".indexOf(c) < 0)) {
                return false;
            }
        }
        return true;
    }

    /** How the IDs of one attempt of a Kubernetes Job begin. Eight hexadecimal digits follow. */
    public static String prefixOfKubernetesJob(String tenant, String uid, int attempt) {
        return tenant + OF_JOB + uid + "-" + attempt + "-";
    }

    public static boolean isOfKubernetesJob(String id) {
        return id.contains(OF_JOB) && JOB_KEY.matcher(id).matches();
    }

    /** The tenant whose name and a colon begin the ID, or an empty text. */
    public static String ownerOf(String id) {
        return id.substring(0, Math.max(0, id.indexOf(':')));
    }
}
