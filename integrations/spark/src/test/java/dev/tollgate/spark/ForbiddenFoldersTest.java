package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.ForbiddenFolders;
import dev.tollgate.spark.plan.PathCheck;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.security.AccessControlException;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext$;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The wards stay at sin. The trial's {@code Copies} has real executors and mounts. */
class ForbiddenFoldersTest {
    @TempDir
    Path lake;

    private Path wards;
    private Path file;

    /** Its host's name says what it allows. */
    public static final class Store extends RawLocalFileSystem {
        private URI uri = URI.create("store:///");

        @Override
        public void initialize(URI name, Configuration conf) throws IOException {
            super.initialize(name, conf);
            uri = name;
        }

        @Override
        public URI getUri() {
            return uri == null ? URI.create("store:///") : uri;
        }

        @Override
        public FileStatus[] listStatus(org.apache.hadoop.fs.Path folder) throws IOException {
            return switch (uri.getHost()) {
                case "nothing", "blind" -> throw new AccessControlException("Permission denied");
                case "broken" -> throw new IOException("The name node is in safe mode.");
                default -> super.listStatus(folder);
            };
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferSize) throws IOException {
            if (!uri.getHost().matches("reading|blind")) {
                throw new AccessDeniedException(file.toString());
            }
            return super.open(file, bufferSize);
        }
    }

    @BeforeEach
    void createFiles() throws IOException {
        wards = lake.resolve("wards");
        file = Files.writeString(Files.createDirectories(wards.resolve("day=1")).resolve("rows.csv"), "Ada");
    }

    @Test
    void noUdfRunsWhereItCouldOpenAForbiddenFile() {
        assertThatThrownBy(() -> {
                    try (SparkSession spark = startAtFra(wards)) {
                        spark.udf()
                                .register(
                                        "cat",
                                        (UDF1<String, String>) name -> Files.readString(Path.of(name)),
                                        DataTypes.StringType);
                        throw new IllegalStateException("It read "
                                + spark.sql("SELECT cat('" + file + "')").first());
                    }
                })
                .hasMessageContaining("wards may reach only [sin]. This process is at [fra]");
    }

    @Test
    void sparkStopsOnceAFolderThatWasEmptyHasAFile() throws Exception {
        Path empty = Files.createDirectory(lake.resolve("empty"));
        try (SparkSession spark = startAtFra(empty)) {
            CountDownLatch ended = new CountDownLatch(1);
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onApplicationEnd(SparkListenerApplicationEnd end) {
                    ended.countDown();
                }
            });
            Files.move(file, empty.resolve("rows.csv"));

            assertThat(ended.await(1, TimeUnit.MINUTES)).isTrue();
            // The stop goes on in the background, and the next test needs it to be over.
            while (SparkContext$.MODULE$.getActive().isDefined()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
        }
    }

    @Test
    @KnownBug("NEW5200")
    void aForbiddenFileThatCanBeOpenedIsFoundThoughItsFolderCannotBeListed() {
        assertThatThrownBy(() -> check("store://blind", true, "fra")).hasMessageContaining("could read");
    }

    @Test
    @KnownBug("MA8")
    void aProgramDoesNotDeleteAFileThatIsKeptAtAnotherSite() throws IOException {
        SparkConf conf = settingsAtFra(wards).set("spark.sql.extensions", TollgateExtension.class.getName());
        conf.remove("spark.tollgate.folder.wards.allowedSites");
        try (SparkSession spark =
                SparkSession.builder().master("local").config(conf).create()) {
            FileSystem.get(spark.sparkContext().hadoopConfiguration())
                    .delete(new org.apache.hadoop.fs.Path(file.toUri()), false);
        } catch (PlacementException refused) {
            // Either the start or the call may be.
        }

        assertThat(file).exists();
    }

    private SparkSession startAtFra(Path restricted) {
        return SparkSession.builder()
                .master("local")
                .config(settingsAtFra(restricted))
                .create();
    }

    private SparkConf settingsAtFra(Path restricted) {
        return LocalSpark.settings(lake)
                .set("spark.plugins", TollgatePlugin.class.getName())
                .set("spark.ui.enabled", "false")
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.tollgate.folder.copied.sites", "fra")
                .set("spark.tollgate.folder.wards.path", restricted.toString())
                .set("spark.tollgate.folder.wards.sites", "sin")
                .set("spark.tollgate.folder.wards.allowedSites", "sin");
    }

    @Test
    void onlyAnAllowedSiteMayReadIt() {
        for (String store : List.of("file:", "store://reading")) {
            assertThatCode(() -> check(store, true, "sin")).doesNotThrowAnyException();
            assertThatThrownBy(() -> check(store, true, "fra")).hasMessageContaining("could read");
            assertThatThrownBy(() -> check(store, true, "fra", "sin")).hasMessageContaining("could read");
            assertThatThrownBy(() -> check(store, true)).hasMessageContaining("no known site");
        }
    }

    @Test
    void anotherSiteMayListItOnlyIfItsAggregatesMayLeave() {
        assertThatCode(() -> check("store://listing", true, "fra")).doesNotThrowAnyException();
        assertThatThrownBy(() -> check("store://listing", false, "fra"))
                .hasMessageContaining("could see into")
                .hasMessageNotContaining("day=1");
    }

    @Test
    void aFolderThatIsClosedOrMissingPasses() {
        for (boolean summed : List.of(true, false)) {
            assertThatCode(() -> check("store://nothing", summed, "fra")).doesNotThrowAnyException();
            assertThatCode(() -> check("file:/unmounted", summed, "fra")).doesNotThrowAnyException();
        }
    }

    @Test
    void aStoreThatFailsIsNotTakenForClosed() {
        assertThatThrownBy(() -> check("store://broken", true, "fra"))
                .hasMessageContainingAll("cannot tell", "safe mode");
    }

    @Test
    void itsPrimaryIsForbiddenToo() {
        Folder folder = new Folder(
                "wards",
                "file:" + lake + "/unmounted/",
                List.of("iad", "sin"),
                List.of("iad", "sin"),
                true,
                "file:" + wards + "/",
                null);

        assertThatThrownBy(() -> check(folder, List.of("fra"))).hasMessageContaining("could read");
    }

    private void check(String store, boolean aggregatesMayLeave, String... here) {
        check(
                new Folder("wards", store + wards + "/", List.of("sin"), List.of("sin"), aggregatesMayLeave),
                List.of(here));
    }

    private static void check(Folder folder, List<String> here) {
        Configuration conf = new Configuration();
        conf.setClass("fs.store.impl", Store.class, FileSystem.class);
        conf.setBoolean("fs.store.impl.disable.cache", true);
        new ForbiddenFolders(new Folders(List.of(folder), "fra"), conf, here)
                .checks()
                .forEach(PathCheck::require);
    }
}
