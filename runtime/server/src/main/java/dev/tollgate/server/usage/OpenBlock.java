package dev.tollgate.server.usage;

import dev.tollgate.formats.Packer;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.model.Chronology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The postings of one block so far, on the heap. The sheets by site and by link are small, so it books to them at once. */
final class OpenBlock {
    private static final int BYTES_PER_TENANT = 400;

    private static final class Chunk {
        final Packer bytes = new Packer();
        long lastMs;
    }

    final long number;

    /** Those of its labels. */
    final BitSet shelves = new BitSet();

    final SheetTable.Loaded sites;
    final SheetTable.Loaded links;

    private final PostingCodec codec;
    private final Chronology chronology;
    private int postings;
    private final Map<String, Chunk> byTenant = new HashMap<>();
    private long bytes;

    /** Its chunks by their tenants' names, until another posting comes. */
    private @Nullable NavigableMap<byte[], byte[]> copy;

    OpenBlock(long number, Store store, Chronology chronology) {
        this.number = number;
        this.chronology = chronology;
        codec = store.codec;
        sites = store.sheets.load(new Breakdown(Grouping.SITE, null), null, number - 1, number - 1);
        links = store.sheets.load(new Breakdown(Grouping.LINK, null), null, number - 1, number - 1);
    }

    void add(Posting posting) {
        long position = SheetTable.position(number, postings++);
        sites.book(position, posting, null, chronology);
        links.book(position, posting, null, chronology);
        Chunk chunk = byTenant.get(posting.tenant());
        if (chunk == null) {
            chunk = new Chunk();
            byTenant.put(posting.tenant(), chunk);
            bytes += BYTES_PER_TENANT + 2L * posting.tenant().length();
        }
        bytes -= chunk.bytes.size();
        codec.write(chunk.bytes, posting, chunk.lastMs);
        bytes += chunk.bytes.size();
        chunk.lastMs = posting.timeMs();
        if (!(posting.labels() instanceof PostingCodec.PackedLabels)) { // Those have come before, with their admission.
            for (Posting.Label label : posting.labels()) {
                shelves.set(Shelves.of(Grouping.LABEL, label.key()));
                shelves.set(Shelves.of(Grouping.LABEL_SITE, label.key()));
            }
        }
        copy = null;
    }

    int tenants() {
        return byTenant.size();
    }

    long bytes() {
        return bytes;
    }

    /** Gives each tenant's name and its chunk, in order. */
    void forEachChunk(BiConsumer<byte[], byte[]> each) {
        copy().forEach(each);
    }

    /** Later postings do not change them. */
    Chunks chunks() {
        return new Copy(number, copy());
    }

    private NavigableMap<byte[], byte[]> copy() {
        if (copy == null) {
            NavigableMap<byte[], byte[]> byName = new TreeMap<>(Arrays::compareUnsigned);
            byTenant.forEach((tenant, chunk) -> byName.put(Names.of(tenant), chunk.bytes.toBytes()));
            copy = byName;
        }
        return copy;
    }

    private record Copy(long block, NavigableMap<byte[], byte[]> byName) implements Chunks {
        @Override
        public @Nullable String tenantAfter(@Nullable String tenant) {
            byte[] name = byName.higherKey(Names.of(tenant));
            return name == null ? null : Names.text(name, 0);
        }

        @Override
        public int parts() {
            return 1;
        }

        @Override
        public List<Chunks.Chunk> read(String tenant, int part) {
            byte[] postings = byName.get(Names.of(tenant));
            return postings == null ? List.of() : List.of(new Chunks.Chunk(block, postings));
        }
    }
}
