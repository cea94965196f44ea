package dev.tollgate.spark.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Shard;
import dev.tollgate.spark.rows.OwnContextRdd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder has two copies of one file. All its versions have the same length, and are a millisecond apart. */
class ListedFilesRddTest {
    private static final long FIRST_MS = 1_700_000_000_000L;
    private static SparkSession spark;

    @TempDir
    Path drivers;

    @TempDir
    Path relays;

    private Folder folder;
    private Dataset<Row> listed;
    private FakeRelay listedSite;
    private FakeRelay readingSite;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(warehouse);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void list() throws IOException {
        write(drivers, 1);
        write(relays, 1);
        folder = new Folder("prices", "file:" + drivers + "/", List.of("fra", "sin"), null, false);
        listed = spark.read().schema("price INT").csv(drivers.toString());
        listedSite = new FakeRelay(drivers);
        readingSite = new FakeRelay(relays);
    }

    @AfterEach
    void closeRelays() {
        listedSite.close();
        readingSite.close();
    }

    @Test
    void aCopyOfEqualTimeAndLengthButOtherBytesIsRefusedDirectlyAndThroughARelay() throws IOException {
        write(relays, 7, FIRST_MS + 1);
        assertThatThrownBy(() -> prices(Map.of()).collect()).hasMessageContaining("finds other bytes");
        assertThatThrownBy(() -> through(readingSite).collect()).hasMessageContaining("finds other bytes");
    }

    @Test
    void aCopyThatGetsOtherBytesAndItsOldTimeWhileItIsReadIsRefused() {
        String copy = relays.toString();
        JavaRDD<Integer> prices = prices(Map.of()).map(price -> {
            write(Path.of(copy), 7, FIRST_MS + 1);
            return price;
        });
        assertThatThrownBy(prices::collect).hasMessageContaining("finds other bytes");
    }

    @Test
    void aMountedCopyIsKnownByItsInodeAndChangeTime() throws IOException {
        folder = new Folder(folder.name(), folder.path(), List.of("iad", "sin"), null, false);
        assertThat(prices(Map.of()).collect()).containsExactly(1);
        write(relays, 7, FIRST_MS + 1);
        assertThatThrownBy(() -> prices(Map.of()).collect()).hasMessageContaining("finds other bytes");
    }

    @Test
    void behindAMountThatHidesInodesEveryCopyMustAnswerAndAgree() throws IOException {
        folder = new Folder(folder.name(), folder.path(), List.of("iad", "sin"), null, false);
        listedSite.knowsInodes = false;
        assertThat(prices(Map.of()).collect()).containsExactly(1);
        listedSite.refused = 1;
        assertThatThrownBy(() -> prices(Map.of())).hasMessageContainingAll("cannot tell which version", "409");
        listedSite.refused = 0;
        write(relays, 7, FIRST_MS + 1);
        assertThatThrownBy(() -> prices(Map.of())).hasMessageContaining("cannot tell which version");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theDriversCopyIsRefusedIfThePrimaryHasOtherBytesOfEqualTimeAndLength(boolean inodes) throws IOException {
        folder = new Folder(folder.name(), folder.path(), folder.sites(), null, false, "file:" + relays + "/", null);
        readingSite.knowsInodes = inodes;
        assertThat(prices(Map.of()).collect()).containsExactly(1);

        write(relays, 7, FIRST_MS + 1);
        assertThatThrownBy(() -> prices(Map.of())).hasMessageContaining("Bring the folder's copies up to date");

        write(drivers, 7, FIRST_MS + 1);
        assertThat(prices(Map.of()).collect()).containsExactly(7);
    }

    @Test
    void aFolderWithOneCopyAsksForNoDigest() {
        folder = new Folder(folder.name(), folder.path(), List.of("sin"), null, false);
        assertThat(prices(Map.of()).collect()).containsExactly(1);
        assertThat(listedSite.requests.get() + readingSite.requests.get()).isZero();
    }

    /** Spark's own list is older than the driver's copy, and agrees with the stale one. */
    @Test
    void aRelaysCopyIsReadOnlyAtTheDriversVersion() throws IOException {
        try (FakeRelay relay = new FakeRelay(relays)) {
            assertThat(through(relay).collect()).containsExactly(1);
            write(drivers, 7);
            assertThatThrownBy(() -> through(relay).collect()).hasMessageContaining("keep their times equal");
            write(relays, 7);
            assertThat(through(relay).collect()).containsExactly(7);
        }
    }

    @Test
    void aRelayThatNamesNoVersionMayServeOnlyAFolderWithOneCopy() throws IOException {
        try (FakeRelay relay = new FakeRelay(relays)) {
            relay.namesVersions = false;
            assertThatThrownBy(() -> through(relay).collect()).hasMessageContaining("named no version");
            folder = new Folder(folder.name(), folder.path(), List.of("sin"), null, false);
            assertThat(through(relay).collect()).containsExactly(1);
        }
    }

    /** On one machine, a site's copy is the driver's own file, changed after the driver has looked at it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aSitesCopyOfEqualLengthIsRefusedIfItIsOlderOrNewer(int price) throws IOException {
        JavaRDD<Integer> prices = prices(Map.of());
        assertThat(prices.collect()).containsExactly(1);
        write(drivers, price);
        assertThatThrownBy(prices::collect).hasMessageContaining("keep their times equal");
    }

    @Test
    void aCopyThatChangesWhileItIsReadIsRefused() {
        String copy = drivers.toString();
        JavaRDD<Integer> prices = prices(Map.of()).map(price -> {
            write(Path.of(copy), 2);
            return price;
        });
        assertThatThrownBy(prices::collect).hasMessageContaining("keep their times equal");
    }

    private static void write(Path copy, int price) throws IOException {
        write(copy, price, FIRST_MS + price);
    }

    private static void write(Path copy, int price, long timeMs) throws IOException {
        Path file = Files.writeString(copy.resolve("prices.csv"), price + "\n");
        Files.setLastModifiedTime(file, FileTime.fromMillis(timeMs));
    }

    private JavaRDD<Integer> through(FakeRelay relay) {
        return prices(RelayFileSystem.options(Map.of(folder, relay.newQuery()), new Configuration()));
    }

    private JavaRDD<Integer> prices(Map<String, String> options) {
        Shard shard = new Cutter(
                        new Folders(List.of(folder), "fra"), Residency.ANYWHERE, cache -> Residency.ANYWHERE, null)
                .cut(listed.queryExecution().executedPlan())
                .get(0)
                .parts()
                .get(0)
                .shards()
                .get(0);
        FileSourceScanExec scan = shard.read(options);
        Configuration conf =
                spark.sessionState().newHadoopConfWithOptions(scan.relation().options());
        ListedCopies copies = new ListedCopies(
                site -> (site.equals("sin") ? readingSite : listedSite)
                        .newQuery()
                        .at("copies"),
                "fra",
                "sin",
                shard.scan().conf());
        return new OwnContextRdd<>(new ListedFilesRdd(scan.execute(), conf, copies.of(shard), scan))
                .toJavaRDD()
                .map(row -> row.getInt(0));
    }
}
