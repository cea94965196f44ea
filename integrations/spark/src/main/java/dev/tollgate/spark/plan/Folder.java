package dev.tollgate.spark.plan;

import java.net.URI;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/**
 * Files under one path, which the relay of each of {@code sites} exposes under {@code name}.
 *
 * @param path as {@link #normal} gives it
 * @param allowedSites the only sites that its rows may reach, or null for all
 * @param aggregatesMayLeave whether sums, counts and the like of its rows may go anywhere
 */
public record Folder(
        String name,
        String path,
        List<String> sites,
        @Nullable List<String> allowedSites,
        boolean aggregatesMayLeave) {
    public boolean hasCopies() {
        return sites.size() > 1;
    }

    /** Such as {@code file:/lake/a/} or {@code hdfs://nn/lake/a/}. */
    public static String normal(Path path) {
        URI uri = path.toUri();
        return (uri.getScheme() == null ? "file" : uri.getScheme()) + ":"
                + (uri.getAuthority() == null ? "" : "//" + uri.getAuthority())
                + uri.getPath().replaceFirst("/?$", "/");
    }
}
