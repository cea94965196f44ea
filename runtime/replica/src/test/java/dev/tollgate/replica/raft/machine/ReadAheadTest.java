package dev.tollgate.replica.raft.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.replica.store.EncodedBatch;
import java.util.Collections;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private final ReadAhead reader = new ReadAhead();

    @Test
    void itGivesWhatTheBytesSayWhateverWasExpected() {
        assertThat(reader.read(bytes(1), bytes(2)).batch()).isEqualTo(batch(1));
        assertThat(reader.read(bytes(2), bytes(3)).batch()).isEqualTo(batch(2));
        assertThat(reader.read(bytes(7), ByteString.EMPTY).batch()).isEqualTo(batch(7));
        assertThat(reader.read(bytes(3), null).batch()).isEqualTo(batch(3));
    }

    @Test
    void aBadBatchFailsOnlyInItsTurnAndAsItWouldAlone() {
        ByteString cut = bytes(2).substring(0, bytes(2).size() - 1);
        assertThat(reader.read(bytes(1), cut).batch()).isEqualTo(batch(1));
        assertThatThrownBy(() -> reader.read(cut, null)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private static Batch batch(long seq) {
        return new Batch(1, seq, 0, Collections.nCopies(ReadAhead.LEAST_BYTES, new Entry.Renew("q")));
    }

    private static ByteString bytes(long seq) {
        return ByteString.copyFrom(EncodedBatch.packed(batch(seq)).bytes());
    }
}
