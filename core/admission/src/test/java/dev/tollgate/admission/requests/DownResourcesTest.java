package dev.tollgate.admission.requests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class DownResourcesTest {
    @Test
    void theLinksOfASiteThatIsDownAreNoReasonToLookAtEveryLeaseAgain() {
        assertThat(down("ams").includes(down("ams", "ams>fra", "lon>ams"))).isTrue();
    }

    @Test
    void anyOtherLinkOrSiteIs() {
        assertThat(down("ams").includes(down("ams", "fra>lon"))).isFalse();
        assertThat(down("ams").includes(down("ams", "amsterdam"))).isFalse();
        assertThat(down("ams>fra").includes(down("ams>fra", "ams"))).isFalse();
    }

    private static DownResources down(String... names) {
        return new DownResources(Set.of(names), Set.of(), Set.of());
    }
}
