package dev.tollgate.testbed.faults;

import dev.tollgate.audit.Outage;
import dev.tollgate.client.ClientClock;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.wan.Cuts;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Causes faults, and lists for the audit what they put out of reach. Faults in force must not share a node or link. */
final class Saboteur {
    /** A fault that is in force. */
    interface Fault {
        void repair() throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final Disks disks;
    private final Consumer<String> log;
    private final List<Outage> outages = new ArrayList<>();

    Saboteur(LocalCluster cluster, Disks disks, Consumer<String> log) {
        this.cluster = cluster;
        this.disks = disks;
        this.log = log;
    }

    List<Outage> outages() {
        return List.copyOf(outages);
    }

    Fault kill(List<Node> nodes) throws IOException, InterruptedException {
        String[] names = names(nodes);
        cluster.kill(names);
        return inForce("kill " + List.of(names), agentSites(nodes), Outage::ofSite, () -> cluster.restart(names));
    }

    Fault stop(Node replica) throws IOException, InterruptedException {
        cluster.stop(replica.name());
        return inForce("stop " + replica.name(), List.of(), Outage::ofSite, () -> cluster.restart(replica.name()));
    }

    Fault pause(List<Node> nodes) throws IOException, InterruptedException {
        String[] names = names(nodes);
        cluster.pause(names);
        return inForce("pause " + List.of(names), agentSites(nodes), Outage::ofSite, () -> cluster.resume(names));
    }

    Fault killAndDamage(Node replica, Disks.Damage damage) throws IOException, InterruptedException {
        Fault killed = kill(List.of(replica));
        disks.damage(replica, damage);
        log.accept("the disk of " + replica.name() + " is " + damage);
        return killed;
    }

    Fault crash(String site) throws IOException, InterruptedException {
        cluster.crashSite(site);
        return inForce("crash " + site, List.of(site), Outage::ofSite, () -> cluster.recoverSite(site));
    }

    Fault cutOff(List<String> sites) throws IOException, InterruptedException {
        return cut(Cuts.ofSites(sites.toArray(String[]::new)), "cut off " + sites, List.of(sites), Outage::ofCut);
    }

    Fault cutLinks(List<String> links) throws IOException, InterruptedException {
        return cut(Cuts.ofLinks(links.toArray(String[]::new)), "cut " + links, links, Outage::ofLink);
    }

    private interface OutageOf<T> {
        Outage during(T lost, Instant from, Instant to);
    }

    private <T> Fault cut(Cuts cuts, String what, List<T> lost, OutageOf<T> outage)
            throws IOException, InterruptedException {
        cluster.wan().cut(cuts);
        return inForce(what, lost, outage, () -> cluster.wan().heal(cuts));
    }

    /** For a fault that puts nothing out of reach. */
    Fault inForce(String what, Fault undo) {
        return inForce(what, List.<String>of(), Outage::ofSite, undo);
    }

    private <T> Fault inForce(String what, List<T> lost, OutageOf<T> outage, Fault undo) {
        Instant from = ClientClock.now();
        log.accept(what);
        return () -> {
            Instant to = ClientClock.now();
            lost.forEach(one -> outages.add(outage.during(one, from, to)));
            undo.repair();
            log.accept("repaired: " + what);
        };
    }

    /** Each site has one agent here, and nothing else can prove that the site lives. */
    private static List<String> agentSites(List<Node> nodes) {
        return nodes.stream()
                .filter(node -> node.role().equals("agent"))
                .map(Node::site)
                .toList();
    }

    private static String[] names(List<Node> nodes) {
        return nodes.stream().map(Node::name).toArray(String[]::new);
    }
}
