package dev.tollgate.spark.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RawLocalFileSystem;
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
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
    private static FileSystem early;
    private static FileSystem earlyLocal;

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

    /** No earlier test's session has had a subclass made of it. */
    public static class EarlyFiles extends LocalFileSystem {}

    @BeforeAll
    static void start() throws IOException {
        early = new RawLocalFileSystem();
        early.initialize(URI.create("file:///"), new Configuration());
        Configuration own = new Configuration();
        own.setClass("fs.file.impl", EarlyFiles.class, FileSystem.class);
        earlyLocal = FileSystem.newInstanceLocal(own);
        earlyLocal.setWorkingDirectory(new org.apache.hadoop.fs.Path(lake.toString()));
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
    void theDriversOwnCodeDoesNotChangeOneOfSeveralCopies() throws IOException {
        Path kept = Files.writeString(copied.resolve("file"), "row");
        var file = new org.apache.hadoop.fs.Path(kept.toString());
        var fresh = new org.apache.hadoop.fs.Path(copied + "/day=1/file");
        var own = new org.apache.hadoop.fs.Path(lake + "/own/direct");
        FileSystem.get(context.hadoopConfiguration()).close();
        FileSystem files = FileSystem.getLocal(new Configuration());
        files.copyFromLocalFile(file, own);

        for (ThrowingCallable change : List.<ThrowingCallable>of(
                () -> files.create(fresh).close(),
                () -> files.createFile(fresh).recursive().build().close(),
                () -> files.createNewFile(fresh),
                () -> files.copyFromLocalFile(own, fresh),
                () -> files.rename(own, fresh),
                () -> files.rename(file, own.suffix("2")),
                () -> files.delete(file, false),
                () -> files.delete(new org.apache.hadoop.fs.Path(lake.toString()), true))) {
            assertThatThrownBy(change).hasMessageContaining("is kept at [fra, sin]");
        }

        assertThat(copied.toFile().list()).containsExactly("file");
        assertThat(files.delete(own, false)).isTrue();
    }

    @Test
    void anRddIsNotCheckpointedInOneOfSeveralCopies() {
        context.setCheckpointDir(copied.toString());
        var rows = context.parallelize(List.of("a"), 1);
        rows.checkpoint();
        context.setCheckpointDir(lake + "/own/checkpoints");

        assertThatThrownBy(() -> rows.map(row -> row).count()).hasMessageContaining("is kept at [fra, sin]");
    }

    @Test
    void fileContextDoesNotChangeOneOfSeveralCopies() throws IOException {
        var file = new org.apache.hadoop.fs.Path(
                Files.writeString(copied.resolve("file"), "row").toString());

        var own = new org.apache.hadoop.fs.Path(Files.createDirectories(lake.resolve("own")) + "/by-context");
        FileContext files = FileContext.getLocalFSFileContext();
        files.util().copy(file, own);

        for (ThrowingCallable change : List.<ThrowingCallable>of(
                () -> files.delete(file, false),
                () -> files.rename(own, file.suffix("2")),
                () -> files.rename(own, file, Options.Rename.OVERWRITE),
                () -> files.util().copy(own, file.suffix("2")))) {
            assertThatThrownBy(change).hasMessageContaining("is kept at [fra, sin]");
        }

        assertThat(copied.toFile().list()).containsExactly("file");
    }

    @Test
    void hadoopsLocalFilesFromBeforeTheSessionDoNotChangeOneOfSeveralCopies() throws IOException {
        Files.writeString(copied.resolve("file"), "row");
        var file = new org.apache.hadoop.fs.Path("copied/file");
        var own = new org.apache.hadoop.fs.Path("own/early");
        earlyLocal.copyFromLocalFile(file, own);

        for (ThrowingCallable change : List.<ThrowingCallable>of(
                () -> earlyLocal.create(file).close(),
                () -> earlyLocal.createFile(file.suffix("2")).build().close(),
                () -> earlyLocal.copyFromLocalFile(own, file.suffix("2")),
                () -> earlyLocal.rename(own, file.suffix("2")),
                () -> earlyLocal.rename(file, own.suffix("2")),
                () -> earlyLocal.delete(file, false),
                () -> earlyLocal.delete(file.getParent(), true))) {
            assertThatThrownBy(change).hasMessageContaining("is kept at [fra, sin]");
        }

        assertThat(copied.toFile().list()).containsExactly("file");
        assertThat(copied.resolve("file")).hasContent("row");
        assertThat(lake.resolve("own/early")).hasContent("row");
    }

    @Test
    @KnownBug("NEW2361")
    void javasOwnCallsDoNotChangeOneOfSeveralCopies() {
        assertThatThrownBy(() -> Files.writeString(copied.resolve("file"), "row"))
                .hasMessageContaining("is kept at [fra, sin]");
    }

    @Test
    @KnownBug("NEW2371")
    void aFileSystemFromBeforeTheSessionDoesNotChangeOneOfSeveralCopies() {
        assertThatThrownBy(() -> early.createNewFile(new org.apache.hadoop.fs.Path(copied + "/file")))
                .hasMessageContaining("is kept at [fra, sin]");
    }
}
