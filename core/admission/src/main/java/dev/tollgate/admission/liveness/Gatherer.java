package dev.tollgate.admission.liveness;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A site's part in a round of {@link Fans}. An echo for each crossing would double the round's messages, so it gathers the
 * crossings that end here, and tells of them in one. It tells only of what has come, so it may forget anything at any time.
 */
final class Gatherer {
    /** A neighbour may be slow or dead, and the other links should not wait for it. */
    private static final long PATIENCE = 3 * Timeline.MILLISECOND;

    private static final int MOST_ROUNDS = 64;

    private record Round(String hub, long run, long number) {}

    private static final class Gathering {
        final Round round;
        final Message.Spoke spoke;
        List<Message.Finding> untold = new ArrayList<>();
        Message.Visit here;
        int arrived;
        int told;

        Gathering(Round round, Message.Spoke spoke, Message.Visit here) {
            this.round = round;
            this.spoke = spoke;
            this.here = here;
        }
    }

    private final Hub.Wires wires;
    private final Map<Round, Gathering> open = new LinkedHashMap<>();

    Gatherer(Hub.Wires wires) {
        this.wires = wires;
    }

    void receive(Message.Probe probe, List<Message.Spoke> spokes, Message.Visit here) {
        for (Message.Spoke spoke : spokes) {
            if (spoke.site().equals(here.site())) {
                gather(probe, spoke, here);
            } else {
                wires.sendAcrossLink(
                        spoke.site(),
                        Message.Probe.fanning(
                                probe.replyTo(), probe.epoch(), probe.nonce(), null, List.of(here), List.of(spoke)));
            }
        }
    }

    private void gather(Message.Probe probe, Message.Spoke spoke, Message.Visit here) {
        Gathering gathering = open.computeIfAbsent(
                new Round(probe.replyTo(), probe.epoch(), probe.nonce()), round -> new Gathering(round, spoke, here));
        gathering.here = here;
        if (probe.behind() != null) {
            probe.behind().forEach(from -> gathering.untold.add(new Message.Finding(from, List.of(here.site()))));
        }
        int told = gathering.told;
        if (++gathering.arrived >= spoke.awaited()) {
            open.remove(gathering.round);
            tell(gathering);
        } else if (gathering.arrived == told + 1) {
            wires.after(PATIENCE, () -> {
                if (gathering.told == told) {
                    tell(gathering);
                }
            });
        }
        if (open.size() > MOST_ROUNDS) {
            open.remove(open.keySet().iterator().next());
        }
    }

    private void tell(Gathering gathering) {
        List<Message.Finding> findings = gathering.untold;
        gathering.untold = new ArrayList<>();
        gathering.told = gathering.arrived;
        Message.Reader reader = gathering.spoke.reader();
        if (reader != null) {
            wires.sendToNode(reader.node(), Message.Echo.of(reader.epoch(), reader.nonce(), gathering.here, findings));
        }
        Round round = gathering.round;
        wires.sendToNode(round.hub, Message.Echo.of(round.run, round.number, gathering.here, findings));
    }
}
