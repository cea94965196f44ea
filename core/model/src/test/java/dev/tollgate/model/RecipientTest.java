package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Recipient.Mismatch;
import org.junit.jupiter.api.Test;

class RecipientTest {
    private static final Recipient REPLICA = Recipient.replica("prod", "node-1", "eu", 7);
    private static final Recipient AGENT = Recipient.atSite("prod", "node-1", "fra");

    @Test
    void aMessageIsForTheNodeThatItNames() {
        assertThat(REPLICA.mismatchWith(REPLICA)).isNull();
        assertThat(AGENT.mismatchWith(AGENT)).isNull();
        assertThat(Recipient.caller("prod", "node-1").mismatchWith(REPLICA)).isNull();
    }

    @Test
    void aNodeWithTheSameNameInAnotherRoleCellOrSiteIsAnotherNode() {
        assertThat(AGENT.mismatchWith(REPLICA)).isEqualTo(Mismatch.NODE);
        assertThat(REPLICA.mismatchWith(AGENT)).isEqualTo(Mismatch.NODE);
        assertThat(Recipient.replica("prod", "node-1", "ap", 0).mismatchWith(REPLICA))
                .isEqualTo(Mismatch.NODE);
        assertThat(Recipient.atSite("prod", "node-1", "iad").mismatchWith(AGENT))
                .isEqualTo(Mismatch.NODE);
        assertThat(Recipient.caller("prod", "node-2").mismatchWith(AGENT)).isEqualTo(Mismatch.NODE);
    }

    @Test
    void aClusterAndAGenerationAreComparedOnceBothSidesKnowThem() {
        Recipient uninformed = Recipient.replica(null, "node-1", "eu", Recipient.UNKNOWN_GENERATION);

        assertThat(Recipient.replica("drill", "node-1", "eu", 7).mismatchWith(REPLICA))
                .isEqualTo(Mismatch.CLUSTER);
        assertThat(Recipient.replica(null, "node-1", "eu", 8).mismatchWith(REPLICA))
                .isEqualTo(Mismatch.GENERATION);
        assertThat(uninformed.mismatchWith(REPLICA)).isNull();
        assertThat(REPLICA.mismatchWith(uninformed)).isNull();
    }
}
