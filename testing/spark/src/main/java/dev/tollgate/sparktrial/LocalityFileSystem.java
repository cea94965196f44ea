package dev.tollgate.sparktrial;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocalFileSystem;

/** Tells plain Spark at which site each file is, as HDFS would, so that it scans at the data. */
public final class LocalityFileSystem extends LocalFileSystem {
    private static final Pattern ORIGIN = Pattern.compile("origin=(\\w+)");

    @Override
    public BlockLocation[] getFileBlockLocations(FileStatus file, long start, long length) {
        Matcher origin = ORIGIN.matcher(file.getPath().toString());
        String[] hosts = {SparkCluster.host(Namespaces.SUBNET, origin.find() ? origin.group(1) : "iad")};
        return new BlockLocation[] {new BlockLocation(hosts, hosts, 0, file.getLen())};
    }
}
