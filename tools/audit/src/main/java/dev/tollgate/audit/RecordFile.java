package dev.tollgate.audit;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client's record: one {@link Exchange} a line, as JSON. Any thread may add to it. */
public final class RecordFile implements Consumer<Exchange>, Closeable {
    private static final int LINES_AT_ONCE = 10_000;

    private final OutputStream out;
    private @Nullable IOException failure;

    /** Replaces the file. */
    public RecordFile(Path file) throws IOException {
        out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16);
    }

    /**
     * Calls the reader from several threads, in no order. A line that cannot be read is an error, even the last: a
     * record that is cut short could raise false alarms.
     */
    public static void read(Path file, Consumer<Exchange> reader) throws IOException {
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            Iterator<String> rest = lines.lines().iterator();
            for (long read = 0; rest.hasNext(); read += LINES_AT_ONCE) {
                List<String> some = new ArrayList<>();
                while (rest.hasNext() && some.size() < LINES_AT_ONCE) {
                    some.add(rest.next());
                }
                long first = read + 1;
                IntStream.range(0, some.size())
                        .parallel()
                        .filter(index -> !some.get(index).isBlank())
                        .forEach(index -> reader.accept(parse(some.get(index), first + index, file)));
            }
        }
    }

    private static Exchange parse(String line, long number, Path file) {
        try {
            return Json.parseReply(line.getBytes(StandardCharsets.UTF_8), Exchange.class);
        } catch (InvalidInputException fault) {
            throw new InvalidInputException(fault.field(), fault.problem() + " (line " + number + " of " + file + ")");
        }
    }

    /** A failure to write does not disturb the client. {@link #close} reports it. */
    @Override
    public void accept(Exchange exchange) {
        byte[] line = Json.bytes(exchange);
        synchronized (this) {
            try {
                out.write(line);
                out.write('\n');
            } catch (IOException fault) {
                failure = fault;
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
        if (failure != null) {
            throw failure;
        }
    }
}
