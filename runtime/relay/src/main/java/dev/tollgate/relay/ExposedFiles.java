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

    ExposedFiles(List<ExposedFolder> folders, WorkerExecutor disk) {
        this.folders = new ExposedFolders(folders);
        this.disk = disk;
    }

    @Override
    public Future<Content> open(Read read) {
        return disk.executeBlocking(() -> content(folders.find(read), read), false);
    }

    Future<List<String>> folderFaults() {
        return disk.executeBlocking(folders::faults, false);
    }

    private Content content(ExposedFolders.Found found, Read read) throws IOException, InterruptedException {
        Path file = found.file();
        FileVersion version = new FileVersion(found.immutable() ? FileStamps.of(file) : FileStamps.settled(file));
        long size = version.stamps().size();
        Map<String, String> headers = new HashMap<>(
                Map.of("ETag", version.etag(), "Last-Modified", version.lastModified(), "Content-Length", "" + size));
        OptionalInt failed = version.failedCondition(read.headers());
        if (failed.orElse(0) == 412) {
            throw new ReadRefusal(412, "The file has changed. Read it again from its start.");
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
