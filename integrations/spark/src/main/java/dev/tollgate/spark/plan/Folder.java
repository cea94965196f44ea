package dev.tollgate.spark.plan;

import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/**
 * Files under one path, which the relay of each of {@code sites} exposes under {@code name}.
 *
 * @param path as {@link #normal} gives it
 * @param allowedSites the only sites that its rows may reach, or null for all
 * @param aggregatesMayLeave whether sums, counts and the like of its rows may go anywhere
 * @param outer the nearest folder that this one lies in, whose rules hold here too
 */
public record Folder(
        String name,
        String path,
        List<String> sites,
        @Nullable List<String> allowedSites,
        boolean aggregatesMayLeave,
        @Nullable Folder outer) {
    public Folder(
            String name,
            String path,
            List<String> sites,
            @Nullable List<String> allowedSites,
            boolean aggregatesMayLeave) {
        this(name, path, sites, allowedSites, aggregatesMayLeave, null);
    }

    Folder within(@Nullable Folder other) {
        return new Folder(name, path, sites, allowedSites, aggregatesMayLeave, other);
    }

    /** It, and each folder that it lies in. */
    Stream<Folder> holders() {
        return outer == null ? Stream.of(this) : Stream.concat(Stream.of(this), outer.holders());
    }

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
