package dev.tollgate.model;

import java.util.Arrays;
import java.util.List;

/** The shortest round trip between every two sites, by their index in the topology. */
public final class RoundTrips {
    private final double[][] millis;

    public RoundTrips(Topology topology) {
        List<String> names = topology.sites().stream().map(Site::name).toList();
        int count = names.size();
        millis = new double[count][count];
        for (int site = 0; site < count; site++) {
            Arrays.fill(millis[site], Double.POSITIVE_INFINITY);
            millis[site][site] = 0;
        }
        for (Link link : topology.links()) {
            int a = names.indexOf(link.a());
            int b = names.indexOf(link.b());
            millis[a][b] = link.rttMs();
            millis[b][a] = link.rttMs();
        }
        for (int via = 0; via < count; via++) {
            for (int from = 0; from < count; from++) {
                for (int to = 0; to < count; to++) {
                    millis[from][to] = Math.min(millis[from][to], millis[from][via] + millis[via][to]);
                }
            }
        }
    }

    /** Infinite if no route joins the two. */
    public double millis(int from, int to) {
        return millis[from][to];
    }
}
