package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One client has leases in a cell that is lost, too few at each site for a group, and five in a sound cell. */
class LostCellTest extends ClientRig {
    private static final int SOUND_LEASE_S = 10;

    private boolean isLost;

    @ParameterizedTest
    @CsvSource({"http, 30, 7, 10", "https, 30, 7, 10", "http, 150, 5, 30", "https, 150, 5, 30"})
    void itsRenewalsDoNotDelayThoseOfASoundCell(String scheme, int sites, int leasesAtEach, int leaseS) {
        assertThat(leastLeftMs(scheme, sites, leasesAtEach, leaseS)).isGreaterThan(5000);
    }

    @Test
    @KnownBug("NEW5461")
    void notEvenIfItHasHundredsOfSites() {
        assertThat(leastLeftMs("http", 300, 5, 30)).isPositive();
    }

    /** Of any sound lease, in the minute after the loss. */
    private long leastLeftMs(String scheme, int sites, int leasesAtEach, int leaseS) {
        List<FakeNode> nodes = List.of(node(scheme), node(scheme));
        nodes.forEach(node -> node.script = (op, id) -> answer(node, id, leaseS));
        TollgateClient client = client(
                options -> options.withUrls(nodes.stream().map(FakeNode::url).toList()));
        int leases = sites * leasesAtEach;
        for (int number = 0; number < leases; number++) {
            loop.await(client.reserve(
                    query("q" + number + "@lost" + number % sites).withLeaseS(leaseS)));
            loop.pass(leaseS * 1000L / 3 / leases);
        }
        List<Reservation> sound = new ArrayList<>();
        for (int number = 0; number < 5; number++) {
            sound.add(loop.await(client.reserve(query("q" + number + "@sound").withLeaseS(SOUND_LEASE_S))));
            loop.pass(600);
        }
        isLost = true;
        long leastMs = Long.MAX_VALUE;
        for (int look = 0; look < 600; look++) {
            loop.pass(100);
            for (Reservation one : sound) {
                leastMs = Math.min(leastMs, one.remaining().toMillis());
            }
        }
        return leastMs;
    }

    /** A node gives a request up a second after its timeout. */
    private Future<FakeNode.Answer> answer(FakeNode node, String id, int leaseS) {
        if (id.endsWith("@sound")) {
            return node.after(5, FakeNode.held(id, SOUND_LEASE_S));
        } else if (!isLost) {
            return FakeNode.held(id, leaseS);
        }
        String path = node.paths.get(node.paths.size() - 1);
        long timeoutS = Long.parseLong(path.replaceFirst(".*timeout_s=", ""));
        return node.after(1000 * (timeoutS + 1), FakeNode.problem(503, 0));
    }
}
