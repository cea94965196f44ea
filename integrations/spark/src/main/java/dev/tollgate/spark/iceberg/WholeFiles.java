package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.hadoop.HadoopInputFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * An interrupted copy leaves a short file, and Avro's reader takes an early end for the last row. So in a folder that has copies,
 * each file must have the length that the table has recorded.
 */
final class WholeFiles {
    private static final String CURE = " Bring the folder's copies up to date, and run REFRESH TABLE.";

    /** For a file that is overwritten while it is read. */
    private record Avro(InputFile file) implements InputFile {
        @Override
        public SeekableInputStream newStream() {
            SeekableInputStream bytes = file.newStream();
            return new SeekableInputStream() {
                @Override
                public int read() throws IOException {
                    return checked(bytes.read());
                }

                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    return checked(bytes.read(buffer, offset, length));
                }

                @Override
                public long getPos() throws IOException {
                    return bytes.getPos();
                }

                @Override
                public void seek(long position) throws IOException {
                    bytes.seek(position);
                }

                @Override
                public void close() throws IOException {
                    bytes.close();
                }

                private int checked(int answer) throws IOException {
                    if (answer < 0 && getPos() < getLength()) {
                        throw otherLength(location(), getLength(), getPos());
                    }
                    return answer;
                }
            };
        }

        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public boolean exists() {
            return file.exists();
        }
    }

    private WholeFiles() {}

    /** The file was made with its recorded length. */
    static InputFile checked(HadoopInputFile file) {
        checkLength(file);
        return FileFormat.fromFileName(file.location()) == FileFormat.AVRO ? new Avro(file) : file;
    }

    /** Manifests and their list are Avro files too. Nothing records the list's length, but the snapshot has counted its files. */
    static void checkManifests(Snapshot snapshot, IcebergTable table) {
        String list = snapshot.manifestListLocation();
        if (list != null && !hasCopies(list, table)) {
            return;
        }
        List<ManifestFile> manifests = snapshot.allManifests(table.io);
        manifests.stream()
                .filter(manifest -> hasCopies(manifest.path(), table))
                .forEach(manifest ->
                        checkLength(HadoopInputFile.fromLocation(manifest.path(), manifest.length(), table.io.conf())));
        Map<String, String> summary = snapshot.summary();
        if (list != null
                && summary != null
                && (lacks(manifests, ManifestContent.DATA, summary.get(SnapshotSummary.TOTAL_DATA_FILES_PROP))
                        || lacks(
                                manifests,
                                ManifestContent.DELETES,
                                summary.get(SnapshotSummary.TOTAL_DELETE_FILES_PROP)))) {
            throw new PlacementException(
                    "The driver's copy of " + list + " leads to fewer files than its snapshot has." + CURE);
        }
    }

    static boolean hasCopies(String location, IcebergTable table) {
        return table.folders
                .enclosing(table.path(location))
                .filter(Folder::hasCopies)
                .isPresent();
    }

    private static boolean lacks(List<ManifestFile> manifests, ManifestContent content, @Nullable String total) {
        long files = 0;
        for (ManifestFile manifest : manifests) {
            if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
                return false; // Format 1 need not count them.
            }
            files += manifest.content() == content ? manifest.addedFilesCount() + manifest.existingFilesCount() : 0;
        }
        return files < NumberUtils.toLong(total);
    }

    private static void checkLength(HadoopInputFile file) {
        if (file.getStat().getLen() != file.getLength()) {
            throw otherLength(file.location(), file.getLength(), file.getStat().getLen());
        }
    }

    private static PlacementException otherLength(String location, long recorded, long found) {
        return new PlacementException("The table lists " + location + " with " + recorded
                + " bytes, but this site finds " + found + "." + CURE);
    }
}
