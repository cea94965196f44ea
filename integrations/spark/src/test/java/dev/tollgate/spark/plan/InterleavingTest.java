package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.rows.SliceRdd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SparkPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterleavingTest {
    private static final int ROWS_APART = 1000;

    /** The small limits split some files, and put several in one partition. */
    @Test
    void eachFoldersPiecesJoinIntoPlainSparksPartitions(@TempDir Path lake) throws IOException {
        List<Folder> folders = writeUnevenFiles(lake.resolve("t"));
        SparkSession spark = LocalSpark.start(lake.resolve("warehouse"));
        try {
            spark.conf().set("spark.sql.files.openCostInBytes", 10);
            for (int limit : List.of(300, 1000, 1_000_000)) {
                spark.conf().set("spark.sql.files.maxPartitionBytes", limit);
                SparkPlan scan = spark.read()
                        .schema("id INT")
                        .csv(lake + "/t")
                        .queryExecution()
                        .executedPlan();
                Fragment fragment = new Cutter(
                                new Folders(folders, "fra"), Residency.ANYWHERE, cache -> Residency.ANYWHERE, null)
                        .cutKeepingPartitions(scan)
                        .get(0);
                assertThat(runFolderByFolder(fragment)).isEqualTo(partitions(scan.execute()));
            }
        } finally {
            spark.stop();
        }
    }

    private static List<List<Integer>> runFolderByFolder(Fragment fragment) {
        Interleaving interleaving = requireNonNull(fragment.interleaving());
        Map<Folder, List<List<Integer>>> made = new HashMap<>();
        for (Fragment.Part part : fragment.parts()) {
            Shard shard = part.shards().get(0);
            made.put(
                    shard.folder(),
                    partitions(new SliceRdd(shard.read(Map.of()).execute(), interleaving.piecesOf(shard))));
        }
        return interleaving.join(made).stream()
                .map(pieces -> pieces.stream().flatMap(List::stream).toList())
                .toList();
    }

    private static List<List<Integer>> partitions(RDD<InternalRow> rows) {
        return rows.toJavaRDD().map(row -> row.getInt(0)).glom().collect().stream()
                .map(List::copyOf)
                .toList();
    }

    private static List<Folder> writeUnevenFiles(Path table) throws IOException {
        Random random = new Random(1);
        List<Folder> folders = new ArrayList<>();
        int first = 0;
        for (String site : List.of("fra", "iad", "sin")) {
            Path shard = Files.createDirectories(table.resolve("origin=" + site));
            folders.add(new Folder(site, "file:" + shard + "/", List.of(site), null, false));
            for (int file = 0; file < 6; file++) {
                first += ROWS_APART;
                Files.writeString(
                        shard.resolve(file + ".csv"),
                        IntStream.range(first, first + 1 + random.nextInt(100))
                                .mapToObj(id -> id + "\n")
                                .collect(Collectors.joining()));
            }
        }
        return folders;
    }
}
