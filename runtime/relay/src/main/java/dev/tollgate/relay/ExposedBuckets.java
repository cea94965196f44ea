package dev.tollgate.relay;

import dev.tollgate.objects.Keys;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Which object a read names, and whether it may have it. */
final class ExposedBuckets implements AutoCloseable {
    private static final int MOST_REMEMBERED = 4096;

    record Name(Bucket bucket, String key) {}

    private final List<Bucket> buckets;

    /** The version of each object that was seen last. */
    private final Map<Name, StoredFile> seen = Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Name, StoredFile> eldest) {
            return size() > MOST_REMEMBERED;
        }
    });

    ExposedBuckets(Vertx vertx, List<ExposedFolder> folders, long digestHeapBytes) {
        List<ExposedFolder> own =
                folders.stream().filter(ExposedFolder::liesInABucket).toList();
        buckets = own.stream()
                .map(folder -> new Bucket(vertx, folder, digestHeapBytes / own.size()))
                .toList();
    }

    /** Empty if its folder is in no bucket. It refuses a read that is forbidden. */
    Optional<Name> named(Read read) {
        if (buckets.isEmpty()) {
            return Optional.empty();
        }
        String[] parts = ExposedFolders.uri(read.path()).getPath().split("/", 3);
        return buckets.stream()
                .filter(bucket -> parts.length == 3 && bucket.folder.name().equals(parts[1]))
                .findFirst()
                .map(bucket -> allowed(bucket, parts[2], read));
    }

    /** One store can have several addresses, so buckets of one name at a site count as the same. */
    private Name allowed(Bucket bucket, String key, Read read) {
        if (!Keys.isValid(key)) {
            throw new ReadRefusal(403, "An object's path " + Keys.RULE + ".");
        }
        String path = pathOf(bucket) + key + "/";
        List<String> names = List.of(path.split("/", 0));
        List<TableStatistics> tables = TableStatistics.in(names);
        for (Bucket other : buckets) {
            ExposedFolders.refusal(other.folder, read.route()).ifPresent(refusal -> {
                if (path.startsWith(pathOf(other))) {
                    throw new ReadRefusal(403, refusal);
                }
                for (TableStatistics statistics : tables) {
                    if (pathOf(other).startsWith(String.join("/", names.subList(0, statistics.tableDepth())) + "/")) {
                        throw new ReadRefusal(403, statistics.mayHoldValuesOf(other.folder.name()) + refusal);
                    }
                }
            });
        }
        return new Name(bucket, key);
    }

    boolean anyForbids(ReadRoute route) {
        return buckets.stream()
                .anyMatch(bucket -> ExposedFolders.refusal(bucket.folder, route).isPresent());
    }

    /** Of the folders that forbid the route, those that lie in that place or hold it. */
    List<ExposedFolder> forbiddingAt(String path, ReadRoute route) {
        return buckets.stream()
                .filter(bucket ->
                        path.startsWith(pathOf(bucket)) || pathOf(bucket).startsWith(path))
                .map(bucket -> bucket.folder)
                .filter(folder -> ExposedFolders.refusal(folder, route).isPresent())
                .toList();
    }

    /** It ends in a slash. */
    static String pathOf(Bucket bucket) {
        return bucket.address.bucket() + "/" + bucket.address.prefix();
    }

    /** It asks the store for the current version, unless the one that it saw last will do. */
    Future<StoredFile> find(Name name, Predicate<StoredFile> willDo) {
        StoredFile last = seen.get(name);
        return last != null && willDo.test(last)
                ? Future.succeededFuture(last)
                : name.bucket.head(name.key).onSuccess(current -> seen.put(name, current));
    }

    List<Future<List<String>>> faults() {
        return buckets.stream().map(Bucket::faults).toList();
    }

    @Override
    public void close() {
        buckets.forEach(Bucket::close);
    }
}
