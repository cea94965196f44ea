package dev.tollgate.server.usage;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A folder with one file for each stretch of a history. Nothing is synced, and gzip's checksum finds what is torn. */
final class Blocks {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})\\.sums");

    /** The sums of the events that follow the block before, and a hash of the last. The bookmark is seldom needed. */
    record Block(long afterSeq, int lastEventHash, List<UsageRow> rows, byte[] bookmark) {
        Usage.Bookmark end() {
            return Binary.decode(bookmark, Usage.Bookmark.class);
        }
    }

    /** A block's last event, and the latest time up to it. */
    record End(long seq, Instant time) {}

    private final Path folder;
    private final List<End> ends = new ArrayList<>();

    Blocks(Path folder) throws IOException {
        this.folder = folder;
        for (Path file : files()) {
            Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
            if (name.matches()) {
                ends.add(new End(Long.parseLong(name.group(1)), Instant.ofEpochMilli(Long.parseLong(name.group(2)))));
            }
        }
        ends.sort(Comparator.comparingLong(End::seq));
    }

    int count() {
        return ends.size();
    }

    End end(int index) {
        return ends.get(index);
    }

    /** Throws if the block is damaged, or if the one before it is gone. */
    Block read(int index) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file(ends.get(index))))) {
            Block block = Binary.decode(in.readAllBytes(), Block.class);
            if (block.afterSeq() != (index == 0 ? 0 : ends.get(index - 1).seq())) {
                throw new IOException("The sums up to event " + block.afterSeq() + " are missing.");
            }
            return block;
        } catch (UncheckedIOException damage) {
            throw damage.getCause();
        }
    }

    void append(Block block) throws IOException {
        Usage.Bookmark bookmark = block.end();
        End end = new End(bookmark.seq(), bookmark.time());
        Path draft = folder.resolve("draft");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(draft))) {
            out.write(Binary.encode(block));
        }
        Files.move(draft, file(end), StandardCopyOption.ATOMIC_MOVE);
        ends.add(end);
    }

    void clear() throws IOException {
        ends.clear();
        for (Path file : files()) {
            Files.delete(file);
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            return files.toList();
        }
    }

    private Path file(End end) {
        return folder.resolve(end.seq() + "-" + end.time().toEpochMilli() + ".sums");
    }
}
