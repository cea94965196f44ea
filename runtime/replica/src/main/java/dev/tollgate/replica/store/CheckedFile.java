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

/** A file of one value. GZIP is here for its checksum as much as for the size. */
final class CheckedFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private CheckedFile() {}

    static void write(Path file, Object value) throws IOException {
        try (OutputStream out = new QuickGzip(Files.newOutputStream(file))) {
            out.write(Binary.encode(value));
        }
    }

    static <T> T read(Path file, Class<T> type) throws IOException {
        try (InputStream raw = Files.newInputStream(file);
                InputStream in = new GZIPInputStream(raw, BUFFER_BYTES)) {
            return Binary.decode(in.readAllBytes(), type);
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
