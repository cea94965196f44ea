package dev.tollgate.spark.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.spark.api.java.JavaRDDLike;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The folder {@code own} is kept at the driver's site alone, and {@code copied} at another too. Both begin empty. */
class JobGateTest {
    private static final String HIDDEN = "test.hidden";

    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static JavaSparkContext context;
    private static Path copied;

    /** Made before the extension was added. */
    private static final Map<Reader, JavaRDDLike<?, ?>> EARLY = new EnumMap<>(Reader.class);

    private static JavaRDDLike<?, ?> listedEarly;

    private enum Reader {
        TEXT_FILE,
        WHOLE_TEXT_FILES,
        BINARY_FILES,
        NEW_API_HADOOP_FILE,
        HADOOP_RDD
    }

    /** An application's filter, which reads a setting of its own. */
    static final class Hiding extends Configured implements PathFilter {
        @Override
        public boolean accept(org.apache.hadoop.fs.Path path) {
            return !path.getName().equals(getConf().get(HIDDEN));
        }
    }

    /** Both list without Hadoop's filter. */
    public static final class OldOwnListing extends org.apache.hadoop.mapred.TextInputFormat {
        @Override
        protected FileStatus[] listStatus(JobConf job) throws IOException {
            return FileSystem.get(job).listStatus(getInputPaths(job));
        }
    }

    public static final class NewOwnListing extends TextInputFormat {
        @Override
        protected List<FileStatus> listStatus(JobContext job) throws IOException {
            return List.of(FileSystem.get(job.getConfiguration()).listStatus(getInputPaths(job)));
        }
    }

    /** As one that reads a database. */
    public static final class NoFiles extends org.apache.hadoop.mapred.TextInputFormat {
        @Override
        protected FileStatus[] listStatus(JobConf job) {
            return new FileStatus[0];
        }
    }

    /** Hadoop makes it after the check, and before it lists. */
    static final class Unmounting implements PathFilter {
        Unmounting() throws IOException {
            FileUtils.cleanDirectory(copied.toFile());
        }

        @Override
        public boolean accept(org.apache.hadoop.fs.Path path) {
            return true;
        }
    }

