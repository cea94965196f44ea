package dev.tollgate.testbed.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.deploy.layout.AddedCells;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Member;
import dev.tollgate.deploy.layout.ReplicaSites;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.wan.WanConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code DIR/plan.json}: the choices from which every node's configuration follows.
 *
 * @param id marks this cluster's processes
 * @param latest the founding charter, with the sites and links that have been added since
 * @param basePort {@link #NO_PORT} until a range has been picked
 * @param firstPorts by node, once nodes have been added to a running cluster. Otherwise ports follow the members' order.
 */
record Plan(
        String id,
        ClusterConfig founding,
        ClusterConfig latest,
        int agents,
        int workers,
        double scale,
        boolean wan,
        int basePort,
        @Nullable Exposure exposure,
        AddedCells added,
        Map<String, Integer> firstPorts,
        ReplicaSites replicaSites) {
    static final int NO_PORT = 0;
    private static final int MAX_AGENTS = 16;

    Plan {
        added = requireNonNullElse(added, AddedCells.NONE);
        replicaSites = requireNonNullElse(replicaSites, ReplicaSites.AS_FOUNDED);
        firstPorts = requireNonNullElse(firstPorts, Map.of());
        if (agents < 1 || agents > MAX_AGENTS) {
            throw new InvalidInputException("agents", "is " + agents + ". Give 1 to " + MAX_AGENTS + ".");
        }
        Member.spread(workers, founding);
        WanConfig.checkScale(scale);
        if (exposure != null) {
            exposure.check(latest.topology());
        }
    }

    static Plan found(Topology topology, Options options) {
        ClusterConfig config = options.founding().charter(topology);
        return new Plan(
                        UUID.randomUUID().toString(),
                        config,
                        config,
                        1,
                        0,
                        WanConfig.DEFAULT_BULK_SCALE,
                        true,
                        NO_PORT,
                        null,
                        AddedCells.NONE,
                        Map.of(),
                        ReplicaSites.AS_FOUNDED)
                .with(options);
    }

    /** Refuses what the replicas' logs would contradict. */
    Plan with(Options options) {
        Topology asked = options.topology();
        if (asked != null
                && !asked.equals(founding.topology())
                && !extend(asked).equals(this)) {
            throw new InvalidInputException(
                    "--topology",
                    "differs from this folder's cluster. Leave it out, add --extend, or use a new folder.");
        }
        options.founding().requireAgreement(founding);
        return new Plan(
                id,
                founding,
                latest,
                requireNonNullElse(options.agents(), agents),
                requireNonNullElse(options.workers(), workers),
                requireNonNullElse(options.scale(), scale),
                requireNonNullElse(options.wan(), wan),
                requireNonNullElse(options.basePort(), basePort),
                options.exposure() == null ? exposure : options.exposure(),
                added,
                firstPorts,
                replicaSites.with(options.founding(), latest, added.fencedCells()));
    }

    Plan extend(Topology edited) {
        return new Plan(
                id,
                founding,
                added.amend(latest, edited),
                agents,
                workers,
                scale,
                wan,
                basePort,
                exposure,
                added,
                firstPorts,
                replicaSites);
    }

    Plan joining(TopologyView answer) {
        AddedCells joined = added.joining(latest, answer);
        return new Plan(
                id,
                founding,
                joined.amend(answer.charter(), withUnapplied(answer)),
                agents,
                workers,
                scale,
                wan,
                basePort,
                exposure,
                joined,
                firstPorts,
                replicaSites.joining(latest, answer));
    }

    /** The topology in force, and the sites and links of this plan that it has never had. Their processes run already. */
    private Topology withUnapplied(TopologyView view) {
        Topology inForce = view.topology();
        Set<String> applied = Set.copyOf(view.resources());
        Stream<Site> sites = latest.topology().sites().stream().filter(site -> !applied.contains(site.name()));
        Stream<Link> links = latest.topology().links().stream()
                .filter(link -> !applied.contains(Resource.linkName(link.a(), link.b())));
        return new Topology(
                Stream.concat(inForce.sites().stream(), sites).toList(),
                Stream.concat(inForce.links().stream(), links).toList(),
                inForce.tenants(),
                inForce.admissionUsd(),
                inForce.wholeResources());
    }

    Plan fencing(String cell) {
        return new Plan(
                id,
                founding,
                latest,
                agents,
                workers,
                scale,
                wan,
                basePort,
                exposure,
                added.fencing(cell),
                firstPorts,
                replicaSites);
    }

    Plan with(ReplicaSites moved) {
        return new Plan(
                id, founding, latest, agents, workers, scale, wan, basePort, exposure, added, firstPorts, moved);
    }

    Plan pinning(Map<String, Integer> ports) {
        return new Plan(
                id, founding, latest, agents, workers, scale, wan, basePort, exposure, added, ports, replicaSites);
    }

    Plan at(int port) {
        return new Plan(
                id, founding, latest, agents, workers, scale, wan, port, exposure, added, firstPorts, replicaSites);
    }

    List<Member> members() {
        return Member.of(latest, replicaSites, site -> agents, Member.spread(workers, founding), exposure != null);
    }
}
