package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;

/** Deals any table's rows in turn to a folder at each site. */
final class Shards {
    private static final String SITE = "site_of_shard";

    private Shards() {}

    static List<Lake.Folder> folders(Path lake) {
        return Lake.SITES.stream()
                .map(site -> new Lake.Folder("shards-" + site, lake.resolve("shards/" + site), List.of(site)))
                .toList();
    }

    /** Returns what follows the name in the CREATE statement of the copy. */
    static String write(Dataset<Row> table, Path lake) throws IOException {
        String name = UUID.randomUUID().toString();
        Path draft = lake.resolve("drafts/" + name);
        table.coalesce(1)
                .withColumn(SITE, functions.monotonically_increasing_id().mod(Lake.SITES.size()))
                .write()
                .partitionBy(SITE)
                .parquet(draft.toString());
        for (Lake.Folder folder : folders(lake)) {
            Path part = draft.resolve(SITE + "=" + folders(lake).indexOf(folder));
            Files.move(Files.createDirectories(part), folder.path().resolve(name));
        }
        FileUtils.deleteDirectory(draft.toFile());
        return "(" + table.schema().asNullable().toDDL() + ") USING parquet OPTIONS (path '"
                + lake.resolve("shards/{" + String.join(",", Lake.SITES) + "}/" + name) + "')";
    }
}
