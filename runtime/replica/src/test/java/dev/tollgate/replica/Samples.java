package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Topologies and queries for tests. */
public final class Samples {
    private Samples() {}

    /** Sites s0, s1... in a line, as one cell with a replica at each. */
    public static ClusterConfig charter(int sites) {
        String siteList = IntStream.range(0, sites)
                .mapToObj(site -> "{'name':'s" + site + "','region':'eu','servers':1000,'cores_per_server':32}")
                .collect(Collectors.joining(","));
        String links = IntStream.range(1, sites)
                .mapToObj(site ->
                        "{'a':'s" + (site - 1) + "','b':'s" + site + "','gbps':10,'usd_per_gb':0.01,'rtt_ms':5}")
                .collect(Collectors.joining(","));
        Topology topology = parse("{'sites':[" + siteList + "],'links':[" + links + "]}", Topology.class);
        List<String> names = topology.sites().stream().map(Site::name).toList();
        return ClusterConfig.found(topology, List.of(new Cell("eu", names, names)));
    }

    public static Query query(String id) {
        return parse(
                "{'id':'" + id + "','duration_s':60,'lease_s':600,'result_site':'s0','inputs':["
                        + "{'name':'orders','sites':['s0','s1'],'gb':40,'cores':0.0005,'output_gb':0.5},"
                        + "{'name':'customs','sites':['s0'],'gb':8,'cores':0.0005}]}",
                Query.class);
    }

    public static Decision.Admission admission(String id) {
        return FirstCopy.admission(query(id));
    }

    private static <T> T parse(String json, Class<T> type) {
        return Json.parse(json.replace('\'', '"').getBytes(UTF_8), type);
    }
}
