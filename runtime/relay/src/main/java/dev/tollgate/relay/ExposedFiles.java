package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Origin;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** Serves the files of this site that the configuration exposes, and no others. */
final class ExposedFiles implements Origin {
    private final ExposedFolders folders;
    private final WorkerExecutor disk;
    private final Digests digests;

    private record Found(Path file, FileVersion version) {}

    ExposedFiles(List<ExposedFolder> folders, WorkerExecutor disk, Digests digests) {
        this.folders = new ExposedFolders(folders);
        this.disk = disk;
        this.digests = digests;
    }

    @Override
    public Future<Content> open(Read read) {
        return find(read).compose(found -> disk.executeBlocking(() -> content(found.file, found.version, read), false));
    }

    /** Of the file that a read within this site names. */
    Future<CopyView> describe(Read read) {
        return find(read).compose(found -> disk.executeBlocking(() -> CopyView.of(found.file, found.version), false));
    }

    Future<List<String>> folderFaults() {
        return disk.executeBlocking(folders::faults, false);
    }

    private Future<Found> find(Read read) {
        return disk.executeBlocking(() -> ownCopy(read), false)
                .compose(own -> FileVersion.needsDigest(read.headers())
                        ? digests.of(own.file, own.version.stamps())
                                .map(digest -> new Found(own.file, own.version.withDigest(digest)))
                        : Future.succeededFuture(own));
    }

    private Found ownCopy(Read read) throws IOException, InterruptedException {
        ExposedFolders.Found found = folders.find(read);
        Path file = found.file();
        FileStamps stamps = found.immutable() ? FileStamps.of(file) : FileStamps.settled(file);
        return new Found(
                file, FileVersion.ofOwnCopy(stamps, read.route().sites().get(0)));
    }

    private Content content(Path file, FileVersion version, Read read) throws IOException {
        long size = version.stamps().size();
        Map<String, String> headers = new HashMap<>(
                Map.of("ETag", version.etag(), "Last-Modified", version.lastModified(), "Content-Length", "" + size));
        OptionalInt failed = version.failedCondition(read.headers());
        if (failed.orElse(0) == 412) {
            throw new ReadRefusal(
                    412, "The file has changed, or this copy of it is another version. Read it again from its start.");
        } else if (failed.isPresent()) {
            return new Content(failed.getAsInt(), headers, Body.EMPTY);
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
        return new Content(status, headers, read.headOnly() ? Body.EMPTY : new FileBody(file, version, range, disk));
    }
}
