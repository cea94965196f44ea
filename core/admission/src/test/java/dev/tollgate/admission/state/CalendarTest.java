package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.ClockReading;
import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A new leader's machine has a wrong date, and also runs the agent that answers first. */
class CalendarTest {
    private static final long TODAY_MS = 1_000_000_000_000L;
    private static final long ERROR_MS = 2 * 86_400_000L;

    @Test
    void itIsOutvotedByTwoMoreSites() {
        assertOutvoted(3);
    }

    @Test
    @KnownBug("D5")
    void itIsOutvotedByOneMoreSite() {
        assertOutvoted(2);
    }

    private static void assertOutvoted(int sites) {
        Timeline time = new Timeline(0);
        AgentClocks agents = new AgentClocks(time);
        Calendar calendar = new Calendar(TODAY_MS, time, agents, sites);
        for (int site = 0; site < sites; site++) {
            agents.heard(new ClockReading(site, 0, TODAY_MS + (site == 0 ? ERROR_MS : 0)), 0);
            calendar.review();
            calendar.read(TODAY_MS + ERROR_MS);
            assertThat(calendar.dateMs())
                    .as("the date after %d echoes", site + 1)
                    .isEqualTo(TODAY_MS);
        }
        assertThat(calendar.knownFrom()).isLessThanOrEqualTo(time.now());
        assertThat(calendar.errorMs()).isEqualTo(ERROR_MS);
    }
}
