package dev.tollgate.spark.relay;

import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.settings.Credentials;
import java.io.IOException;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumFileSystem;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.InputFileBlockHolder;
import org.jspecify.annotations.Nullable;

/** Reads folders through a relay. It stands in for their own file system in one scan, so files keep their names. */
public final class RelayFileSystem extends FileSystem {
    private static final String FOLDER = "tollgate.folder.";
    private static final String URL = "tollgate.url.";
    private static final String TOKEN_FILE = "tollgate.token-file";
    private static final String CA_FILE = "tollgate.ca-file";

    private static final String CHECKSUMS = "tollgate.checksums.";

    private URI uri = URI.create("file:///");

    /** The options of such a scan. It verifies checksums where the folder's own file system would. */
    public static Map<String, String> options(Map<Folder, RelayClient> relays, Configuration conf) {
        Map<String, String> options = new HashMap<>();
        options.put(ParquetInputFormat.HADOOP_VECTORED_IO_ENABLED, "true");
        List<Folder> innermostFirst = relays.keySet().stream()
                .sorted(Comparator.comparing(folder -> -folder.path().length()))
                .toList();
        relays.forEach((folder, relay) -> {
            String scheme = folder.path().substring(0, folder.path().indexOf(':'));
            options.put("fs." + scheme + ".impl", RelayFileSystem.class.getName());
            options.put("fs." + scheme + ".impl.disable.cache", "true");
            FileSystem own = Failable.get(() -> new Path(folder.path()).getFileSystem(conf));
            options.put(CHECKSUMS + scheme, Boolean.toString(own instanceof ChecksumFileSystem));
            options.put(FOLDER + innermostFirst.indexOf(folder), folder.path());
            options.put(URL + innermostFirst.indexOf(folder), relay.url());
            options.compute(TOKEN_FILE, (key, none) -> relay.credentials().tokenFile());
            options.compute(CA_FILE, (key, none) -> relay.credentials().caFile());
        });
        return options;
    }

    @Override
    public void initialize(URI name, Configuration conf) throws IOException {
        super.initialize(name, conf);
        setConf(conf);
        uri = name.resolve("/");
    }

    @Override
    public URI getUri() {
        return uri;
    }

    @Override
    public FSDataInputStream open(Path file, int bufferSize) throws IOException {
        SplitBytes foreseen = foreseen(file);
        SplitBytes bytes = foreseen != null ? foreseen : new SplitBytes(opened(file), 0);
        return new FSDataInputStream(new RelayInputStream(bytes, fetched -> {}));
    }

    @Override
    public FileStatus getFileStatus(Path file) throws IOException {
        RemoteFile remote = opened(file).file;
        OptionalLong stated = remote.modifiedMs();
        long modifiedMs = stated.isPresent() ? stated.getAsLong() : ListedFilesRdd.timeOfOnlyCopy(file);
        return new FileStatus(remote.length(), false, 1, getDefaultBlockSize(file), modifiedMs, file);
    }

    @Override
    public Path getWorkingDirectory() {
        return new Path(uri);
    }

    @Override
    public void setWorkingDirectory(Path folder) {}

    @Override
    public FileStatus[] listStatus(Path folder) throws IOException {
        throw onlyReads();
    }

    @Override
    public FSDataOutputStream create(
            Path file,
            FsPermission permission,
            boolean overwrite,
            int buffer,
            short copies,
            long block,
            Progressable progress)
            throws IOException {
        throw onlyReads();
    }

    @Override
    public FSDataOutputStream append(Path file, int buffer, Progressable progress) throws IOException {
        throw onlyReads();
    }

    @Override
    public boolean rename(Path from, Path to) throws IOException {
        throw onlyReads();
    }

    @Override
    public boolean delete(Path file, boolean recursive) throws IOException {
        throw onlyReads();
    }

    @Override
    public boolean mkdirs(Path folder, FsPermission permission) throws IOException {
        throw onlyReads();
    }

    /** {@code conf} has a scan's {@link #options}. Null if that scan does not read the file through a relay. */
    static @Nullable FileAddress address(Path file, Configuration conf) {
        String path = Folder.normal(file);
        for (int i = 0; conf.getRaw(FOLDER + i) != null; i++) {
            String folder = conf.getRaw(FOLDER + i);
            if (path.startsWith(folder)) {
                return new FileAddress(
                        new RelayClient(conf.getRaw(URL + i), new Credentials(conf.get(TOKEN_FILE), conf.get(CA_FILE))),
                        path.substring(folder.length(), path.length() - 1),
                        conf.getBoolean(CHECKSUMS + path.substring(0, path.indexOf(':')), false),
                        0,
                        ListedFilesRdd.listedEtag(file));
            }
        }
        return null;
    }

    private FileAddress address(Path file) throws IOException {
        FileAddress address = address(file, getConf());
        if (address == null) {
            throw new IOException(file + " is outside the scan's folders, so it has no admitted route.");
        }
        return address;
    }

    private OpenFile opened(Path file) throws IOException {
        TaskContext task = TaskContext.get();
        try {
            return Requests.await(
                    task == null
                            ? OpenFiles.open(address(file), 0)
                            : ReadAhead.of(task).open(address(file), 0));
        } catch (IOException fault) {
            throw RelayFault.failTask(fault);
        }
    }

    private @Nullable SplitBytes foreseen(Path file) throws IOException {
        TaskContext task = TaskContext.get();
        try {
            return task == null ? null : ReadAhead.of(task).reach(address(file), InputFileBlockHolder.getStartOffset());
        } catch (IOException fault) {
            throw RelayFault.failTask(fault);
        }
    }

    private static IOException onlyReads() {
        return new IOException("A relay only reads files.");
    }
}
