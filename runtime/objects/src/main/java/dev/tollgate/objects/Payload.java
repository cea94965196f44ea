package dev.tollgate.objects;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import software.amazon.awssdk.utils.Md5Utils;

/** What to put, with its checksum. A store refuses bytes that no longer match it. */
public final class Payload {
    interface Source {
        InputStream open() throws IOException;
    }

    final Source source;
    final long length;
    /** In base 64. MD5 is the one checksum that every maker's S3 verifies. */
    final String md5;

    private Payload(Source source, long length, String md5) {
        this.source = source;
        this.length = length;
        this.md5 = md5;
    }

    public static Payload of(byte[] bytes) {
        return new Payload(() -> new ByteArrayInputStream(bytes), bytes.length, Md5Utils.md5AsBase64(bytes));
    }

    /** Reads the file once now, and again when it is put. S3 takes up to 5 GB. */
    public static Payload of(Path file) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            return new Payload(() -> Files.newInputStream(file), Files.size(file), Md5Utils.md5AsBase64(bytes));
        }
    }
}
