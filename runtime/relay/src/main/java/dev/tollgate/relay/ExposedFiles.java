package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Origin;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** Serves the files of this site that the configuration exposes, and no others. */
final class ExposedFiles implements Origin {
    private final ExposedFolders folders;
    private final ExposedBuckets buckets;
    private final WorkerExecutor disk;
    private final Digests digests;
    private final ServedVersions served;
    private final ManifestRules manifests;

    private record Found(StoredFile file, FileVersion version) {}

    ExposedFiles(
            List<ExposedFolder> folders,
            ExposedBuckets buckets,
            WorkerExecutor disk,
            Digests digests,
            ServedVersions served) {
        this.served = served;
        this.digests = digests;
        this.folders = new ExposedFolders(
                folders.stream().filter(folder -> !folder.liesInABucket()).toList());
        this.buckets = buckets;
        this.disk = disk;
        manifests = new ManifestRules(this.folders, buckets, disk);
    }

    @Override
    public Future<Content> open(Read read) {
        return find(read).compose(found -> {
            served.keep(read, found.version);
            return content(found.file, found.version, read);
        });
    }

    /** Of the file that a read within this site names. */
    Future<CopyView> describe(Read read) {
        return find(read).compose(found -> found.file.describe(found.version));
    }

    Future<List<String>> folderFaults() {
        List<Future<List<String>>> checks = new ArrayList<>(buckets.faults());
        checks.add(disk.executeBlocking(folders::faults, false));
        return Future.all(checks)
                .map(done -> checks.stream()
                        .flatMap(check -> check.result().stream())
                        .toList());
    }

    private Future<Found> find(Read read) {
        String site = read.route().sites().get(0);
        return Future.succeededFuture()
                .compose(nothing -> stored(read, site))
                .compose(file -> FileVersion.needsDigest(read.headers())
                        ? file.digest().map(digest -> new Found(file, FileVersion.of(file, site, digest)))
                        : Future.succeededFuture(new Found(file, FileVersion.ofOwnCopy(file, site))));
    }

    /** A store checks the version of each GET itself, so one that names its version needs no HEAD before it. */
    private Future<StoredFile> stored(Read read, String site) {
        String wanted = read.headOnly()
                        || read.headers().containsKey("If-None-Match")
                        || read.headers().containsKey("If-Modified-Since")
                ? null
                : read.headers().get("If-Match");
        return buckets.named(read)
                .map(object -> manifests
                        .check(object, read.route())
                        .compose(allowed -> buckets.find(
                                object,
                                last -> FileVersion.ofOwnCopy(last, site).etag().equals(wanted))))
                .orElseGet(() -> disk.executeBlocking(() -> onDisk(read), false));
    }

    private StoredFile onDisk(Read read) throws IOException, InterruptedException {
        ExposedFolders.Found found = folders.find(read);
        manifests.check(found.file(), read.route());
        FileStamps stamps = found.immutable() ? FileStamps.of(found.file()) : FileStamps.settled(found.file());
        return new DiskFile(
                found.file(),
                stamps,
                found.immutable() ? stamps.byBirthOf(found.file()) : stamps,
                found.immutable(),
                disk,
                digests);
    }

    private static Future<Content> content(StoredFile file, FileVersion version, Read read) {
        long size = version.stamps().size();
        Map<String, String> headers = new HashMap<>(
                Map.of("ETag", version.etag(), "Last-Modified", version.lastModified(), "Content-Length", "" + size));
        OptionalInt failed = version.failedCondition(read.headers());
        if (failed.orElse(0) == 412) {
            throw FileVersion.changed();
        } else if (failed.isPresent()) {
            return Future.succeededFuture(new Content(failed.getAsInt(), headers, Body.EMPTY));
        }

        ByteRange asked = ByteRange.of(version.range(read.headers()), size);
        ByteRange range = asked == null ? new ByteRange(0, size) : asked;
        headers.put("Accept-Ranges", "bytes");
        headers.put("Content-Type", "application/octet-stream");
        headers.put("Content-Length", Long.toString(range.length()));
        if (asked != null) {
            String span = range.length() == 0 ? "*" : range.from() + "-" + (range.from() + range.length() - 1);
            headers.put("Content-Range", "bytes " + span + "/" + size);
        }
        int status = asked == null ? 200 : range.length() == 0 ? 416 : 206;
        Future<Body> body = read.headOnly() ? Future.succeededFuture(Body.EMPTY) : file.open(range);
        return body.map(opened -> new Content(status, headers, opened));
    }
}
