package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.RecordLayout;
import dev.tollgate.formats.TextPool;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A batch, and its bytes in the log. They are Smile below feature level 5, and packed from then on. A stored format.
 *
 * <pre>
 * batch = PACKED epoch seq timeMs page...
 * page  = pool count entry...
 * entry = kind [query decision] the-other-fields
 * </pre>
 *
 * The history copies each query and decision from these bytes, with the pool of its page. Pages are small so that
 * reading one old decision does not take reading its whole batch.
 */
public final class EncodedBatch {
    static final int PAGE_BYTES = 16 << 10;

    /** The first byte. Smile begins with a colon, and the pieces of a large batch with 1 to 3. */
    private static final int PACKED = 4;

    private static final int SMILE = 0;
    private static final int ADMIT = 1;
    private static final int REJECT = 2;
    private static final int FIRST_PLAIN = 3;

    private static final RecordLayout<Entry.Admit> ADMIT_REST =
            RecordLayout.without(Entry.Admit.class, "query", "decision");
    private static final RecordLayout<Entry.Reject> REJECT_REST =
            RecordLayout.without(Entry.Reject.class, "query", "decision");

    /** The other frequent entries. Their places are their kinds. All the rest stay Smile. */
    private static final List<Plain<?>> PLAIN = List.of(
            new Plain<>(Entry.Complete.class),
            new Plain<>(Entry.Renew.class),
            new Plain<>(Entry.Read.class),
            new Plain<>(Entry.Cancel.class),
            new Plain<>(Entry.Pin.class),
            new Plain<>(Entry.Tick.class),
            new Plain<>(Entry.Lent.class),
            new Plain<>(Entry.Returned.class),
            new Plain<>(Entry.RenewGroup.class));

    private record Plain<T extends Record & Entry>(Class<T> type, RecordLayout<T> layout) {
        Plain(Class<T> type) {
            this(type, RecordLayout.of(type));
        }

        void write(Packer out, Entry entry) {
            layout.write(out, type.cast(entry));
        }
    }

    /** Where a query and its decision are in the bytes, and the number of their page. */
    record Slice(Query query, Decision decision, int page, int from, int to) {}

    private final Batch batch;
    private final byte[] bytes;
    private final List<byte[]> pools = new ArrayList<>();
    private final List<Slice> slices = new ArrayList<>();

    public static EncodedBatch packed(Batch batch) {
        return new EncodedBatch(batch, true);
    }

    /** As replicas of every release can read it. */
    public static EncodedBatch smile(Batch batch) {
        return new EncodedBatch(batch, false);
    }

    public static EncodedBatch read(byte[] bytes) {
        return new EncodedBatch(bytes);
    }

    private EncodedBatch(Batch batch, boolean packed) {
        this.batch = batch;
        bytes = packed ? pack(batch) : Binary.encode(batch);
    }

    private EncodedBatch(byte[] bytes) {
        this.bytes = bytes;
        batch = bytes[0] == PACKED ? unpack(new Unpacker(bytes, 1)) : Binary.decode(bytes, Batch.class);
    }

    public Batch batch() {
        return batch;
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    /** In the order of the entries. None if the batch is Smile. */
    List<Slice> slices() {
        return slices;
    }

    byte[] poolOf(int page) {
        return pools.get(page);
    }

    private byte[] pack(Batch whole) {
        Packer out = new Packer();
        out.count(PACKED);
        out.count(whole.epoch());
        out.count(whole.seq());
        out.count(whole.timeMs());
        Packer page = new Packer();
        for (Iterator<Entry> entries = whole.entries().iterator(); entries.hasNext(); page.clear()) {
            TextPool.Builder pool = new TextPool.Builder();
            int firstSlice = slices.size();
            int count = 0;
            for (; entries.hasNext() && page.size() + pool.sizeBytes() < PAGE_BYTES; count++) {
                pack(page, pool, entries.next());
            }
            pools.add(pool.toBytes());
            out.blob(pools.get(pools.size() - 1));
            out.count(count);
            int start = out.size();
            slices.subList(firstSlice, slices.size())
                    .replaceAll(at -> new Slice(at.query, at.decision, at.page, start + at.from, start + at.to));
            out.append(page);
        }
        return out.toBytes();
    }

    private void pack(Packer out, TextPool.Builder pool, Entry entry) {
        if (entry instanceof Entry.Admit admit) {
            out.count(ADMIT);
            pack(out, pool, admit.query(), admit.decision());
            ADMIT_REST.write(out, admit);
            return;
        }
        if (entry instanceof Entry.Reject reject) {
            out.count(REJECT);
            pack(out, pool, reject.query(), reject.decision());
            REJECT_REST.write(out, reject);
            return;
        }
        for (int at = 0; at < PLAIN.size(); at++) {
            if (PLAIN.get(at).type.isInstance(entry)) {
                out.count(FIRST_PLAIN + (long) at);
                PLAIN.get(at).write(out, entry);
                return;
            }
        }
        out.count(SMILE);
        out.blob(Binary.encode(entry));
    }

    private void pack(Packer out, TextPool.Builder pool, Query query, Decision decision) {
        int from = out.size();
        new PackedDecision(query, decision).write(out, pool);
        slices.add(new Slice(query, decision, pools.size(), from, out.size()));
    }

    private Batch unpack(Unpacker in) {
        long epoch = in.count();
        long seq = in.count();
        long timeMs = in.count();
        List<Entry> entries = new ArrayList<>();
        while (in.hasMore()) {
            byte[] texts = in.blob();
            TextPool pool = new TextPool(texts);
            for (long left = in.count(); left > 0; left--) {
                entries.add(unpack(in, pool));
            }
            pools.add(texts);
        }
        return new Batch(epoch, seq, timeMs, entries);
    }

    private Entry unpack(Unpacker in, TextPool pool) {
        int kind = (int) in.count();
        if (kind == SMILE) {
            return Binary.decode(in.blob(), Entry.class);
        }
        if (kind >= FIRST_PLAIN) {
            return PLAIN.get(kind - FIRST_PLAIN).layout.read(in);
        }
        int from = in.position();
        PackedDecision read = PackedDecision.read(in, pool, kind == ADMIT);
        slices.add(new Slice(read.query(), read.decision(), pools.size(), from, in.position()));
        return kind == ADMIT
                ? ADMIT_REST.read(in, read.query(), read.decision())
                : REJECT_REST.read(in, read.query(), read.decision());
    }
}
