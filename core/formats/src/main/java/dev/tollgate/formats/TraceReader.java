package dev.tollgate.formats;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a trace one line at a time, so that its size does not matter. */
public final class TraceReader implements Closeable {
    private static final int BATCH_LINES = 1000;

    private record Numbered(TraceLine line, long number) {}

    /** The fault, if any, comes after the lines. */
    private record Batch(List<Numbered> lines, @Nullable RuntimeException fault) {}

    private final Path file;
    private final BufferedReader lines;
    private long lineNumber;
    private double lastAtS;

    public TraceReader(Path file) throws IOException {
        this.file = file;
        lines = Files.newBufferedReader(file);
    }

    public static List<TraceLine> readAll(Path file) throws IOException {
        List<TraceLine> trace = new ArrayList<>();
        forEach(file, trace::add);
        return trace;
    }

    /**
     * Parses ahead on another thread. An {@link InvalidInputException}, from the file or from {@code each}, names the
     * first bad line.
     */
    public static void forEach(Path file, Consumer<TraceLine> each) throws IOException {
        try (TraceReader reader = new TraceReader(file)) {
            for (Batch batch = reader.nextBatch(); ; ) {
                CompletableFuture<Batch> ahead = CompletableFuture.supplyAsync(reader::nextBatch);
                for (Numbered one : batch.lines()) {
                    try {
                        each.accept(one.line());
                    } catch (InvalidInputException fault) {
                        throw reader.locate(fault, one.number());
                    }
                }
                if (batch.fault() != null) {
                    throw batch.fault();
                }
                if (batch.lines().size() < BATCH_LINES) {
                    return;
                }
                batch = ahead.join();
            }
        }
    }

    /** Null at the end. A bad line throws an {@link InvalidInputException} that names it. */
    public @Nullable TraceLine next() throws IOException {
        for (String text = readLine(); text != null; text = readLine()) {
            lineNumber++;
            if (!text.isBlank()) {
                return parse(text);
            }
        }
        return null;
    }

    private Batch nextBatch() {
        List<Numbered> batch = new ArrayList<>(BATCH_LINES);
        try {
            for (TraceLine line = next(); line != null; line = batch.size() < BATCH_LINES ? next() : null) {
                batch.add(new Numbered(line, lineNumber));
            }
            return new Batch(batch, null);
        } catch (IOException fault) {
            return new Batch(batch, new UncheckedIOException(fault));
        } catch (InvalidInputException fault) {
            return new Batch(batch, fault);
        }
    }

    private InvalidInputException locate(InvalidInputException fault, long line) {
        return new InvalidInputException(fault.field(), fault.problem() + " (line " + line + " of " + file + ")");
    }

    private @Nullable String readLine() throws IOException {
        try {
            return lines.readLine();
        } catch (CharacterCodingException fault) {
            throw new InvalidInputException("", file + " is not UTF-8 text. Unpack it, or save it as UTF-8.");
        }
    }

    private TraceLine parse(String text) {
        try {
            TraceLine line = Json.parse(text.getBytes(StandardCharsets.UTF_8), TraceLine.class);
            if (line.atS() < lastAtS) {
                throw new InvalidInputException("at_s", "is earlier than the line before. Sort the trace by at_s.");
            }
            lastAtS = line.atS();
            return line;
        } catch (InvalidInputException fault) {
            throw locate(fault, lineNumber);
        }
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
