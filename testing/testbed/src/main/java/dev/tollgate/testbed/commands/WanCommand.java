package dev.tollgate.testbed.commands;

import dev.tollgate.testbed.wan.Cuts;
import dev.tollgate.testbed.wan.LinkTraffic;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "wan", description = "Cuts and heals the emulated links of a local cluster.")
final class WanCommand {
    @Mixin
    private final ClusterDir dir = new ClusterDir();

    @Command(name = "cut", description = "Cuts these sites off from all the others. They still reach each other.")
    void cut(@Parameters(paramLabel = "SITE", arity = "1..*") String[] sites) throws IOException, InterruptedException {
        print(dir.open().wan().cut(Cuts.ofSites(sites)));
    }

    @Command(name = "cut-link", description = "Cuts one direction of a link. Quote it, as in 'fra>ams'.")
    void cutLink(@Parameters(paramLabel = "A>B", arity = "1..*") String[] links)
            throws IOException, InterruptedException {
        print(dir.open().wan().cut(Cuts.ofLinks(links)));
    }

    @Command(name = "heal", description = "Ends every cut.")
    void heal() throws IOException, InterruptedException {
        print(dir.open().wan().heal());
    }

    @Command(name = "status", description = "Lists the links, and the bytes that each has carried.")
    void status() throws IOException, InterruptedException {
        List<LinkTraffic> links = dir.open().wan().traffic();
        System.out.printf("%-16s %-5s %15s %15s%n", "link", "state", "control bytes", "bulk bytes");
        for (LinkTraffic link : links) {
            System.out.printf(
                    "%-16s %-5s %15d %15d%n",
                    link.name(), link.live() ? "live" : "cut", link.controlBytes(), link.bulkBytes());
        }
    }

    private static void print(Cuts cuts) {
        List<String> names = Stream.concat(
                        cuts.islands().stream().map(island -> String.join("+", island)), cuts.links().stream())
                .toList();
        System.out.println(names.isEmpty() ? "Nothing is cut" : "Cut: " + String.join(", ", names));
    }
}
