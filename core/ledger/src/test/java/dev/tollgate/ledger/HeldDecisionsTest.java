package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Holder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldDecisionsTest {
    private static final Entry TICK = new Entry.Tick(Ledger.MAX_TICK_MS);

    /** Its bytes are the number of the decision, which it keeps. */
    private static final class CountingHistory implements History, DecisionCodec {
        final MemoryHistory all = new MemoryHistory();
        final List<Decided> packed = new ArrayList<>();
        int bytesEach = Integer.BYTES;
        int unpacked;

        @Override
        public void append(Event event) {
            all.append(event);
        }

        @Override
        public Decided find(String id) {
            return all.find(id);
        }

        @Override
        public DecisionCodec codec() {
            return this;
        }

        @Override
        public byte[] pack(Decided admitted) {
            packed.add(admitted);
            return ByteBuffer.allocate(bytesEach).putInt(packed.size() - 1).array();
        }

        @Override
        public Decided unpack(byte[] bytes) {
            unpacked++;
            return packed.get(ByteBuffer.wrap(bytes).getInt());
        }

        List<String> packedIds() {
            return packed.stream().map(decided -> decided.decision().id()).toList();
        }
    }

    private final Snapshot founded = new TwoCells(FeatureLevel.LATEST).ledger.snapshot();
    private final CountingHistory history = new CountingHistory();
    private final Ledger plain = new Ledger(founded, new MemoryHistory());
    private Ledger ledger = new Ledger(founded, history);
    private long seq;

    @Test
    void onlyALeaseThatLastsIsPackedAndItsAnswersStayTheSame() {
        lead(admit("long"), admit("short"), TICK);
        lead(new Entry.Complete("short", null));
        assertThat(history.packedIds()).isEmpty();
        lead(TICK);
        assertThat(history.packedIds()).containsExactly("long");

        lead(new Entry.Renew("long"), admit("long"), new Entry.Complete("long", null));
        assertThat(history.unpacked).isEqualTo(3);
    }

    @Test
    void whileMostLeasesLastEachIsPackedAtOnce() {
        lead(admit("a"), TICK, TICK);
        lead(admit("b"));
        assertThat(history.packedIds()).containsExactly("a", "b");
        assertThat(history.unpacked).isZero();

        lead(new Entry.Complete("b", null));
        lead(admit("c"));
        assertThat(history.packedIds()).containsExactly("a", "b");
        assertThat(history.unpacked).isOne();
    }

    @Test
    void aFloodIsPackedBeforeItsTime() {
        lead(IntStream.range(0, HeldDecisions.MOST_UNPACKED + 2)
                .mapToObj(number -> admit("q" + number))
                .toArray(Entry[]::new));
        assertThat(history.packedIds()).containsExactly("q0", "q1");
    }

    @Test
    void aHugeQueryIsNeverUnpackedForAnAnswer() {
        history.bytesEach = HeldDecisions.MOST_PACKED_BYTES + 1;
        lead(admit("a"), TICK, TICK);
        lead(new Entry.Renew("a"), TICK);
        assertThat(history.packedIds()).containsExactly("a");
        assertThat(history.unpacked).isZero();
    }

    @Test
    void aFollowerUnpacksNothingAndStillTellsHoldersApart() {
        follow(named("a"), named("b"), admit("c"), TICK, TICK);
        follow(
                new Entry.Renew("a"),
                new Entry.RenewGroup("g", new GroupRound(1, List.of("c"), List.of()), true),
                new Entry.Complete("a", null, "another"),
                new Entry.Complete("b", null, "ann"),
                new Entry.Cancel("c"));
        assertThat(history.packedIds()).containsExactly("a", "b", "c");
        assertThat(history.unpacked).isZero();
        assertThat(ledger.snapshot().leases())
                .extracting(Snapshot.HeldLease::id)
                .containsExactly("a");
        lead(new Entry.Complete("a", null, "ann"));
    }

    @Test
    void aRestoredLeaseIsPackedOnceItHasBeenRead() {
        lead(named("a"));
        ledger = new Ledger(ledger.snapshot(), history);
        follow(new Entry.Complete("a", null, "another"), TICK, TICK);
        assertThat(history.packedIds()).containsExactly("a");
    }

    private static Entry.Admit admit(String id) {
        return TwoCells.admit(id, "fra", 0.001, 10, null, 0);
    }

    private static Entry named(String id) {
        return new Entry.Admit(Holder.named(admit(id).query(), "ann"), admit(id).decision());
    }

    private void lead(Entry... entries) {
        Batch batch = new Batch(9, seq++, 0, List.of(entries));
        Applied expected = plain.apply(batch);
        Applied applied = ledger.apply(batch);
        assertThat(applied.outcomes()).isEqualTo(expected.outcomes()).noneMatch(Outcome.Refused.class::isInstance);
        assertThat(applied.released()).isEqualTo(expected.released());
        assertThat(ledger.digest()).isEqualTo(plain.digest());
    }

    private void follow(Entry... entries) {
        Batch batch = new Batch(9, seq++, 0, List.of(entries));
        assertThat(ledger.follow(batch).tally())
                .isEqualTo(plain.apply(batch).books().tally());
        assertThat(ledger.digest()).isEqualTo(plain.digest());
    }
}
