package dev.tollgate.benchmarks.scale;

import dev.tollgate.admission.Message;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Recipient;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.Packet;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Counts what leaders send and log. Their CPU time is that of the whole virtual cluster, less the encoding done here. */
final class Meter implements Watcher {
    static final String COLUMNS = "cpu_ms gossips gossip_kB probes probe_kB echoes records loan_records log_kB loan_kB";

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Set<Class<?>> OF_LOANS = Set.of(
            Entry.Lent.class,
            Entry.Returned.class,
            Entry.GrantTerm.class,
            Entry.HoldTerm.class,
            Entry.OpenShares.class,
            Entry.Pin.class);

    private static final class Counts {
        long cpuNanos = -THREADS.getCurrentThreadCpuTime();
        long gossips;
        long gossipBytes;
        long probes;
        long probeBytes;
        long echoes;
        long records;
        long loanRecords;
        long logBytes;
        long loanBytes;
    }

    private final ClusterConfig config;
    private Counts counts = new Counts();

    Meter(ClusterConfig config) {
        this.config = config;
    }

    void start() {
        counts = new Counts();
    }

    /** The {@link #COLUMNS}, since the start. */
    String perLeaderAndSecond(int seconds) {
        double per = (double) seconds * config.cells().size();
        return String.format(
                Locale.ROOT,
                "%.1f %.0f %.1f %.0f %.1f %.0f %.1f %.1f %.1f %.1f",
                (counts.cpuNanos + THREADS.getCurrentThreadCpuTime()) / 1e6 / per,
                counts.gossips / per,
                counts.gossipBytes / 1e3 / per,
                counts.probes / per,
                counts.probeBytes / 1e3 / per,
                counts.echoes / per,
                counts.records / per,
                counts.loanRecords / per,
                counts.logBytes / 1e3 / per,
                counts.loanBytes / 1e3 / per);
    }

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
        String name = config.cells().get(cell).name();
        counts.gossips++;
        counts.gossipBytes +=
                bytesOf(leader, Recipient.replica(config.clusterId(), name + "-0", name, Long.MAX_VALUE), gossip);
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        String site = config.topology().sites().get(leader.site()).name();
        counts.probes++;
        counts.probeBytes += bytesOf(leader, Recipient.atSite(config.clusterId(), "agent-" + site, site), probe);
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        counts.echoes += message instanceof Message.Echo ? 1 : 0;
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        counts.cpuNanos += THREADS.getCurrentThreadCpuTime();
        List<Entry> others = batch.entries().stream()
                .filter(entry -> !OF_LOANS.contains(entry.getClass()))
                .toList();
        int bytes = EncodedBatch.packed(batch).bytes().length;
        counts.records += batch.entries().size();
        counts.logBytes += bytes;
        if (others.size() < batch.entries().size()) {
            Batch without = new Batch(batch.epoch(), batch.seq(), batch.timeMs(), others);
            counts.loanRecords += batch.entries().size() - others.size();
            counts.loanBytes +=
                    bytes - (others.isEmpty() ? 0 : EncodedBatch.packed(without).bytes().length);
        }
        counts.cpuNanos -= THREADS.getCurrentThreadCpuTime();
    }

    private int bytesOf(LeaderProcess leader, Recipient to, Message message) {
        counts.cpuNanos += THREADS.getCurrentThreadCpuTime();
        Packet.Header header =
                new Packet.Header(to, config.cells().get(leader.cell()).name() + "-0", null);
        int bytes = Binary.encode(new Packet(header, new Envelope.Tell(message), true)).length;
        counts.cpuNanos -= THREADS.getCurrentThreadCpuTime();
        return bytes;
    }
}
