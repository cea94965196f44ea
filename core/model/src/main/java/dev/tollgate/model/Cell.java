package dev.tollgate.model;

import java.util.List;

/**
 * One Raft group. It owns its sites' compute and outgoing links, and is the home of the IDs of those that it had first.
 *
 * @param replicaSites where its replicas were founded, the preferred leader first
 */
public record Cell(String name, List<String> sites, List<String> replicaSites) {
    public Cell {
        sites = List.copyOf(sites);
        replicaSites = List.copyOf(replicaSites);
    }
}
