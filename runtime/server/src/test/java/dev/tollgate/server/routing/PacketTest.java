package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Recipient;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacketTest {
    private static final Recipient TO = Recipient.replica("prod", "eu-replica-1", "eu", -7);
    private static final Query QUERY = Query.of("q@fra", 60, List.of(Input.of(List.of("fra"), 1, 4)));
    private static final List<Envelope> ENVELOPES = List.of(
            new Envelope.Tell(new Message.Probe("eu-replica-1", 1, 2, List.of("iad"))),
            new Envelope.Ask(0, 1, new Request.Submit(QUERY, 500), null, new Envelope.Commit(0, 1, 2, 3, -7), 3),
            new Envelope.Reply(0, 1, new Answer.Unknown("q@fra"), null),
            new Envelope.Declined(0, 1, "eu-replica-1", "It does not lead."),
            new Envelope.WhoLeads("fra-agent-1", 3, null, null, 1, false),
            new Envelope.Leads(0, "eu-replica-1", true, null, null));
    private static final List<Packet> ADDRESSED =
            ENVELOPES.stream().map(one -> new Packet(TO, "fra-agent-1", one)).toList();

    @Test
    void everyKindOfEnvelopeKeepsItsAddress() {
        assertThat(Binary.decodeRun(frameOf(ADDRESSED), Packet.class)).isEqualTo(ADDRESSED);
    }

    @Test
    void theLastReleaseReadsAPacketAsItsEnvelope() {
        assertThat(Binary.decodeRun(frameOf(ADDRESSED), Envelope.class)).isEqualTo(ENVELOPES);
    }

    @Test
    void anEnvelopeOfTheLastReleaseIsAPacketWithNoAddress() {
        List<Packet> bare = ENVELOPES.stream().map(one -> new Packet(null, one)).toList();

        assertThat(Binary.decodeRun(frameOf(ENVELOPES), Packet.class)).isEqualTo(bare);
        assertThat(frameOf(bare)).isEqualTo(frameOf(ENVELOPES));
    }

    private static byte[] frameOf(List<?> messages) {
        return Binary.encodeRun(new ArrayDeque<>(messages)::poll, Integer.MAX_VALUE);
    }
}
