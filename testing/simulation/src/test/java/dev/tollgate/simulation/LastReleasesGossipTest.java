package dev.tollgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.WholeGossip;
import dev.tollgate.formats.Binary;
import java.lang.reflect.RecordComponent;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** During an upgrade, leaders of this release and of 0.5.0 lend to each other. */
class LastReleasesGossipTest {
    /** As release 0.5.0 encodes gossip in which every field of its holds is set. */
    private static final String WITH_HOLDS = """
            OikKBfqEQHR5cGVDTmV3c4NjZWxswoRlcG9jaMSEc3RhbXAkArSOY2hhcnRlcl92ZXJzaW9uwotmZW5jZWRfY2VsbHP4+Ydhc19v
            d25lcvqDbGVudPgkARyQ+Y11c2VkX2J5X290aGVyc/gkPqD5iGFsbG93YW5jZfgkA4j5h3Byb21pc2Vk+CQBWrD5hmhvbGRpbmf4
            wPmHc3RyYW5kZWT4JC64+YluZXdlcl90aGFu+kLGQyQCmvuFc291Z2h0+PqDbGluZcCFYW1vdW50JB+QhHZhbHVlKQBAEQAAAAAA
            AABJKQBABAAAAAAAAAD7+YRob2xkc/qAMPqFZXhpc3RzI1AkfYBRKQBAEQAAAAAAAABJKQBABAAAAAAAAACGcGFzc2luZyQfkPv7
            +4phc19ib3Jyb3dlcvqHcmV0dXJuZWT4wPmDbmVlZPgkATug+YN3YXJt+CP5hmxhY2tpbmf4JD6g+YZhd2FpdGVk+PpPwFAkfYCF
            dGVuYW50QHRRKQBAEQAAAAAAAACEY29yZXMpAEAIAAAAAAAAAIlleHBlY3RlZF9zKQBAJwAAAAAAAACFd2FpdF9zKQBAHwAAAAAA
            AAD7+YNoZWxk+CR9gPlN+PpCxkMkApj7+kIlA39/f39/f39/v0PA+/mGZW5kaW5nc/pT+PqDaW5fcykAQAoAAAAAAAAAUCQfkFEp
            AEAAAAAAAAAAAIp2YWx1ZV9wZXJfcykAP3gAAAAAAAAA+/n7UvpT+lQjUCR9gFEpAEARAAAAAAAAAEkpAEAEAAAAAAAAAFUkH5D7
            +/uFcHJpY2Vz+Pn7
            """;

    @Test
    void itsLoansAreReadAndItsHoldsAreSkipped() {
        Message.Gossip sent =
                (Message.Gossip) Binary.decode(Base64.getMimeDecoder().decode(WITH_HOLDS), Message.class);

        assertThat(WholeGossip.canComplete(sent, null)).isTrue();
        Message.Gossip heard = WholeGossip.complete(sent, null);
        assertThat(heard.awaited()).isNull();
        assertThat(heard.asOwner())
                .usingRecursiveComparison()
                .isEqualTo(new Message.Offer(
                        new long[] {5000},
                        new long[] {2000},
                        new long[] {100},
                        null,
                        null,
                        null,
                        new long[] {7000},
                        new long[] {1500},
                        new Message.Sent(3, 77),
                        null));
        assertThat(heard.asBorrower())
                .usingRecursiveComparison()
                .isEqualTo(new Message.Demand(
                        new long[] {0},
                        new long[] {6000},
                        new boolean[] {true},
                        null,
                        new long[] {2000},
                        new long[] {4000},
                        List.of(new Message.Sent(3, 76), Message.Sent.NOTHING),
                        null));
    }

    @Test
    void noFieldHasTheNameOfOneOfItsHolds() {
        assertThat(Message.Offer.class.getRecordComponents())
                .extracting(RecordComponent::getName)
                .doesNotContain("holding", "sought", "holds");
        assertThat(Message.Demand.class.getRecordComponents())
                .extracting(RecordComponent::getName)
                .doesNotContain("awaited", "endings", "holds");
    }
}
