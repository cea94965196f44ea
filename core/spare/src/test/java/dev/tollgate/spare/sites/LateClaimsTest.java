package dev.tollgate.spare.sites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Offer;
import dev.tollgate.spare.sites.SpareMessage.Rigid;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateClaimsTest {
    @Test
    void anAgentThatIsBehindSkipsOldClaimsButNotRunningRigidWorkOrEndings() {
        TwoSites world = new TwoSites();
        SiteSpare agent = world.agents.get("a1");
        long now = world.now;
        Claims timely = new Claims(now, List.of(claim("over", null)), List.of(), List.of());
        assertThat(agent.hear(timely, now - SpareTimes.ROUND, now).offers()).hasSize(1);

        List<Claim> all =
                List.of(claim("slows", null), claim("waits", new Rigid(1, false)), claim("runs", new Rigid(1, true)));
        Claims late = new Claims(now, all, List.of(), List.of("over"));

        assertThat(agent.hear(late, now - TwoSites.SECOND, now).offers())
                .containsExactly(new Offer("runs", 1, 1, null));
        assertThat(agent.claims()).isEqualTo(1);
    }

    private static Claim claim(String id, Rigid rigid) {
        return new Claim(id, "t", 1, 0, Map.of("a", 1000L), 1, false, rigid);
    }
}
