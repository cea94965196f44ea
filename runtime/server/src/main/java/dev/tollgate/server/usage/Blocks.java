package dev.tollgate.server.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Usage;
import java.util.ArrayList;
import java.util.List;

/** Where each block of the history ends, and the changes of parents in them. */
final class Blocks {
    /** They count from 1. The hash of its last event tells whether it is of this history. */
    record Block(long number, Meter.Mark end, int lastEventHash) {
        static final Block NONE = new Block(0, Meter.Mark.START, 0);
    }

    private final Tables.Table table;

    Blocks(Tables.Table table) {
        this.table = table;
    }

    Block lastBefore(long timeMs) {
        Tables.Entry entry =
                table.floor(Tables.key(Tables.BLOCK_BY_TIME), Tables.key(Tables.BLOCK_BY_TIME, Math.max(0, timeMs), 0));
        return entry == null ? Block.NONE : numbered(Tables.lastNumber(entry.key()));
    }

    Block numbered(long number) {
        byte[] key = Tables.key(Tables.BLOCK_BY_NUMBER, number);
        return number == 0
                ? Block.NONE
                : Binary.decode(requireNonNull(table.floor(key, key)).value(), Block.class);
    }

    void add(Block block, List<Usage.Parents> newParents) {
        table.put(Tables.key(Tables.BLOCK_BY_TIME, block.end.timeMs(), block.number), new byte[0]);
        table.put(Tables.key(Tables.BLOCK_BY_NUMBER, block.number), Binary.encode(block));
        newParents.forEach(parents -> table.put(Tables.key(Tables.PARENTS, parents.seq()), Binary.encode(parents)));
    }

    /** Every change of parents up to that event, in order. */
    List<Usage.Parents> parentsUpTo(long seq) {
        List<Usage.Parents> all = new ArrayList<>();
        byte[] prefix = Tables.key(Tables.PARENTS);
        table.scan(
                prefix,
                prefix,
                (key, value) -> Tables.lastNumber(key) <= seq && all.add(Binary.decode(value, Usage.Parents.class)));
        return all;
    }
}
