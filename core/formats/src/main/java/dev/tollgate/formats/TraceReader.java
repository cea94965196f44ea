package dev.tollgate.formats;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a trace one line at a time, so that its size does not matter. */
public final class TraceReader implements Closeable {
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
        try (TraceReader reader = new TraceReader(file)) {
            for (TraceLine line = reader.next(); line != null; line = reader.next()) {
                trace.add(line);
            }
        }
        return trace;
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

    /** The same fault, with the place of the line that was read last. */
    public InvalidInputException locate(InvalidInputException fault) {
        return new InvalidInputException(fault.field(), fault.problem() + " (line " + lineNumber + " of " + file + ")");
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
            throw locate(fault);
        }
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
