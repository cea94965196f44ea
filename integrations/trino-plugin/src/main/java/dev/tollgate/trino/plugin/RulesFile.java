package dev.tollgate.trino.plugin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/** The rules as the file has them now. While it cannot be read there are none, and nothing is allowed. */
final class RulesFile {
    record Loaded(Rules rules, String digest) {}

    private record Version(
            FileTime modified, long bytes, @Nullable Object inode) {}

    private final Path file;
    private @Nullable Version version;
    private @Nullable Loaded loaded;

    RulesFile(Path file) {
        this.file = file;
    }

    synchronized Loaded current() {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            Version now = new Version(attributes.lastModifiedTime(), attributes.size(), attributes.fileKey());
            if (loaded == null || !now.equals(version)) {
                Rules rules = RulesText.parse(Files.readString(file));
                loaded = new Loaded(rules, RulesText.digest(rules));
                version = now;
            }
            return loaded;
        } catch (IOException fault) {
            throw unreadable(fault.toString());
        } catch (IllegalArgumentException fault) {
            throw unreadable(String.valueOf(fault.getMessage()));
        }
    }

    private RuntimeException unreadable(String why) {
        return QueryGuard.denial(
                "cannot be read from " + file + ": " + why + ". Install what tollgate trino-rules writes.");
    }
}
