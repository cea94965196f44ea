package dev.tollgate.admission.cells;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** eu's site moves to na, whose ledger this is. The third cell is ap. */
class HandoverTest {
    private static final int EU = 1;
    private static final int AP = 2;

    private final Ledger ledger = new Ledger(
            Snapshot.founding(
                    ClusterConfig.found(new Topology(
                            Stream.of("na", "eu", "ap")
                                    .map(region -> new Site(region + 1, region, 1, 8))
                                    .toList(),
                            List.of())),
                    0),
            new MemoryHistory());
    private final Map<Integer, Message.Gossip> heard = new HashMap<>();
    private final List<String> fenced = new ArrayList<>();
    private long seq;

    /** Steps such as eu:5 and bound:5 are what a cell reports as its own use, and what ap reports for all cells. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        not every cell has the move             | move:60 eu:0                                    | ANNOUNCED  |
        the owner has not reported              | move:60 settle ap:0                             | DRAINING   |
        the owner answers for its borrowers     | move:60 settle eu:5 ap:3                        | DRAINING   | 5
        another cell knows a lower bound        | move:60 settle eu:5 bound:2                     | DRAINING   | 2
        a fenced owner's report is not used     | move:60 settle eu:0 fence move:60 ap:3 wait:61  | OUTWAITING |
        its leases have ended                   | fence move:60 settle ap:3 wait:62               | DRAINING   | 3
        each living cell must report            | fence move:60 settle wait:62                    | DRAINING   |
        the word is not about a later fence     | move:60 settle wait:100 fence ap:0 wait:999     | OUTWAITING |
        an owner that held nothing itself       | move:60 settle vacated fence ap:3               | DRAINING   | 3
        another cell has outwaited it           | fence move:86400 settle bound:0                 | OUTWAITING | 0
        a later move keeps what was known       | move:60 settle fence on bound:2                 | ANNOUNCED  | 2
        an unsettled move may be another one    | move:60 bound:2                                 | ANNOUNCED  |
        a shorter wait counts from then         | fence move:900 settle wait:99 move:60 ap:0 wait:61 | OUTWAITING |
        and ends                                | fence move:900 settle wait:99 move:60 ap:0 wait:62 | DRAINING | 0
        a later default changes nothing         | fence move:5 on settle ap:0 wait:7              | DRAINING   | 0
        an owner that has drained is forgotten  | move:86400 settle drained fence on settle       | DRAINED    | 0
        """)
    void theOldIndexIsBoundedByWhatIsKnown(String name, String steps, Handover.State state, Long bound) {
        ledger.apply(Batch.opening(1, 0));
        for (String step : steps.split(" ", -1)) {
            take(step.split(":", -1)[0], step.contains(":") ? Integer.parseInt(step.split(":", -1)[1]) : 0);
        }
        Handover handover = new Handover(ledger.books(), 0, heard::get);
        assertThat(handover.state()).isEqualTo(state);
        assertThat(handover.bound()).isEqualTo(requireNonNullElse(bound, Custody.EVERYTHING));
    }

    private void take(String step, int number) {
        Estate estate = ledger.books().estate();
        switch (step) {
            case "move" -> move("na", number);
            case "on" -> move("ap", null);
            case "settle" -> apply(List.of(new Entry.Settle(estate.siteCount(), estate.resourceCount())));
            case "drained" -> apply(List.of(new Entry.Drained(0)));
            case "vacated" -> apply(List.of(new Entry.Vacated(EU, List.of(0))));
            case "wait" -> apply(Collections.nCopies(4 * number, new Entry.Tick(Ledger.MAX_TICK_MS)));
            case "eu" -> hear(EU, number, Custody.EVERYTHING);
            case "ap" -> hear(AP, number, Custody.EVERYTHING);
            case "bound" -> hear(AP, Custody.EVERYTHING, number);
            case "fence" -> {
                fenced.add("eu");
                apply(List.of(new Entry.Fence(EU)));
            }
            default -> throw new IllegalArgumentException(step);
        }
    }

    private void move(String heir, Integer leasesEndInS) {
        Assignment site = new Assignment(false, List.of("eu1"), List.of(), null, leasesEndInS);
        apply(List.of(new Entry.Amend(new Amendment(ledger.books().estate().charter(), fenced).assign(heir, site))));
    }

    private void hear(int cell, long use, long bound) {
        Message.Status status =
                new Message.Status(null, 0, null, new long[] {use}, new long[] {bound}, null, null, null, null, null);
        heard.put(cell, new Message.Gossip(cell, 1, 1, 2, null, List.of(), null, null, null, status));
    }

    private void apply(List<Entry> entries) {
        ledger.apply(new Batch(1, ++seq, 0, entries));
    }
}
