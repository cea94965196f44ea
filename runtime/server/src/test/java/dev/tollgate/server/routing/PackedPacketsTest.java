package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.testing.RandomRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
                            ask(Request.Get.class),
                            ask(Request.Cancel.class),
                            new Envelope.Spare(random.next(SpareMessage.Claims.class)),
                            new Envelope.Spare(random.next(SpareMessage.Offers.class)),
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
    void packetsThatShareSomeOfTheirFieldsArriveAsTheyLeft() {
        Random choice = new Random(2);
        for (int round = 0; round < 100; round++) {
            List<Packet.Header> headers = List.of(random.next(Packet.Header.class), random.next(Packet.Header.class));
            Envelope.Commit[] commits = {null, random.next(Envelope.Commit.class), random.next(Envelope.Commit.class)};
            Envelope.InForce[] inForce = {null, random.next(Envelope.InForce.class)};
            List<Packet> sent = new ArrayList<>();
            for (int call = 0; call < 300; call++) {
                int cell = choice.nextInt(8) / 7;
                Envelope.Commit commit = commits[Math.max(0, choice.nextInt(9) - 6)];
                Envelope envelope = switch (choice.nextInt(7)) {
                    case 0, 1, 2 ->
                        new Envelope.Ask(
                                cell,
                                call,
                                random.next(Request.Complete.class),
                                null,
                                commit,
                                4 + choice.nextInt(2),
                                choice.nextBoolean());
                    case 3, 4, 5 ->
                        new Envelope.Reply(
                                cell,
                                call,
                                choice.nextInt(5) == 0
                                        ? random.next(Answer.Unknown.class)
                                        : random.next(Answer.Recorded.class),
                                null,
                                commit,
                                inForce[choice.nextInt(2)]);
                    default -> new Envelope.Tell(random.next(Message.Echo.class));
                };
                sent.add(new Packet(headers.get(choice.nextInt(4) / 3), envelope, true));
            }

            List<Packet> arrived = new ArrayList<>();
            for (ArrayDeque<Packet> queue = new ArrayDeque<>(sent); !queue.isEmpty(); ) {
                arrived.addAll(Binary.decodeRun(Binary.encodeRun(queue::poll, 20_000), Packet.class));
            }

            assertThat(arrived)
                    .map(packet -> List.of(packet.header(), packet.envelope()))
                    .isEqualTo(sent.stream()
                            .map(packet -> List.of(packet.header(), packet.envelope()))
                            .toList());
        }
    }

    @Test
    void aBatchSendsItsAddressOnce() {
        Packet.Header header = new Packet.Header(Recipient.replica("c".repeat(32), "node", "cell", 7), "agent", null);
        Envelope.Commit seen = new Envelope.Commit(0, 1, 1_000_000, 1L << 60, 1L << 60);
        ArrayDeque<Packet> batch = new ArrayDeque<>();
        for (int call = 0; call < 100; call++) {
            batch.add(new Packet(header, new Envelope.Ask(0, call, new Request.Renew("q"), null, seen, 5), true));
        }

        assertThat(Binary.encodeRun(batch::poll, Integer.MAX_VALUE)).hasSizeLessThan(100 * 10);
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
