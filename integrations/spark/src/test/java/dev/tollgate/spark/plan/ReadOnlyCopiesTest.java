package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trial's {@code Copies} has real read-only mounts. */
class ReadOnlyCopiesTest {
    @TempDir
    Path lake;

    /** Its host's name says how it answers a write. */
    public static final class Store extends RawLocalFileSystem {
        private URI uri = URI.create("store:///");

        @Override
        public void initialize(URI name, Configuration conf) throws IOException {
            if (name.getHost().equals("unknown")) {
                throw new IllegalArgumentException(new UnknownHostException("unknown"));
            }
            super.initialize(name, conf);
            uri = name;
        }

        @Override
        public URI getUri() {
            return uri == null ? URI.create("store:///") : uri;
        }

        @Override
        protected OutputStream createOutputStreamWithMode(
                org.apache.hadoop.fs.Path file, boolean append, FsPermission permission) throws IOException {
            return switch (uri.getHost()) {
                case "hdfs" -> throw new AccessControlException("Permission denied");
                case "s3" -> throw new AccessDeniedException(file.toString());
                case "broken" -> throw new IOException("The name node is in safe mode.");
                default -> super.createOutputStreamWithMode(file, append, permission);
            };
        }
    }

    @Test
    void permissionsDoNotMakeUpForAWritableMount() {
        assertThat(lake.toFile().setReadOnly()).isTrue();

        assertThatThrownBy(() -> check("file:" + lake, false)).hasMessageContaining("Mount " + lake + "/ read-only");
    }

    @Test
    void aLinkIsJudgedByWhereItLeads() throws IOException {
        Path real = Files.createDirectory(lake.resolve("real"));
        Path link = Files.createSymbolicLink(lake.resolve("link"), real);

        assertThatThrownBy(() -> check("file:" + link, true)).hasMessageContaining("Mount " + real + "/ read-only");
    }

    @ParameterizedTest
    @ValueSource(strings = {"file:", "store://open", "store://unknown"})
    void aMissingFolderIsRefusedOnlyWhereItIsExpected(String store) {
        String missing = store + lake + "/missing";

        assertThatCode(() -> check(missing, false)).doesNotThrowAnyException();
        assertThat(lake).isEmptyDirectory();
        assertThatThrownBy(() -> check(missing, true)).hasMessageContaining("is kept at [iad, sin]");
    }

    @Test
    void aStoreThatTakesAWriteIsRefusedAndLeftAsItWas() {
        assertThatThrownBy(() -> check("store://open" + lake, false)).hasMessageContaining("only read and list it");
        assertThat(lake).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hdfs", "s3"})
    void aStoreThatDeniesAWriteIsAllowed(String host) {
        assertThatCode(() -> check("store://" + host + lake, true)).doesNotThrowAnyException();
    }

    @Test
    void aStoreThatFailsIsNotTakenForReadOnly() {
        assertThatThrownBy(() -> check("store://broken" + lake, false))
                .hasMessageContainingAll("cannot tell", "safe mode");
    }

    @Test
    void aFolderWithOneCopyMayBeWritable() {
        var folders = new Folders(List.of(new Folder("one", "file:" + lake + "/", List.of("sin"), null, false)), "fra");

        assertThatCode(() -> new ReadOnlyCopies(folders, new Configuration())
                        .checks(folder -> true)
                        .forEach(PathCheck::require))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"file:", "store://open"})
    void aWritablePrimaryIsRefusedBesideAReadOnlyCopy(String store) {
        assertThatThrownBy(() -> check("store://s3" + lake, store + lake, true))
                .hasMessageContaining(store + lake + "/ is kept at [iad, sin], and this process could change");
        assertThatCode(() -> check("store://s3" + lake, store + lake + "/unmounted", true))
                .doesNotThrowAnyException();
    }

    private static void check(String path, boolean expected) {
        check(path, path, expected);
    }

    private static void check(String path, String primary, boolean expected) {
        Configuration conf = new Configuration();
        conf.setClass("fs.store.impl", Store.class, FileSystem.class);
        Folder copied = new Folder("copied", path + "/", List.of("iad", "sin"), null, false, primary + "/", null);
        new ReadOnlyCopies(new Folders(List.of(copied), "fra"), conf)
                .checks(folder -> expected)
                .forEach(PathCheck::require);
    }
}
