package dev.tollgate.deploy.layout;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What {@code cell add} has changed since a cluster was founded.
 *
 * @param foundings for each added cell, in order, the version that its replicas start from, for ever
 */
public record AddedCells(List<ClusterConfig> foundings, List<String> fencedCells) {
    public static final AddedCells NONE = new AddedCells(List.of(), List.of());

    /** Takes up the answer to {@code cell add}. A cell that is known already keeps its founding. */
    public AddedCells joining(ClusterConfig known, TopologyView answer) {
        if (known.clusterId() != null && !known.clusterId().equals(answer.clusterId())) {
            throw new InvalidInputException(
                    "--join",
                    "is not of the cluster " + known.clusterId() + ". Give the file that its 'cell add' wrote.");
        }
        List<String> names = answer.cells().stream().map(Cell::name).toList();
        if (names.size() < known.cells().size()
                || !names.subList(0, known.cells().size())
                        .equals(known.cells().stream().map(Cell::name).toList())) {
            throw new InvalidInputException(
                    "--join", "has the cells " + names + ", so it is of another cluster, or older than the last one.");
        }
        List<ClusterConfig> all = new ArrayList<>(foundings);
        names.stream().skip(known.cells().size()).forEach(added -> all.add(answer.charter()));
        return new AddedCells(all, answer.fencedCells());
    }

    /** An agent gets the newest, so that it finds the cluster even if all the first cells are gone. */
    public ClusterConfig foundingOf(Member member, ClusterConfig first) {
        int added = foundings.size() - 1;
        if (member.replica() && added >= 0) {
            List<String> names =
                    foundings.get(added).cells().stream().map(Cell::name).toList();
            added = names.indexOf(member.cell()) - first.cells().size();
        }
        return added < 0 ? first : foundings.get(added);
    }

    public boolean fenced(Member member) {
        return member.replica() && fencedCells.contains(member.cell());
    }

    /** The same configuration if the topology is no change.  */
    public ClusterConfig amend(ClusterConfig latest, Topology edited) {
        ClusterConfig amended = new Amendment(latest, fencedCells).edit(edited);
        return amended.topology().equals(latest.topology()) ? latest : amended;
    }

    public AddedCells fencing(String cell) {
        return new AddedCells(
                foundings,
                Stream.concat(fencedCells.stream(), Stream.of(cell)).distinct().toList());
    }
}
