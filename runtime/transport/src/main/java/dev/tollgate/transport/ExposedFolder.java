package dev.tollgate.transport;

import dev.tollgate.model.InvalidInputException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A folder that a site's relay serves.
 *
 * @param name by which readers ask for it. Copies at several sites have one name.
 * @param path a local folder, or a prefix of a bucket as {@code s3://BUCKET/PREFIX?endpoint=URL&region=REGION}
 * @param allowedSites the only sites that its bytes may cross or reach, or null for any
 * @param tenants the only ones whose IDs may read it. Null stands for all, but only on loopback.
 * @param immutable the operator's word that no file in it is changed in place, or read before it is whole. The relay then
 *     needs no CAP_LEASE, and serves any file system. It is off by default, since a wrong word lets a reader get a
 *     half-written file. Turn it on for a mounted object store, or an Iceberg table. See journal/file-versions.md.
 * @param credentialsFile the keys to a bucket, on the relay's host
 */
public record ExposedFolder(
        String name,
        String site,
        String path,
        @Nullable List<String> allowedSites,
        @Nullable List<String> tenants,
        @Nullable Boolean immutable,
        @Nullable String credentialsFile) {
    /** How an operator says that a folder is open to all. */
    public static final List<String> ALL_TENANTS = List.of("*");

    private static final String BUCKET = "s3://";

    public ExposedFolder {
        if (!Fields.present("name", name).matches("\\w[\\w.-]{0,199}")) {
            throw new InvalidInputException("name", "is '" + name + "'. Use 1 to 200 of A-Z a-z 0-9 . _ -");
        }
        Fields.present("site", site);
        if (Fields.present("path", path).isBlank()) {
            throw new InvalidInputException("path", "is empty. Name the folder.");
        }
        if (path.startsWith(BUCKET) != (credentialsFile != null)) {
            throw new InvalidInputException(
                    "credentials_file", "is required for a path that begins with s3://, and allowed for no other.");
        }
        if (!path.startsWith(BUCKET) && path.matches("(?s)\\p{Alpha}[\\p{Alnum}+.-]*:/.*")) {
            throw new InvalidInputException(
                    "path",
                    "is the URL '" + path
                            + "'. A relay reads only local folders, and buckets as s3://BUCKET/PREFIX?endpoint=URL&region=REGION.");
        }
        if (allowedSites != null
                && !Fields.noNulls("allowed_sites", allowedSites).contains(site)) {
            throw new InvalidInputException("allowed_sites", "leaves out " + site + ", where the folder lies. Add it.");
        }
        if (tenants != null
                && !tenants.equals(ALL_TENANTS)
                && !Fields.noNulls("tenants", tenants).stream().allMatch(Tokens::isTenantName)) {
            throw new InvalidInputException("tenants", "has a name that cannot begin an ID. Use A-Z a-z 0-9 . _ -");
        }
    }

    public ExposedFolder(
            String name,
            String site,
            String path,
            @Nullable List<String> allowedSites,
            @Nullable List<String> tenants) {
        this(name, site, path, allowedSites, tenants, null, null);
    }

    public boolean liesInABucket() {
        return path.startsWith(BUCKET);
    }

    public boolean limitsTenants() {
        return tenants != null && !tenants.equals(ALL_TENANTS);
    }

    public boolean neverChangesInPlace() {
        return Boolean.TRUE.equals(immutable);
    }

    /** A relative path starts from the folder of the file that gave it. It stays text, which no locale can refuse. */
    public ExposedFolder givenIn(Path file) {
        return new ExposedFolder(
                name,
                site,
                liesInABucket() ? path : absolute(path, file),
                allowedSites,
                tenants,
                immutable,
                credentialsFile == null ? null : absolute(credentialsFile, file));
    }

    private static String absolute(String path, Path file) {
        String absolute = path.startsWith("/") ? path : file.toAbsolutePath().resolveSibling("") + "/" + path;
        Deque<String> names = new ArrayDeque<>();
        for (String step : absolute.split("/", -1)) {
            if (step.equals("..")) {
                names.pollLast();
            } else if (!step.isEmpty() && !step.equals(".")) {
                names.add(step);
            }
        }
        return "/" + String.join("/", names);
    }
}
