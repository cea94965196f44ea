package dev.tollgate.spark.relay;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A range of a file. If its answer breaks off, it asks for the rest alone, since every byte is billed. */
final class Transfer {
    /** In place of a range's end. */
    static final long FILES_END = Long.MAX_VALUE;

    private static final int BUFFER_BYTES = 64 << 10;

    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes \\d+-\\d+/(\\d{1,18})");

    interface Sink {
        void write(byte[] bytes, int offset, int length) throws IOException;
    }

    private final RelayClient file;
    private final Sink sink;
    private long position;
    private long end;
    private @Nullable String version;
    private boolean mayEndEarly;
    private long fileLength = -1;

    /** With no {@code version}, it keeps to that of its first answer. */
    Transfer(RelayClient file, @Nullable String version, long position, long end, Sink sink) {
        this.file = file;
        this.version = version;
        this.position = position;
        this.end = end;
        this.sink = sink;
    }

    void finish() throws IOException {
        Retries retries = new Retries();
        while (position < end) {
            long before = position;
            try {
                askForRest();
            } catch (RelayFault fault) {
                retries = position > before ? new Retries() : retries;
                retries.pauseAfter(fault);
            }
        }
    }

    /** For a file whose length is not yet known. Null if the answer did not state it. */
    @Nullable
    RemoteFile finishWithinFile() throws IOException {
        mayEndEarly = true;
        finish();
        return fileLength < 0 ? null : new RemoteFile(file, fileLength, version);
    }

    private void askForRest() throws IOException {
        Map<String, String> headers = new HashMap<>();
        if (end != FILES_END) {
            headers.put(RelayClient.RANGE, "bytes=" + position + "-" + (end - 1));
        }
        if (version != null) {
            headers.put("If-Match", version);
        }
        HttpURLConnection answer = file.send("GET", headers, RelayClient.SILENCE_MS);
        version = answer.getHeaderField("ETag");
        end = end == FILES_END ? position + answer.getContentLengthLong() : end;
        Matcher range = CONTENT_RANGE.matcher(String.valueOf(answer.getHeaderField("Content-Range")));
        if (mayEndEarly && range.matches()) {
            fileLength = Long.parseLong(range.group(1));
            end = Math.min(end, fileLength);
        }
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, end - position)];
        try (InputStream body = answer.getInputStream()) {
            while (position < end) {
                int count = read(body, buffer);
                sink.write(buffer, 0, count);
                position += count;
            }
        }
    }

    private int read(InputStream body, byte[] buffer) throws RelayFault {
        String cutShort = "The relay's answer to " + file.url() + " was cut short.";
        int count;
        try {
            count = body.read(buffer, 0, (int) Math.min(buffer.length, end - position));
        } catch (IOException fault) {
            throw RelayFault.broken(cutShort, fault);
        }
        if (count < 0) {
            throw RelayFault.broken(cutShort, null);
        }
        return count;
    }
}
