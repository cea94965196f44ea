package dev.tollgate.spark;

import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/** Reads a folder through a relay. It stands in for the folder's own file system in one scan, so files keep their names. */
public final class RelayFileSystem extends FileSystem {
    private static final String FOLDER = "tollgate.folder";
    private static final String URL = "tollgate.url";
    private static final String TOKEN_FILE = "tollgate.token-file";
    private static final String CA_FILE = "tollgate.ca-file";

    private URI uri = URI.create("file:///");

    /** The options of such a scan. A failed read must never pass for a missing or corrupt file, and be skipped. */
    static Map<String, String> options(Settings.Folder folder, Relay relay) {
        String scheme = folder.path().substring(0, folder.path().indexOf(':'));
        Map<String, String> options = new HashMap<>();
        options.put("fs." + scheme + ".impl", RelayFileSystem.class.getName());
        options.put("fs." + scheme + ".impl.disable.cache", "true");
        options.put("ignoreCorruptFiles", "false");
        options.put("ignoreMissingFiles", "false");
        options.put(FOLDER, folder.path());
        options.put(URL, relay.url());
        options.compute(TOKEN_FILE, (key, none) -> relay.credentials().tokenFile());
        options.compute(CA_FILE, (key, none) -> relay.credentials().caFile());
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
        Relay relay = relay(file);
        return new FSDataInputStream(new RelayInputStream(relay, RelayInputStream.lengthOf(relay)));
    }

    @Override
    public FileStatus getFileStatus(Path file) throws IOException {
        return new FileStatus(RelayInputStream.lengthOf(relay(file)), false, 1, getDefaultBlockSize(file), 0, file);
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

    private Relay relay(Path file) throws IOException {
        Configuration conf = getConf();
        String path = Settings.normal(file);
        String folder = conf.getRaw(FOLDER);
        if (!path.startsWith(folder)) {
            throw new IOException(file + " is outside " + folder + ", so it has no admitted route.");
        }
        return new Relay(conf.getRaw(URL), new Credentials(conf.get(TOKEN_FILE), conf.get(CA_FILE)))
                .at(path.substring(folder.length(), path.length() - 1));
    }

    private static IOException onlyReads() {
        return new IOException("A relay only reads files.");
    }
}
