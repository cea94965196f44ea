package dev.tollgate.replica.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a segment is read from. Its {@code toString} names it in errors. */
interface SegmentBytes {
    long size() throws IOException;

    byte[] read(long from, int length) throws IOException;

    /** It opens the file each time, which costs less than the read. A cell can have more segments than descriptors. */
    record OnDisk(Path file) implements SegmentBytes {
        @Override
        public long size() throws IOException {
            return Files.size(file);
        }

        @Override
        public byte[] read(long from, int length) throws IOException {
            byte[] bytes = new byte[length];
            try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
                in.seek(from);
                in.readFully(bytes);
            } catch (EOFException cut) {
                throw new DamagedFileException(file, "it is cut short");
            }
            return bytes;
        }

        @Override
        public String toString() {
            return file.toString();
        }
    }
}
