package dev.tollgate.peer.rig;

import java.util.List;
import picocli.CommandLine.Option;

/** Where the peer's processes stand, and how its deciders write. */
public final class PeerTuning {
    @Option(names = "--wan", description = "Starts the emulated WAN, which etcd's traffic crosses too.")
    boolean wan;

    @Option(names = "--members", split = ",", paramLabel = "SITE", description = "etcd's sites, leader first.")
    List<String> members = List.of("ams", "lon", "fra", "mad", "iad");

    @Option(names = "--deciders", split = ",", paramLabel = "SITE", description = "The deciders' sites.")
    List<String> deciders = List.of("ams");

    @Option(names = "--batch", paramLabel = "N", description = "Operations in a transaction. It sets --max-txn-ops.")
    int batch = 2000;

    @Option(names = "--depth", paramLabel = "N", description = "Transactions that a decider may have in flight.")
    int depth = 6;

    @Option(names = "--gap-ms", paramLabel = "MS", description = "The least time between a decider's transactions.")
    double gapMs = 3;
}
