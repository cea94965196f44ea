package dev.tollgate.deploy.layout;

import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.transport.NodeConfig.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node, before it has an address.
 *
 * @param cell a replica's cell, or the cell that owns the site of any other node
 */
public record Member(String name, Role role, String site, String cell) {
    private static final int MAX_WORKERS = 2000;
    private static final String STANDBY = "-standby-";

    /** Each cell's replicas, preferred leader first and standbys last, and then each site's agents, workers and relay. A new site adds to the end. */
    public static List<Member> of(
            ClusterConfig founded,
            ReplicaSites replicaSites,
            ToIntFunction<String> agentsAtSite,
            IntUnaryOperator workersAtSite,
            boolean relays) {
        ClusterConfig config = replicaSites.applyTo(founded);
        List<Member> members = new ArrayList<>();
        for (Cell cell : config.cells()) {
            for (int i = 0; i < cell.replicaSites().size(); i++) {
                String site = cell.replicaSites().get(i);
                members.add(new Member(cell.name() + "-replica-" + (i + 1), Role.REPLICA, site, cell.name()));
            }
            List<String> standbys = replicaSites.standbysOf(cell.name());
            for (int i = 0; i < standbys.size(); i++) {
                members.add(new Member(cell.name() + STANDBY + (i + 1), Role.REPLICA, standbys.get(i), cell.name()));
            }
        }
        Estate estate = new Estate(config);
        for (int index = 0; index < estate.siteCount(); index++) {
            String site = estate.site(index).name();
            String cell = config.cells().get(estate.cellOfSite(index)).name();
            for (int i = 0; i < agentsAtSite.applyAsInt(site); i++) {
                members.add(new Member(site + "-agent-" + (i + 1), Role.AGENT, site, cell));
            }
            for (int i = 0; i < workersAtSite.applyAsInt(index); i++) {
                members.add(new Member(site + "-worker-" + (i + 1), Role.WORKER, site, cell));
            }
            if (relays) {
                members.add(new Member(site + "-relay-1", Role.RELAY, site, cell));
            }
        }
        return List.copyOf(members);
    }

    /** Deals workers out to the founding sites in turn, by the site's index. A later site gets as many as the last. */
    public static IntUnaryOperator spread(int workers, ClusterConfig founding) {
        if (workers < 0 || workers > MAX_WORKERS) {
            throw new InvalidInputException("--workers", "is " + workers + ". Give 0 to " + MAX_WORKERS + ".");
        }
        int sites = founding.topology().sites().size();
        return site -> workers / sites + (site < workers % sites ? 1 : 0);
    }

    public String roleName() {
        return standby() ? "standby" : role.name().toLowerCase(Locale.ROOT);
    }

    public boolean replica() {
        return role == Role.REPLICA;
    }

    /** Whether it is a replica that begins without a vote. */
    public boolean standby() {
        return replica() && name.startsWith(cell + STANDBY);
    }

    public boolean carriesData() {
        return role.carriesData();
    }

    /** Where either carries data: an agent calls its own site's workers, and a carrier its like at neighbouring sites. */
    public boolean callsAboutWork(Member other, Estate estate) {
        return site.equals(other.site)
                ? role == Role.AGENT && other.role == Role.WORKER
                : role == other.role && linkedTo(other, estate);
    }

    /** Whether a relay asks that node about leases. */
    public boolean asksAboutLeases(Member other) {
        return site.equals(other.site) && !other.carriesData();
    }

    /** Also true within one site. */
    public boolean linkedTo(Member other, Estate estate) {
        return estate.link(estate.siteIndex(site), estate.siteIndex(other.site)) != Estate.NONE;
    }

    /** The cell whose log it keeps, if any. */
    public @Nullable String replicaOf() {
        return replica() ? cell : null;
    }

    public boolean sharesLogWith(Member other) {
        return replica() && other.replica() && cell.equals(other.cell);
    }
}
