package dev.tollgate.spark.plan;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * What a relay says of its own site's copy of a file.
 *
 * @param etag it ends with a digest of the contents, and any copy that has those contents satisfies it
 * @param identity {@code INODE@CHANGE_TIME_NS}, or null where the file system makes these up
 */
public record Copy(
        long size, long modifiedMs, String etag, @Nullable String identity) implements Serializable {
    public static boolean nameSameBytes(String etag, @Nullable String otherEtag) {
        return otherEtag != null && otherEtag.endsWith(etag.substring(etag.lastIndexOf('-')));
    }
}
