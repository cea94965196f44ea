package dev.tollgate.kubernetes;

import dev.tollgate.model.InvalidInputException;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * What the operator has chosen. All copies should have the same.
 *
 * @param sites those at which this Kubernetes cluster has nodes
 * @param relays the address that a site's pods are given
 * @param outageS how long a running Job outlasts the loss of the controller, the control plane or Tollgate
 * @param kubeApiQps how many calls a second the controller manager may make
 * @param election the Lease by which copies elect a leader, as NAMESPACE/NAME
 */
public record Settings(List<String> sites, Map<String, URI> relays, int outageS, int kubeApiQps, String election) {
    static final int LEAST_OUTAGE_S = 20;
    private static final int LONGEST_OUTAGE_S = 21_600;

    public Settings {
        sites = sites.stream().distinct().sorted().toList();
        relays = Map.copyOf(relays);
        if (sites.isEmpty()) {
            throw new InvalidInputException("--sites", "is required. List the sites at which the cluster has nodes.");
        }
        for (String site : relays.keySet()) {
            if (!sites.contains(site)) {
                throw new InvalidInputException("--relay", "names '" + site + "', which is not in --sites.");
            }
        }
        if (outageS < LEAST_OUTAGE_S || outageS > LONGEST_OUTAGE_S) {
            throw new InvalidInputException("--outage", "must be from 20 to 21,600 seconds.");
        }
        if (kubeApiQps < 1) {
            throw new InvalidInputException("--kube-api-qps", "must be 1 or more. Give the controller manager's own.");
        }
        if (!election.matches("[a-z0-9-]+/[a-z0-9.-]+")) {
            throw new InvalidInputException("--election", "must be a Lease's NAMESPACE/NAME.");
        }
    }
}
