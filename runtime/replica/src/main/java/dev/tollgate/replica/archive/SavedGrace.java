package dev.tollgate.replica.archive;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * The {@link Grace} that was left at some uptime of this machine. A stored format. No clock that can be trusted runs through a
 * reboot, so the file counts only within the same boot, and needs no sync.
 */
record SavedGrace(String generation, String boot, long uptimeMs, long dateMs, long leftMs) {
    /** Zero if the file proves nothing. */
    static long leftMs(Path file, String generation) {
        try {
            return Documents.read(file, SavedGrace.class).leftAt(now(generation, () -> 0));
        } catch (IOException | InvalidInputException none) {
            return 0;
        }
    }

    /** A container may have an uptime of its own, so the date counts too, though it can only shorten the grace. */
    long leftAt(SavedGrace now) {
        return generation.equals(now.generation) && boot.equals(now.boot) && uptimeMs <= now.uptimeMs
                ? Math.max(0, leftMs - Math.max(now.uptimeMs - uptimeMs, now.dateMs - dateMs))
                : 0;
    }

    static void save(Path file, String generation, LongSupplier leftMs) {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            Documents.write(draft, now(generation, leftMs));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException fault) {
            // The next process then asks the archive or the other replicas.
            LoggerFactory.getLogger(SavedGrace.class).debug("{} cannot be written: {}", file, fault.toString());
        }
    }

    /** What is left is read last, so a pause between the readings makes it less. */
    private static SavedGrace now(String generation, LongSupplier leftMs) throws IOException {
        String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
        String uptimes = Files.readString(Path.of("/proc/uptime"));
        try {
            long uptimeMs = Math.round(Double.parseDouble(uptimes.split(" ", 2)[0]) * 1000);
            return new SavedGrace(generation, boot.strip(), uptimeMs, System.currentTimeMillis(), leftMs.getAsLong());
        } catch (NumberFormatException unreadable) {
            throw new IOException("the uptime is unknown", unreadable);
        }
    }
}
