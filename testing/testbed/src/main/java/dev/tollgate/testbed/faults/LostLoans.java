package dev.tollgate.testbed.faults;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.model.Cell;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.List;

/** Scripts in which one side of a loan is lost. */
final class LostLoans {
    private LostLoans() {}

    /** A site shrinks to less than its owner uses. The borrower's next leader never hears that from the owner. */
    static void loweredCapacity(Stage stage) throws IOException, InterruptedException {
        Cell owner = cell(stage, 0);
        Cell borrower = cell(stage, 1);
        String name = owner.sites().get(owner.sites().size() - 1);
        Resource site = stage.estate.resource(stage.estate.resourceIndex(name));
        stage.drain();
        Reservation own = take(stage, site, 0.55, owner, 60);
        Reservation borrowed = take(stage, site, 0.3, borrower, 60);
        resize(stage, name, 0.45);
        stage.pass(3);
        Fault silence = stage.saboteur.kill(stage.replicas(owner));
        stage.pass(1);
        BlockingClient.await(borrowed.complete(null));
        Fault election = stage.saboteur.kill(List.of(stage.leader(borrower)));
        Reservation again = BlockingClient.await(
                stage.crowd.reserve(stage.claim(site, 0.3, borrower.sites().get(0))));
        stage.verdict.require(!again.mayRun(), "nothing more is admitted at " + name + ", which is over its capacity");
        again.close();
        election.repair();
        stage.endure(silence, 0);
        own.close();
        resize(stage, name, 1);
    }

    private static Cell cell(Stage stage, int index) {
        if (stage.estate.cellCount() == 1) {
            throw new InvalidInputException("--cells", "is 1, so there are no loans. Give 2 or more.");
        }
        return stage.estate.cells().get(index);
    }

    private static Reservation take(Stage stage, Resource resource, double share, Cell home, double leaseS)
            throws IOException, InterruptedException {
        Reservation[] taken = new Reservation[1];
        if (!Poll.until(Stage.EVENTUALLY, () -> {
            taken[0] = BlockingClient.await(stage.crowd.reserve(
                    stage.claim(resource, share, home.sites().get(0))
                            .withLeaseS(leaseS)
                            .withMaxWaitS(5)));
            return taken[0].mayRun();
        })) {
            throw new IOException(home.name() + " never got its part of " + resource.name());
        }
        return taken[0];
    }

    private static void resize(Stage stage, String name, double factor) {
        Topology founded = stage.estate.topology();
        List<Site> sites = founded.sites().stream()
                .map(site -> site.name().equals(name)
                        ? new Site(name, site.region(), (int) (site.servers() * factor), site.coresPerServer())
                        : site)
                .toList();
        Topology edited = new Topology(sites, founded.links(), founded.tenants());
        BlockingClient.await(stage.operator.request("PUT", "/v1/topology", edited, Object.class));
    }
}
