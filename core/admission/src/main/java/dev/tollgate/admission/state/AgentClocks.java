package dev.tollgate.admission.state;

import dev.tollgate.ledger.ClockReading;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The clocks of the sites' agents, as their echoes show them. Lease time stands still between two leaders, and their own
 * clocks cannot be compared. An agent's clock that both have read tells the second how long ago the first did something.
 */
public final class AgentClocks {
    /** The nearest few are enough to outlast the loss of a leader's site, and of some more. */
    private static final int WITNESSES = 8;

    private static final long RECENT = 2 * Timeline.SECOND;
    private static final long REMEMBERED = 10 * Timeline.SECOND;

    /** The agent read its clock between the sending of a probe and the coming of its echo. */
    private record Sighting(ClockReading reading, long sentAt, long heardAt) {}

    private final Timeline time;
    private final Map<Long, Sighting> byClock = new HashMap<>();

    AgentClocks(Timeline time) {
        this.time = time;
    }

    public void heard(ClockReading reading, long sentAt) {
        byClock.put(reading.clock(), new Sighting(reading, sentAt, time.now()));
    }

    /** Readings that are sure to have been taken before now. */
    public List<ClockReading> readings() {
        byClock.values().removeIf(sighting -> time.now() - sighting.heardAt > REMEMBERED);
        return byClock.values().stream()
                .filter(sighting -> time.now() - sighting.heardAt <= RECENT)
                .sorted(Comparator.<Sighting>comparingLong(sighting -> sighting.heardAt - sighting.sentAt)
                        .thenComparingLong(sighting -> sighting.reading.clock()))
                .limit(WITNESSES)
                .map(Sighting::reading)
                .toList();
    }

    /** A time on this leader's clock that is no later than the readings, or {@link Timeline#LONG_AGO} if none is known. */
    public long timeOf(List<ClockReading> earlier) {
        for (ClockReading then : earlier) {
            Sighting since = byClock.get(then.clock());
            if (since != null && since.reading.micros() >= then.micros()) {
                return since.sentAt - (since.reading.micros() - then.micros());
            }
        }
        return Timeline.LONG_AGO;
    }
}
