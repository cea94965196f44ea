package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.Content;
import dev.tollgate.relay.hop.Origin;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.ExposedFolder;
import io.netty.handler.codec.DateFormatter;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files of this site that the configuration exposes, and no others. */
final class ExposedFiles implements Origin {
    private final List<ExposedFolder> folders;
    private final WorkerExecutor disk;

    ExposedFiles(List<ExposedFolder> folders, WorkerExecutor disk) {
        this.folders = folders;
        this.disk = disk;
    }

    @Override
    public Future<Content> open(Read read) {
        return disk.executeBlocking(() -> content(find(read), read), false);
    }

    private Path find(Read read) throws IOException {
        String[] names = decode(read.path()).split("/", 3);
        String site = read.route().sites().get(0);
        ExposedFolder folder = folders.stream()
                .filter(exposed -> names.length == 3 && exposed.name().equals(names[1]))
                .findFirst()
                .orElseThrow(
                        () -> new ReadRefusal(404, site + " exposes no such folder. Name one, and then a file in it."));
        requireAllowed(folder, read);
        try {
            Path root = Path.of(folder.path()).toRealPath();
            Path file = root.resolve(names[2]).toRealPath();
            if (file.startsWith(root) && Files.isRegularFile(file)) {
                return file;
            }
        } catch (FileSystemException | InvalidPathException missing) {
            // What lies outside the folder must look the same, whether it exists or not.
        }
        throw new ReadRefusal(
                404, "The folder " + folder.name() + " at " + site + " has no such file, or cannot be read.");
    }

    /** A query states its own residency, so the folder's must be checked where the data lies. */
    private static void requireAllowed(ExposedFolder folder, Read read) {
        List<String> tenants = folder.tenants();
        if (tenants != null
                && tenants.stream().noneMatch(tenant -> read.route().flow().startsWith(tenant + ":"))) {
            throw new ReadRefusal(403, "The folder " + folder.name() + " is not open to the tenant that owns this ID.");
        }
        List<String> allowed = folder.allowedSites();
        if (allowed != null && !allowed.containsAll(read.route().sites())) {
            throw new ReadRefusal(
                    403,
                    "The folder " + folder.name() + " must stay within " + allowed + ", and the route is "
                            + read.route().sites() + ". Give the input those allowed_sites.");
        }
    }

    private static String decode(String path) {
        try {
            return new URI("file://" + path).getPath();
        } catch (URISyntaxException fault) {
            throw new ReadRefusal(400, "The file's name must be percent-encoded: " + fault.getReason() + ".");
        }
    }

    @SuppressWarnings("JavaUtilDate")
    private Content content(Path file, Read read) throws IOException {
        long size = Files.size(file);
        ByteRange asked = ByteRange.of(read.range(), size);
        ByteRange range = asked == null ? new ByteRange(0, size) : asked;
        Map<String, String> headers = new HashMap<>(Map.of(
                "Accept-Ranges",
                "bytes",
                "Content-Type",
                "application/octet-stream",
                "Content-Length",
                Long.toString(range.length()),
                "Last-Modified",
                DateFormatter.format(new Date(Files.getLastModifiedTime(file).toMillis()))));
        if (asked != null) {
            String span = range.length() == 0 ? "*" : range.from() + "-" + (range.from() + range.length() - 1);
            headers.put("Content-Range", "bytes " + span + "/" + size);
        }
        int status = asked == null ? 200 : range.length() == 0 ? 416 : 206;
        return new Content(
                status, headers, read.headOnly() ? Body.EMPTY : new FileBody(FileChannel.open(file), range, disk));
    }
}
