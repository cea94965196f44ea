package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;

/** What is refused on S3, and works on a folder. Each path must have its scheme. */
public final class Buckets {
    private static final Pattern URL = Pattern.compile("(?i)s3[an]?:");

    private Buckets() {}

    static boolean hold(Path path) {
        return URL.matcher(Folder.normal(path)).lookingAt();
    }

    /** A lost lease stops a write at any moment, and no committer of plain files makes several objects appear at once. */
    public static void checkFileWrite(Path table) {
        refuse(
                table,
                "Spark commits plain files by renaming them, which there can stop halfway. Write to a Delta or Iceberg table.");
    }

    public static void checkRename(Path path) {
        refuse(
                path,
                "A rename there copies object by object, and can stop halfway. Write a new Delta or Iceberg table.");
    }

    static void checkRdd(Path path) {
        refuse(path, "Tollgate runs no RDD of objects. Read them with SQL or a DataFrame, and give the schema.");
    }

    static void checkPattern(Path pattern) {
        refuse(pattern, "Tollgate takes no pattern there. Name the table's folder and filter it, or name each object.");
    }

    private static void refuse(Path path, String why) {
        if (hold(path)) {
            throw new PlacementException(path + " is in an object store. " + why);
        }
    }
}
