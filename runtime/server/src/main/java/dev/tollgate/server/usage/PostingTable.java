package dev.tollgate.server.usage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The postings of the blocks that some shelf or report has yet to sum. They are in the order of a <em>group</em> of blocks,
 * the tenant and the block. So new blocks never make RocksDB rewrite older groups, and a tenant's postings take few reads.
 */
final class PostingTable {
    private static final int GROUP_BLOCKS = 16;
    private static final byte[] ANY = {};

    /** It follows every tenant's name. */
    private static final byte[] END = {-1};

    private final Tables.Table table;
    private final Duration keptForReports;

    /** By group, when a report last needed it. */
    private final Map<Long, Long> neededAtNanos = new HashMap<>();

    PostingTable(Tables.Table table, Duration keptForReports) {
        this.table = table;
        this.keptForReports = keptForReports;
    }

    void put(OpenBlock block) {
        byte[] group = Tables.key(ANY, groupOf(block.number));
        block.forEachChunk((tenant, chunk) -> table.put(Tables.key(Names.join(group, tenant), block.number), chunk));
        table.put(presence(block.number), ANY);
    }

    boolean has(long block) {
        byte[] key = presence(block);
        return Arrays.equals(key, table.ceilingKey(ANY, key));
    }

    /** The blocks after {@code after}, up to {@code last}. */
    Chunks between(long after, long last) {
        List<Group> groups = new ArrayList<>();
        for (long group = groupOf(after + 1); last > after && group <= groupOf(last); group++) {
            groups.add(new Group(group));
        }
        return new Chunks() {
            @Override
            public @Nullable String tenantAfter(@Nullable String tenant) {
                byte[] after = Tables.key(Names.of(tenant), -1);
                return groups.stream()
                        .map(group -> group.ceiling(after))
                        .filter(key -> !Arrays.equals(key, END))
                        .min(Arrays::compareUnsigned)
                        .map(key -> Names.text(key, 0))
                        .orElse(null);
            }

            @Override
            public int parts() {
                return groups.size();
            }

            @Override
            public List<Chunk> read(String tenant, int part) {
                List<Chunk> chunks = new ArrayList<>();
                Group group = groups.get(part);
                byte[] name = Names.of(tenant);
                if (Arrays.mismatch(name, group.ceiling(name)) == name.length) {
                    byte[] prefix = Names.join(group.prefix, name);
                    table.scan(
                            prefix,
                            Tables.key(prefix, after + 1),
                            (key, chunk) -> Tables.lastNumber(key) <= last
                                    && chunks.add(new Chunk(Tables.lastNumber(key), chunk)));
                }
                return chunks;
            }
        };
    }

    /** A rare tenant is in few groups. So each remembers its last seek, which spares it those for the tenants that it lacks. */
    private final class Group {
        final byte[] prefix;
        private byte[] sought = END;
        private byte[] found = END;

        Group(long number) {
            prefix = Tables.key(ANY, number);
        }

        /** Both keys are without the prefix. */
        byte[] ceiling(byte[] key) {
            if (Arrays.compareUnsigned(key, sought) < 0 || Arrays.compareUnsigned(key, found) > 0) {
                byte[] whole = table.ceilingKey(prefix, Names.join(prefix, key));
                sought = key;
                found = whole == null ? END : Arrays.copyOfRange(whole, prefix.length, whole.length);
            }
            return found;
        }
    }

    /** A report comes back for each page, and until its postings have been made again. */
    void keepForReport(long after, long last) {
        for (long group = groupOf(after + 1); last > after && group <= groupOf(last); group++) {
            neededAtNanos.put(group, System.nanoTime());
        }
    }

    /** Deletes the whole groups up to that block which no report has needed of late. */
    void dropThrough(long block) {
        neededAtNanos.values().removeIf(nanos -> System.nanoTime() - nanos >= keptForReports.toNanos());
        long end = groupOf(block + 1);
        for (long group = storedFrom(0); group < end; ) {
            long first = group;
            long kept = neededAtNanos.keySet().stream()
                    .filter(needed -> needed >= first)
                    .reduce(end, Math::min);
            if (kept > first) {
                table.delete(Tables.key(ANY, first), Tables.key(ANY, kept));
            }
            group = storedFrom(kept + 1);
        }
    }

    private long storedFrom(long group) {
        byte[] key = table.ceilingKey(ANY, Tables.key(ANY, group));
        return key == null ? Long.MAX_VALUE : ByteBuffer.wrap(key).getLong();
    }

    /** Blocks count from 1. */
    private static long groupOf(long block) {
        return (block - 1) / GROUP_BLOCKS;
    }

    private static byte[] presence(long block) {
        return Tables.key(prefix(groupOf(block), null), block);
    }

    private static byte[] prefix(long group, @Nullable String tenant) {
        return Names.join(Tables.key(ANY, group), Names.of(tenant));
    }
}
