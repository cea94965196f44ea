package dev.tollgate.server.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.usage.Change;
import dev.tollgate.ledger.usage.Holding;
import dev.tollgate.ledger.usage.Posting;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Postings and holdings as bytes. A <em>chunk</em> is one tenant's postings in one block. A release repeats the bytes of its
 * admission from the lease to the last hold, so that compression makes little of it.
 *
 * <pre>
 * posting = (ms since the last, holds) leaseMs labels change... END
 * change  = (kind, which fields follow) fields
 * </pre>
 */
@SuppressWarnings("EnumOrdinal")
final class PostingCodec {
    private static final Posting.Holds[] HOLDS = Posting.Holds.values();
    private static final Change.Kind[] KINDS = Change.Kind.values();
    private static final int END = 0;
    private static final int KIND_MASK = 7;
    private static final int IN_TOTAL = 1 << 3;
    private static final int SITE = 1 << 4;
    private static final int AMOUNT = 1 << 5;
    private static final int LINK = 1 << 6;
    private static final int NAME = 1 << 7;
    private static final int FIRST = 1 << 8;
    private static final int SECOND = 1 << 9;

    private final Words words;
    private final Packer scratch = new Packer();

    PostingCodec(Words words) {
        this.words = words;
    }

    /** @param lastMs the time of the chunk's posting before, or 0 */
    void write(Packer out, Posting posting, long lastMs) {
        out.count((posting.timeMs() - lastMs) << 2 | posting.holds().ordinal());
        out.count(posting.leaseMs());
        writeLabels(out, posting.labels());
        writeChanges(out, posting.changes());
    }

    /** The postings have only the labels with wanted keys. */
    List<Posting> read(String tenant, byte[] chunk, Predicate<String> wantedKeys) {
        List<Posting> postings = new ArrayList<>();
        long timeMs = 0;
        for (Unpacker in = new Unpacker(chunk, 0); in.hasMore(); ) {
            long head = in.count();
            timeMs += head >> 2;
            long leaseMs = in.count();
            postings.add(new Posting(
                    tenant, readLabels(in, wantedKeys), timeMs, leaseMs, HOLDS[(int) head & 3], readChanges(in)));
        }
        return postings;
    }

    void write(Packer out, Holding holding) {
        out.text(holding.tenant());
        scratch.clear();
        writeLabels(scratch, holding.labels());
        out.count(scratch.size());
        out.append(scratch);
        out.count(holding.leaseMs());
        writeChanges(out, holding.holds());
        out.count(holding.needs().size());
        holding.needs().forEach((site, millicores) -> {
            words.write(out, site);
            out.count(millicores);
        });
    }

    Holding readHolding(Unpacker in) {
        return new Holding(in.text(), new PackedLabels(in.blob()), in.count(), readChanges(in), readNeeds(in));
    }

    private Map<String, Long> readNeeds(Unpacker in) {
        long count = in.count();
        Map<String, Long> needs = count == 0 ? Map.of() : new LinkedHashMap<>();
        for (; count > 0; count--) {
            needs.put(requireNonNull(words.read(in)), in.count());
        }
        return needs;
    }

    /** The labels of a holding are only copied into its postings, so they stay bytes. */
    final class PackedLabels extends AbstractList<Posting.Label> {
        private final byte[] bytes;

        private PackedLabels(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public Posting.Label get(int index) {
            return readLabels(new Unpacker(bytes, 0), key -> true).get(index);
        }

        @Override
        public int size() {
            return (int) new Unpacker(bytes, 0).count();
        }
    }

    private void writeLabels(Packer out, List<Posting.Label> labels) {
        if (labels instanceof PackedLabels packed) {
            out.append(packed.bytes, 0, packed.bytes.length);
            return;
        }
        out.count(labels.size());
        for (Posting.Label label : labels) {
            words.write(out, label.key());
            out.text(label.value());
        }
    }

    private List<Posting.Label> readLabels(Unpacker in, Predicate<String> wantedKeys) {
        int count = (int) in.count();
        List<Posting.Label> labels = new ArrayList<>();
        for (; count > 0; count--) {
            String key = requireNonNull(words.read(in));
            if (wantedKeys.test(key)) {
                labels.add(new Posting.Label(key, in.text()));
            } else {
                in.skipBlob();
            }
        }
        return labels;
    }

    private void writeChanges(Packer out, List<Change> changes) {
        for (Change change : changes) {
            int head = (change.kind().ordinal() + 1)
                    | (change.inTotal() ? IN_TOTAL : 0)
                    | (change.site() != null ? SITE : 0)
                    | (change.link() != null ? LINK : 0)
                    | (change.name() != null ? NAME : 0)
                    | (change.amount() != 0 ? AMOUNT : 0)
                    | (Double.isNaN(change.first()) ? 0 : FIRST)
                    | (Double.isNaN(change.second()) ? 0 : SECOND);
            out.count(head);
            if ((head & SITE) != 0) {
                words.write(out, change.site());
            }
            if ((head & LINK) != 0) {
                words.write(out, change.link());
            }
            if ((head & NAME) != 0) {
                words.write(out, change.name());
            }
            if ((head & AMOUNT) != 0) {
                out.count(change.amount());
            }
            if ((head & FIRST) != 0) {
                out.decimal(change.first());
            }
            if ((head & SECOND) != 0) {
                out.decimal(change.second());
            }
        }
        out.count(END);
    }

    private List<Change> readChanges(Unpacker in) {
        List<Change> changes = new ArrayList<>();
        for (int head = (int) in.count(); head != END; head = (int) in.count()) {
            changes.add(new Change(
                    KINDS[(head & KIND_MASK) - 1],
                    (head & IN_TOTAL) != 0,
                    (head & SITE) != 0 ? words.read(in) : null,
                    (head & LINK) != 0 ? words.read(in) : null,
                    (head & NAME) != 0 ? words.read(in) : null,
                    (head & AMOUNT) != 0 ? in.count() : 0,
                    (head & FIRST) != 0 ? in.decimal() : Double.NaN,
                    (head & SECOND) != 0 ? in.decimal() : Double.NaN));
        }
        return changes;
    }
}
