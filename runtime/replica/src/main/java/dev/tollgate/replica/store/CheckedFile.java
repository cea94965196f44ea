package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A file of one value, which is streamed, since a ledger's may outgrow an array. GZIP is here for its checksum as much as for the size. */
final class CheckedFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private CheckedFile() {}

    static void write(Path file, Object value) throws IOException {
        try (OutputStream out = new QuickGzip(Files.newOutputStream(file))) {
            Binary.write(out, value);
        }
    }

    /** The checksum is at the end, and damaged bytes must not reach the decoder, so the file is read twice. */
    static <T> T read(Path file, Class<T> type) throws IOException {
        try (InputStream first = Files.newInputStream(file);
                InputStream check = new GZIPInputStream(first, BUFFER_BYTES);
                InputStream second = Files.newInputStream(file);
                InputStream in = new GZIPInputStream(second, BUFFER_BYTES)) {
            check.transferTo(OutputStream.nullOutputStream());
            return Binary.read(in, type);
        } catch (ZipException | EOFException fault) {
            throw new DamagedFileException(file, fault);
        }
    }

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
