package dev.tollgate.server.usage;

import java.nio.file.Path;

/** All that is kept in one folder. */
final class Store {
    final Tables tables;
    final PostingCodec codec;
    final Blocks blocks;
    final Shelves shelves;
    final SheetTable sheets;
    final PostingTable postings;

    private Store(Tables tables, Sizes sizes) {
        this.tables = tables;
        Words words = new Words(tables.sums);
        codec = new PostingCodec(words);
        blocks = new Blocks(tables.sums);
        shelves = new Shelves(tables.sums);
        sheets = new SheetTable(tables.sums, words);
        postings = new PostingTable(tables.postings, sizes.keptForReports());
    }

    static Store open(Path folder, boolean anew, Sizes sizes) {
        Tables tables = new Tables(folder, anew);
        try {
            return new Store(tables, sizes);
        } catch (RuntimeException damage) {
            tables.close();
            throw damage;
        }
    }
}
