package dev.tollgate.spark.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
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
    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static JavaSparkContext context;
    private static Path copied;

    private enum Reader {
        TEXT_FILE,
        WHOLE_TEXT_FILES,
        BINARY_FILES,
        NEW_API_HADOOP_FILE,
        HADOOP_RDD,
        OLD_OWN_LISTING,
        NEW_OWN_LISTING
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
    static void start() {
        spark = LocalSpark.start(lake.resolve("warehouse"));
        context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        context.broadcast(new byte[1]);
        JobGate.addTo(spark.sparkContext(), Settings.of(LocalSpark.settings(lake)));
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
    void anRddIsNotWrittenToOneOfSeveralCopies() {
        var rows = context.parallelize(List.of("a"), 1);
        String folder = copied.resolve("out").toString();
        assertThatThrownBy(() -> rows.saveAsTextFile(folder + "/day=1")).hasMessageContaining("is kept at [fra, sin]");
        assertThatThrownBy(() -> rows.saveAsObjectFile(folder)).hasMessageContaining("is kept at [fra, sin]");
        assertThatThrownBy(() -> rows.zip(rows)
                        .saveAsNewAPIHadoopFile(folder, String.class, String.class, TextOutputFormat.class))
                .hasStackTraceContaining("is kept at [fra, sin]");
        assertThat(copied).isEmptyDirectory();
    }

    @ParameterizedTest
    @EnumSource
    void anRddMayNotListAFolderThatHasAnotherCopy(Reader reader) throws IOException {
        for (Path pattern : List.of(copied, copied.resolve("*"), copied.resolve("file"), lake.resolve("*"))) {
            assertThatThrownBy(() -> read(reader, pattern).count()).hasMessageContaining("Name each file");
            assertThatThrownBy(() -> read(reader, pattern).isEmpty()).hasMessageContaining("Name each file");
        }
        Files.writeString(copied.resolve("file"), "row\n");
        assertThatThrownBy(() -> read(reader, copied).count()).hasMessageContaining("Name each file");
    }

    /** Spark infers the schema of multi-line CSV with such an RDD. */
    @ParameterizedTest
    @EnumSource
    void anRddMayNameAFileThatHasAnotherCopy(Reader reader) throws IOException {
        Path file = Files.writeString(copied.resolve("file"), "row\n");
        assertThat(read(reader, file).getNumPartitions()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void anRddOfTheDriversOwnFolderHasWhatItLists(Reader reader) throws IOException {
        Path own = Files.createDirectories(lake.resolve("own/" + reader));
        assertThat(read(reader, own).count()).isZero();
        Files.writeString(own.resolve("file"), "row\n");
        assertThat(read(reader, own).getNumPartitions()).isOne();
    }

    @Test
    void anRddOfNoPathsIsNotRefused() {
        assertThat(context.hadoopRDD(new JobConf(), NoFiles.class, LongWritable.class, Text.class, 1)
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*_OWN_LISTING")
    void aCopyThatVanishesJustAfterItsCheckFailsItsRdd(Reader reader) throws IOException {
        Path file = Files.writeString(copied.resolve("file"), "row\n");
        context.hadoopConfiguration().setClass(FileInputFormat.PATHFILTER_CLASS, Unmounting.class, PathFilter.class);
        assertThatThrownBy(() -> read(reader, file).count()).hasMessageContaining("Input path does not exist");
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
            case OLD_OWN_LISTING -> context.hadoopFile(path, OldOwnListing.class, LongWritable.class, Text.class, 1);
            case NEW_OWN_LISTING ->
                context.newAPIHadoopFile(path, NewOwnListing.class, LongWritable.class, Text.class, own);
            case HADOOP_RDD -> {
                JobConf job = new JobConf(own);
                job.set(FileInputFormat.INPUT_DIR, path);
                yield context.hadoopRDD(
                        job, org.apache.hadoop.mapred.TextInputFormat.class, LongWritable.class, Text.class, 1);
            }
        };
    }

    @Test
    void anRddIsNotCheckpointedInOneOfSeveralCopies() {
        context.setCheckpointDir(copied.toString());
        var rows = context.parallelize(List.of("a"), 1);
        rows.checkpoint();
        context.setCheckpointDir(lake + "/own/checkpoints");

        assertThatThrownBy(() -> rows.map(row -> row).count()).hasMessageContaining("is kept at [fra, sin]");
    }
}
