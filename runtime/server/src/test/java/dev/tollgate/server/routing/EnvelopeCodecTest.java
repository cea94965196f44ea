package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EnvelopeCodecTest {
    private static final Query QUERY = Query.of("q@fra", 2, List.of(Input.of(List.of("fra"), 1, 3)));
    private static final Decision ADMISSION = new Decision.Admission(
            "q@fra",
            new Placement(
                    List.of(new Placement.Part(0, 1, "fra", List.of("fra"), List.of("fra", "ams"))),
                    new Placement.Reserved(Map.of("fra", 3000L), Map.of("fra>ams", 7L)),
                    0.25),
            0.3,
            1);

    private final EnvelopeCodec codec = new EnvelopeCodec();

    @BeforeEach
    void allowPacking() {
        codec.useLevel(FeatureLevel.TWO);
    }

    @Test
    void anyMixtureComesBackWholeAndInOrder() {
        Random random = new Random(7);
        for (int trial = 0; trial < 200; trial++) {
            List<Envelope> sent = new ArrayList<>(samples());
            Collections.shuffle(sent, random);
            List<Envelope> received = new ArrayList<>();
            int enoughBytes = 1 + random.nextInt(2000);
            for (Queue<Envelope> queue = new ArrayDeque<>(sent); !queue.isEmpty(); ) {
                received.addAll(codec.decode(codec.encode(queue::poll, enoughBytes)));
            }
            assertThat(received).isEqualTo(sent);
        }
    }

    @Test
    void belowTheFeatureLevelItSendsOnlyWhatTheLastReleaseReads() {
        codec.useLevel(FeatureLevel.ONE);
        byte[] frame = codec.encode(new ArrayDeque<>(samples())::poll, Integer.MAX_VALUE);

        assertThat(Binary.decodeRun(frame, Envelope.class)).isEqualTo(samples());
    }

    @Test
    void aLayoutHasEveryFieldOfItsMessage() {
        Map<Class<?>, Integer> packedFields = Map.of(
                Envelope.Ask.class, 5,
                Envelope.Reply.class, 5,
                Request.Submit.class, 3,
                Request.Complete.class, 2,
                Message.Probe.class, 5,
                Message.Crossing.class, 4,
                Message.Echo.class, 6,
                Lease.class, 3);
        packedFields.forEach((type, count) -> assertThat(type.getRecordComponents())
                .as("PackedEnvelopes must pack a new field of " + type)
                .hasSize(count));
    }

    @Test
    void aFrameEndsOnceItIsFull() {
        Queue<Envelope> queue =
                new ArrayDeque<>(Collections.nCopies(1000, samples().get(0)));

        assertThat(codec.encode(queue::poll, 1000).length).isBetween(1000, 1200);
    }

    @Test
    void aDamagedFrameIsRefused() {
        byte[] frame = codec.encode(new ArrayDeque<>(samples().subList(0, 1))::poll, 1000);

        assertThatThrownBy(() -> codec.decode(Arrays.copyOf(frame, frame.length - 5)))
                .isInstanceOf(RuntimeException.class);
        assertThatThrownBy(() -> codec.decode(new byte[] {frame[0], 99, 0, 0})).hasMessageContaining("unknown kind");
    }

    private static List<Envelope> samples() {
        List<Answer> answers = new ArrayList<>(List.of(
                Answer.OVERLOADED,
                new Answer.Unknown("q"),
                new Answer.Conflict(new QueryRecord(
                        new Decision.Rejection(
                                "r", "congested", true, 2.5, List.of(new Decision.Blocker("fra", 9, 1)), "Full."),
                        null))));
        for (Lease.State state : Lease.State.values()) {
            answers.add(new Answer.Recorded(new QueryRecord(ADMISSION, new Lease(state, 29.5, List.of("fra")))));
        }
        List<Envelope> samples = new ArrayList<>();
        for (Request request : List.of(
                new Request.Submit(QUERY.withReplaces("p").withFinishWithinS(9.0), 10_000),
                new Request.Submit(QUERY, 2, 1_000_000_000_000L),
                new Request.Quote(QUERY),
                new Request.Get("a"),
                new Request.Renew("b"),
                new Request.Complete("c", null),
                new Request.Complete("d", new Actual(1.5, 2.5, Map.of("a>b", 3L), 4.5)),
                new Request.Cancel("e"))) {
            samples.add(new Envelope.Ask(3, samples.size(), request, null, commit(samples.size())));
        }
        for (Answer answer : answers) {
            samples.add(new Envelope.Reply(3, samples.size(), answer, null, commit(samples.size())));
        }
        samples.add(new Envelope.Declined(3, 99, "eu-1", "It does not lead."));
        samples.add(new Envelope.Ask(3, 98, new Request.Sync(), new Envelope.EventRange(4, 5), null));
        samples.add(new Envelope.Tell(new Message.Probe("eu-1", 1, -2, List.of("ams", "lon"))));
        samples.add(new Envelope.Tell(new Message.Crossing("eu-1", 3, 4, "fra")));
        samples.add(new Envelope.Tell(new Message.Echo(5, 6, "fra", "ams", Long.MAX_VALUE, new ClockReading(-7, 8))));
        return samples;
    }

    private static Envelope.Commit commit(int number) {
        return number % 3 == 2 ? null : new Envelope.Commit(3, 5, number % 3 - 1);
    }
}