    @BeforeAll
    static void start() throws IOException {
        spark = LocalSpark.start(lake.resolve("warehouse"));
        context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        Path folder = Files.createDirectories(lake.resolve("copied"));
        for (Reader reader : Reader.values()) {
            EARLY.put(reader, read(reader, folder));
        }
        listedEarly = read(Reader.TEXT_FILE, folder);
        listedEarly.getNumPartitions();
        context.broadcast(new byte[1]);
        JobGate.addTo(spark.sparkContext(), RddFilesTest.settings(lake));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void reset() throws IOException {
        copied = Files.createDirectories(lake.resolve("copied"));
        FileUtils.cleanDirectory(copied.toFile());
        context.hadoopConfiguration().unset(FileInputFormat.PATHFILTER_CLASS);
    }

    @Test
    void anRddOfNothingButAnUnseenCopyIsRefused() {
        assertThatThrownBy(() ->
                        spark.sparkContext().textFile(copied.toString(), 1).count())
                .hasMessageContaining("sees nothing in");
    }

    @ParameterizedTest
    @EnumSource
    void anRddIsRefusedForAsLongAsItsCopyIsUnseen(Reader reader) throws IOException {
        Path file = Files.writeString(copied.resolve("file"), "row\n");
        JavaRDDLike<?, ?> rows = read(reader, copied);
        Files.delete(file);
        assertThatThrownBy(rows::count).hasMessageContaining("sees nothing in");
        assertThatThrownBy(rows::isEmpty).hasMessageContaining("sees nothing in");

        Files.writeString(file, "row\n");
        assertThat(rows.getNumPartitions()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void aFolderThatIsTrulyEmptyHasNoRows(Reader reader) throws IOException {
        assertThat(read(reader, Files.createDirectories(lake.resolve("own"))).count())
                .isZero();
        Files.createFile(copied.resolve("_SUCCESS"));
        assertThat(read(reader, copied).count()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void anApplicationsOwnFilterWorksBesideTheCheck(Reader reader) throws IOException {
        context.hadoopConfiguration().setClass(FileInputFormat.PATHFILTER_CLASS, Hiding.class, PathFilter.class);
        context.hadoopConfiguration().set(HIDDEN, "hidden");
        assertThatThrownBy(() -> read(reader, copied).count()).hasMessageContaining("sees nothing in");

        Files.writeString(copied.resolve("hidden"), "row\n");
        assertThat(read(reader, copied).count()).isZero();
        Files.writeString(copied.resolve("shown"), "row\n");
        assertThat(read(reader, copied).getNumPartitions()).isOne();
        assertThat(context.hadoopConfiguration().get(FileInputFormat.PATHFILTER_CLASS))
                .isEqualTo(Hiding.class.getName());
    }

    @ParameterizedTest
    @EnumSource
    void anRddThatWasMadeBeforeTheSessionIsCheckedToo(Reader reader) throws IOException {
        JavaRDDLike<?, ?> rows = requireNonNull(EARLY.get(reader));
        assertThatThrownBy(rows::count).hasMessageContaining("sees nothing in");
        Files.writeString(copied.resolve("file"), "row\n");
        assertThat(rows.getNumPartitions()).isOne();
    }

    @Test
    void soIsAFormatOfTheOldApiThatListsWithoutTheFilter() throws IOException {
        JavaRDDLike<?, ?> rows =
                context.hadoopFile(copied.toString(), OldOwnListing.class, LongWritable.class, Text.class, 1);
        assertThatThrownBy(rows::count).hasMessageContaining("sees nothing in");
        Files.writeString(copied.resolve("file"), "row\n");
        assertThat(rows.getNumPartitions()).isOne();
    }

    @Test
    void anRddOfNoPathsIsNotRefused() {
        assertThat(context.hadoopRDD(new JobConf(), NoFiles.class, LongWritable.class, Text.class, 1)
                        .count())
                .isZero();
    }

    @Test
    @KnownBug("NEW201")
    void anRddThatWasListedBeforeTheSessionIsRefused() {
        assertThatThrownBy(listedEarly::count).hasMessageContaining("sees nothing in");
    }

    @Test
    @KnownBug("NEW201")
    void aFormatOfTheNewApiThatListsWithoutTheFilterIsRefused() {
        assertThatThrownBy(() -> context.newAPIHadoopFile(
                                copied.toString(),
                                NewOwnListing.class,
                                LongWritable.class,
                                Text.class,
                                context.hadoopConfiguration())
                        .count())
                .hasMessageContaining("sees nothing in");
    }

    @Test
    @KnownBug("NEW201")
    void aCopyThatVanishesJustAfterItsCheckIsRefused() throws IOException {
        Files.writeString(copied.resolve("file"), "row\n");
        context.hadoopConfiguration().setClass(FileInputFormat.PATHFILTER_CLASS, Unmounting.class, PathFilter.class);
        assertThatThrownBy(() -> read(Reader.TEXT_FILE, copied).count()).hasMessageContaining("sees nothing in");
    }

    private static JavaRDDLike<?, ?> read(Reader reader, Path folder) {
        String path = folder.toString();
        Configuration own = context.hadoopConfiguration();
        return switch (reader) {
            case TEXT_FILE -> context.textFile(path, 1);
            case WHOLE_TEXT_FILES -> context.wholeTextFiles(path, 1);
            case BINARY_FILES -> context.binaryFiles(path, 1);
            case NEW_API_HADOOP_FILE ->
                context.newAPIHadoopFile(path, TextInputFormat.class, LongWritable.class, Text.class, own);
            case HADOOP_RDD -> {
                JobConf job = new JobConf(own);
                job.set(FileInputFormat.INPUT_DIR, path);
                yield context.hadoopRDD(
                        job, org.apache.hadoop.mapred.TextInputFormat.class, LongWritable.class, Text.class, 1);
            }
        };
    }
}
