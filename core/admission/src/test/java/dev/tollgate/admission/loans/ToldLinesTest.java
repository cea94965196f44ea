package dev.tollgate.admission.loans;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.WholeGossip;
import dev.tollgate.admission.state.Receipts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation's estates are small, so their whole gossip is hardly paced. Here it is paced as for 5,000 lines. */
class ToldLinesTest {
    private static final int LINES = 40;

    private final long[] figures = new long[LINES];
    private final ToldLines told = new ToldLines(1);
    private final Receipts receipts = new Receipts();
    private final Map<Long, long[]> figuresByStamp = new HashMap<>();
    private long now;
    private long version = 1;
    private long receiversEpoch = 1;
    private Message.Gossip heard;
    private int taken;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void theReceiverHasTheSendersFiguresThroughLossRepeatsReorderingAndNewLeaders(long seed) {
        Random random = new Random(seed);
        told.resize(LINES);
        List<Message.Gossip> sent = new ArrayList<>();
        List<Message.Gossip> answered = new ArrayList<>();
        for (int step = 0; step < 5000; step++) {
            int line = random.nextInt(LINES);
            figures[line] = random.nextInt(3);
            told.mayHaveChanged(line);
            version += random.nextInt(300) == 0 ? 1 : 0;
            if (random.nextInt(100) == 0) {
                receiversEpoch++;
                heard = null;
            }
            sent.add(send());
            receive(oneOfTheLast(sent, random));
            answered.add(answer());
            receipts.hear(oneOfTheLast(answered, random), 1);
        }
        for (int step = 0; step < 20; step++) {
            receive(send());
            receipts.hear(answer(), 1);
        }
        assertThat(taken).isGreaterThan(500);
        assertThat(heard.asOwner().lent()).isEqualTo(figures);
        assertThat(send().asOwner().lines()).isEmpty();
    }

    private static Message.Gossip oneOfTheLast(List<Message.Gossip> all, Random random) {
        return all.get(Math.max(0, all.size() - 1 - random.nextInt(20)));
    }

    private Message.Gossip send() {
        now += 30_000;
        figuresByStamp.put(now, figures.clone());
        Receipts.Span span = receipts.next(now, version, 5000);
        ToldLines.Selection changed = told.select(span, line -> told.set(line, 0, figures[line]));
        return gossip(1, changed.column(0), changed.lines, span.since(), null);
    }

    private void receive(Message.Gossip gossip) {
        if ((heard == null || gossip.name().follows(heard.name())) && WholeGossip.canComplete(gossip, heard)) {
            heard = WholeGossip.complete(gossip, heard);
            taken++;
            assertThat(heard.asOwner().lent()).isEqualTo(figuresByStamp.get(gossip.stamp()));
        }
    }

    private Message.Gossip answer() {
        return gossip(
                receiversEpoch, new long[0], null, null, heard == null ? null : new Message.Sent(1, heard.stamp()));
    }

    private Message.Gossip gossip(long epoch, long[] column, int[] lines, Long since, Message.Sent receipt) {
        Message.Offer offer = new Message.Offer(column, column, column, null, null, null, null, column, null, lines);
        Message.Demand demand =
                new Message.Demand(new long[0], new long[0], new boolean[0], null, null, null, null, null);
        return new Message.Gossip(
                0,
                epoch,
                now,
                version,
                null,
                List.of(),
                offer,
                demand,
                new double[0],
                null,
                null,
                null,
                null,
                since,
                receipt,
                null);
    }
}
