package dev.tollgate.relay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Iceberg's manifests hold values of the table's data, which may lie in any folder or bucket. So they are under the rules of each
 * exposed folder that holds one of the table's {@link IcebergPlaces}, or lies in one.
 */
final class ManifestRules {
    private final IcebergPlaces places = new IcebergPlaces();
    private final ExposedFolders folders;
    private final ExposedBuckets buckets;
    private final WorkerExecutor disk;

    ManifestRules(ExposedFolders folders, ExposedBuckets buckets, WorkerExecutor disk) {
        this.folders = folders;
        this.buckets = buckets;
        this.disk = disk;
    }

    /** Throws if that real path may not take the route. It waits for the disk. */
    void check(Path file, ReadRoute route) {
        List<String> names = new ArrayList<>();
        file.forEach(name -> names.add(name.toString()));
        if (appliesTo(names, route)) {
            Path folder = requireNonNull(file.getParent());
            check(places.in(metadataIn(folder)), IcebergPlaces.Place.of(folder.toString()), route);
        }
    }

    Future<Void> check(ExposedBuckets.Name object, ReadRoute route) {
        String prefix = ExposedBuckets.pathOf(object.bucket());
        if (!appliesTo(List.of((prefix + object.key()).split("/", -1)), route)) {
            return Future.succeededFuture();
        }
        String folder = object.key().substring(0, object.key().lastIndexOf('/') + 1);
        return object.bucket()
                .tablesIn(folder, places)
                .compose(tables -> disk.executeBlocking(
                        () -> {
                            check(tables, new IcebergPlaces.Place(true, prefix + folder), route);
                            return true;
                        },
                        false))
                .mapEmpty();
    }

    private boolean appliesTo(List<String> names, ReadRoute route) {
        return TableStatistics.mayBeIcebergs(names) && (folders.anyForbids(route) || buckets.anyForbids(route));
    }

    private void check(Set<IcebergPlaces.Table> tables, IcebergPlaces.Place own, ReadRoute route) {
        for (IcebergPlaces.Place place : tables.stream()
                .flatMap(table -> table.dataSeenFrom(own))
                .distinct()
                .toList()) {
            List<ExposedFolder> forbidding = place.inBucket()
                    ? buckets.forbiddingAt(place.path(), route)
                    : folders.forbiddingAt(place.path(), route);
            if (!forbidding.isEmpty()) {
                throw new ReadRefusal(
                        403,
                        "This file of Iceberg's metadata may hold values of "
                                + forbidding.get(0).name() + ". "
                                + ExposedFolders.refusal(forbidding.get(0), route)
                                        .orElseThrow());
            }
        }
    }

    private static Map<Object, IcebergPlaces.Source> metadataIn(Path folder) {
        Map<Object, IcebergPlaces.Source> files = new HashMap<>();
        try (DirectoryStream<Path> all = Files.newDirectoryStream(
                folder, file -> IcebergPlaces.isMetadata(file.getFileName().toString()))) {
            for (Path file : all) {
                try {
                    files.put(FileStamps.of(file), () -> Files.newInputStream(file));
                } catch (NoSuchFileException expired) {
                    // A commit has just removed it.
                }
            }
        } catch (IOException fault) {
            throw IcebergPlaces.unreadable();
        }
        return files;
    }
}
