package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Tells plain Spark at which site each file is, as HDFS would, so that it scans at the data. All sites share one disk, so
 * a task that opens another site's file pays no link. Each such read is noted.
 */
public final class LocalityFileSystem extends LocalFileSystem {
    private static final String HOSTS = "trial.hosts.";
    private static final String UNPAID = "trial.unpaid";

    /** For a driver without the extension. The file {@code unpaid} gets a line for each read that paid no link. */
    static Map<String, String> settings(List<Lake.Folder> folders, java.nio.file.Path unpaid) {
        Map<String, String> settings = new HashMap<>();
        settings.put("spark.hadoop.fs.file.impl", LocalityFileSystem.class.getName());
        settings.put("spark.hadoop." + UNPAID, unpaid.toString());
        settings.put("spark.locality.wait", "1h");
        folders.forEach(folder -> settings.put(
                "spark.hadoop." + HOSTS + folder.path(),
                folder.sites().stream()
                        .map(site -> SparkCluster.host(Namespaces.SUBNET, site))
                        .collect(Collectors.joining(","))));
        return settings;
    }

    @Override
    public BlockLocation[] getFileBlockLocations(FileStatus file, long start, long length) throws IOException {
        String[] hosts = hosts(file.getPath());
        return hosts.length == 0
                ? super.getFileBlockLocations(file, start, length)
                : new BlockLocation[] {new BlockLocation(hosts, hosts, 0, file.getLen())};
    }

    @Override
    public FSDataInputStream open(Path file, int buffer) throws IOException {
        List<String> hosts = List.of(hosts(file));
        if (!hosts.isEmpty() && !hosts.contains(System.getenv("SPARK_LOCAL_IP"))) {
            Files.writeString(
                    Paths.get(getConf().get(UNPAID)),
                    file + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        }
        return super.open(file, buffer);
    }

    private String[] hosts(Path path) {
        String[] hosts = getConf().getTrimmedStrings(HOSTS + path.toUri().getPath());
        return hosts.length > 0 || path.getParent() == null ? hosts : hosts(path.getParent());
    }
}
