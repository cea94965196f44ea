package dev.tollgate.cli;

import dev.tollgate.console.Wording;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Placement;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The private files of one {@code run}. */
record JobFolder(Path path) implements AutoCloseable {
    /** Linux refuses a longer variable than 128 KiB. */
    private static final int LONGEST_VARIABLE = 100_000;

    static JobFolder create() throws IOException {
        return new JobFolder(Files.createTempDirectory("tollgate-run").toAbsolutePath());
    }

    /** Writes what {@link JobShell} starts the command with. */
    void describe(List<byte[]> command, String id, Placement placement) throws IOException {
        String json = Json.text(placement);
        Files.writeString(path.resolve("placement.json"), json);
        List<String> variables = new ArrayList<>(
                List.of("TOLLGATE_QUERY_ID=" + id, "TOLLGATE_SITES=" + String.join(",", Wording.sites(placement))));
        double memoryGb = JobMemory.reservedGb(placement);
        if (memoryGb > 0) {
            variables.add("TOLLGATE_MEMORY_GB="
                    + BigDecimal.valueOf(memoryGb).stripTrailingZeros().toPlainString());
        }
        if (json.getBytes(StandardCharsets.UTF_8).length <= LONGEST_VARIABLE) {
            variables.add("TOLLGATE_PLACEMENT=" + json);
        }
        writeWords(
                "variables",
                variables.stream()
                        .map(variable -> variable.getBytes(StandardCharsets.UTF_8))
                        .toList());
        writeWords("words", command);
    }

    void tellDown(List<String> down) throws IOException {
        Files.move(Files.write(path.resolve("down.new"), down), downFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    void tellSpeed(String json) throws IOException {
        Files.move(
                Files.write(path.resolve("speed.new"), List.of(json)),
                path.resolve("speed.json"),
                StandardCopyOption.ATOMIC_MOVE);
    }

    /** Both {@code run} and its watchdog may be at it. */
    @Override
    public void close() {
        for (File file : Objects.requireNonNullElse(path.toFile().listFiles(), new File[0])) {
            var unused = file.delete();
        }
        var unused = path.toFile().delete();
    }

    private void writeWords(String file, List<byte[]> words) throws IOException {
        ByteArrayOutputStream terminated = new ByteArrayOutputStream();
        for (byte[] word : words) {
            terminated.writeBytes(word);
            terminated.write(0);
        }
        Files.write(path.resolve(file), terminated.toByteArray());
    }

    private Path downFile() {
        return path.resolve("down.txt");
    }
}
