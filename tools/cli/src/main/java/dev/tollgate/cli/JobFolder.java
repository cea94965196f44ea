package dev.tollgate.cli;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Placement;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The private files of one {@code run}, and the start of its command from them. */
record JobFolder(Path path) implements AutoCloseable {
    /** Linux refuses a longer variable than 128 KiB. */
    private static final int LONGEST_VARIABLE = 100_000;

    /**
     * Java can neither pass on an argument's bytes nor set a limit, so a shell does both, and then becomes the command.
     * It marks itself before it reads its words. So once the folder is gone, a command is either marked or never starts.
     */
    private static final String STARTER = "ulimit -S -x \"$2\" 2>/dev/null; "
            + "while LC_ALL=C IFS= read -r -d '' _tollgate_word; do _tollgate_words+=(\"$_tollgate_word\"); "
            + "done <\"$1/words\" 2>/dev/null || exit 126; "
            + "shopt -s execfail; %sexec -- \"${_tollgate_words[@]}\"; "
            + "_tollgate_status=$?; : >\"$1/unstarted\"; exit $_tollgate_status";

    static JobFolder create() throws IOException {
        return new JobFolder(Files.createTempDirectory("tollgate-run").toAbsolutePath());
    }

    /** {@code reopening} is from {@link Descriptors}, and {@code mark} is what {@link ProcessFamily} knows its descendants by. */
    Process start(List<byte[]> command, String reopening, long mark, String id, Placement placement)
            throws IOException {
        ByteArrayOutputStream words = new ByteArrayOutputStream();
        for (byte[] word : command) {
            words.writeBytes(word);
            words.write(0);
        }
        Files.write(path.resolve("words"), words.toByteArray());
        String json = Json.text(placement);
        Path placementFile = Files.writeString(path.resolve("placement.json"), json);
        // With -p, the shell runs nothing that the environment names, and passes all of it on.
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "--norc",
                        "-p",
                        "-c",
                        STARTER.formatted(reopening),
                        "tollgate run",
                        path.toString(),
                        Long.toString(mark))
                .inheritIO();
        Map<String, String> environment = builder.environment();
        environment.put("TOLLGATE_QUERY_ID", id);
        environment.put("TOLLGATE_SITES", String.join(",", Wording.sites(placement)));
        environment.put("TOLLGATE_PLACEMENT_FILE", placementFile.toString());
        environment.put("TOLLGATE_DOWN_FILE", downFile().toString());
        environment.compute("TOLLGATE_PLACEMENT", (name, old) -> json.length() <= LONGEST_VARIABLE ? json : null);
        return builder.start();
    }

    /** Whether the command was not found, or is not executable. */
    boolean couldNotStart() {
        return Files.exists(path.resolve("unstarted"));
    }

    void tellDown(List<String> down) throws IOException {
        Files.move(Files.write(path.resolve("down.new"), down), downFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Both {@code run} and its watchdog may be at it. */
    @Override
    public void close() {
        for (File file : Objects.requireNonNullElse(path.toFile().listFiles(), new File[0])) {
            var unused = file.delete();
        }
        var unused = path.toFile().delete();
    }

    private Path downFile() {
        return path.resolve("down.txt");
    }
}
