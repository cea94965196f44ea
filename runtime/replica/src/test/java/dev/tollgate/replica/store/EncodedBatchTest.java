package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.replica.Samples;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EncodedBatchTest {
    private static final Query QUERY = Query.of("q", 2, List.of(Input.of(List.of("a"), 1, 3)));
    private static final Decision.Admission ADMISSION = new Decision.Admission(
            "q",
            new Placement(
                    List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of("a"))),
                    new Placement.Reserved(Map.of("a", 3000L), Map.of()),
                    0.5),
            0.25,
            1);
    private static final Decision.Rejection REJECTION =
            new Decision.Rejection("q", "full", true, 2.0, List.of(new Decision.Blocker("a", 3, 1)), "No.");
    private static final Actual ACTUAL = new Actual(1.0, 2.0, Map.of("a>b", 3L), 4.0);
    private static final List<Entry> PACKED = List.of(
            new Entry.Admit(QUERY, ADMISSION, Map.of("a", 5L), null),
            new Entry.Reject(QUERY, REJECTION),
            new Entry.Read("q"),
            new Entry.Renew("q"),
            new Entry.Complete("q", ACTUAL),
            new Entry.Cancel("q"),
            new Entry.Pin("q", 9));

    @Test
    void everyEntryComesBackAtEitherLevel() {
        List<Entry> others = List.of(
                new Entry.Admit(QUERY.withReplaces("p").withFinishWithinS(9.0), ADMISSION),
                new Entry.Admit(QUERY, ADMISSION, null, Claims.of(1, 2)),
                new Entry.Admit(QUERY.withId("other"), ADMISSION),
                new Entry.Complete("q", null),
                new Entry.Tick(200),
                new Entry.Barrier(),
                new Entry.Amend(Samples.charter(3)));
        Batch batch = new Batch(
                7, 8, 9, Stream.concat(others.stream(), PACKED.stream()).toList());

        for (int level : List.of(FeatureLevel.ONE, FeatureLevel.TWO)) {
            Batch read =
                    EncodedBatch.read(EncodedBatch.of(batch, level).bytes()).batch();
            // Claims are arrays, which are never equal.
            assertThat(Binary.encode(read)).isEqualTo(Binary.encode(batch));
        }
    }

    @Test
    void theLastReleaseCanReadItUntilTheLevelRises() {
        Batch batch = new Batch(7, 8, 9, PACKED);
        assertThat(Binary.decode(EncodedBatch.of(batch, FeatureLevel.ONE).bytes(), Batch.class))
                .isEqualTo(batch);
    }

    @Test
    void aNewFieldOfAPackedRecordNeedsAPlaceInItsLayout() {
        assertThat(Stream.concat(PACKED.stream(), Stream.of(ADMISSION, REJECTION, ACTUAL, release()))
                        .map(packed -> packed.getClass().getRecordComponents().length))
                .containsExactly(4, 2, 1, 1, 2, 1, 2, 4, 6, 4, 5);
    }

    /** Stored data has these bytes. */
    @Test
    void theLayoutsStayTheSame() {
        EventPage.Builder page = new EventPage.Builder();
        page.add(release(), null);

        assertThat(HexFormat.of()
                        .formatHex(EncodedBatch.of(new Batch(7, 8, 9, PACKED), FeatureLevel.TWO)
                                .bytes()))
                .isEqualTo("500708090701c500a400017140bfe0030764656661756c7400000000c07c00000100010161bfe003c010000100"
                        + "000196000100bfe0030161010161010161010161b81700bfc003bfa003bfe003010101610502b800a400017140"
                        + "bfe0030764656661756c7400000000c07c00000100010161bfe003c01000010000000466756c6c010140010161"
                        + "0301034e6f2e03017104017105017101900001bfe0030140010103613e620301c02006017107017109");
        assertThat(HexFormat.of().formatHex(page.take()))
                .isEqualTo("50030180cab5ee010294000171020101bfe0030140010103613e620301c020");
    }

    private static Event release() {
        return new Event.Release(3, Instant.ofEpochMilli(1500), "q", Lease.State.EXPIRED, ACTUAL);
    }
}
