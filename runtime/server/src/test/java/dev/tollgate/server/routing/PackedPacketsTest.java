package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testing.RandomRecords;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedPacketsTest {
    private final RandomRecords random = new RandomRecords(1);

    @Test
    void everyFieldOfEveryPackedKindArrivesBesidePacketsOfOtherKinds() {
        for (int round = 0; round < 300; round++) {
            List<Packet> packed = Stream.of(
                            ask(Request.Submit.class),
                            ask(Request.Complete.class),
                            ask(Request.Renew.class),
                            reply(Answer.Recorded.class),
                            new Envelope.Tell(random.next(Message.Echo.class)),
                            new Envelope.Tell(random.next(Message.Probe.class)),
                            new Envelope.Tell(random.next(Message.Crossing.class)))
                    .map(envelope -> new Packet(random.next(Packet.Header.class), envelope, true))
                    .toList();
            Packet other = new Packet(random.next(Packet.Header.class), reply(Answer.Unknown.class), true);
            ArrayDeque<Packet> frame = new ArrayDeque<>(packed);
            frame.add(other);

            List<Packet> arrived = Binary.decodeRun(Binary.encodeRun(frame::poll, Integer.MAX_VALUE), Packet.class);

            assertThat(arrived.subList(0, packed.size())).isEqualTo(packed);
            assertThat(arrived).last().isEqualTo(new Packet(other.header(), other.envelope()));
        }
    }

    @Test
    void everyFieldOfGossipArrives() {
        ClusterConfig config = ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 1)), List.of()));
        for (int round = 0; round < 300; round++) {
            Message.Gossip gossip = random.next(Message.Gossip.class, 1, 2L, 3L, 4L, round % 2 == 0 ? config : null);
            Packet packet = new Packet(random.next(Packet.Header.class), new Envelope.Tell(gossip), true);

            assertThat(Binary.decode(Binary.encode(packet), Packet.class))
                    .usingRecursiveComparison()
                    // As a record compares them. The default finds NaN unequal to itself.
                    .withEqualsForType(Double::equals, Double.class)
                    .withEqualsForType(Float::equals, Float.class)
                    .isEqualTo(packet);
        }
    }

    private Envelope ask(Class<? extends Request> type) {
        return random.next(Envelope.Ask.class, 3, 1L << 40, random.next(type), null);
    }

    private Envelope reply(Class<? extends Answer> type) {
        return random.next(Envelope.Reply.class, 3, 1L << 40, random.next(type), null);
    }
}
