package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNull;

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
 * @param aggregatesMayLeave sums, counts and the like of its rows may go anywhere, so a driver at another site can report
 *     on them. It is off by default, since group keys leave too, and a GROUP BY on a unique key gives every row away. Turn
 *     it on if the folder's rules allow that, and its users are trusted not to. See journal/spark-cuts.md.
 * @param primary where the driver can list the copy that is written first, in the form of {@code path}. Null if it has one copy.
 * @param outer the nearest folder that this one lies in, whose rules hold here too
 */
public record Folder(
        String name,
        String path,
        List<String> sites,
        @Nullable List<String> allowedSites,
        boolean aggregatesMayLeave,
        @Nullable String primary,
        @Nullable Folder outer) {
    public Folder(
            String name,
            String path,
            List<String> sites,
            @Nullable List<String> allowedSites,
            boolean aggregatesMayLeave) {
        this(name, path, sites, allowedSites, aggregatesMayLeave, null, null);
    }

    Folder within(@Nullable Folder other) {
        return new Folder(name, path, sites, allowedSites, aggregatesMayLeave, primary, other);
    }

    /** It, and each folder that it lies in. */
    Stream<Folder> holders() {
        return outer == null ? Stream.of(this) : Stream.concat(Stream.of(this), outer.holders());
    }

    public boolean hasCopies() {
        return sites.size() > 1;
    }

    /** Whether the driver's path leads to a copy that can lag. */
    public boolean isSecondary() {
        return primary != null && !primary.equals(path);
    }

    /** Each at which its rows may be found. */
    Stream<String> paths() {
        return Stream.concat(Stream.of(path), Stream.ofNullable(primary)).distinct();
    }

    public Path inPrimary(Path own) {
        return new Path(primary + normal(own).substring(path.length()));
    }

    Path fromPrimary(Path there) {
        return new Path(path + normal(there).substring(requireNonNull(primary).length()));
    }

    /** Such as {@code file:/lake/a/} or {@code hdfs://nn/lake/a/}. */
    public static String normal(Path path) {
        URI uri = path.toUri();
        return (uri.getScheme() == null ? "file" : uri.getScheme()) + ":"
                + (uri.getAuthority() == null ? "" : "//" + uri.getAuthority())
                + uri.getPath().replaceFirst("/?$", "/");
    }
}
