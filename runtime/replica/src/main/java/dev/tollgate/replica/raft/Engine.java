package dev.tollgate.replica.raft;

import dev.tollgate.ledger.Snapshot;
import dev.tollgate.replica.raft.agreement.EventsCheck;
import dev.tollgate.replica.raft.agreement.EventsService;
import dev.tollgate.replica.raft.elections.CheckQuorum;
import dev.tollgate.replica.raft.machine.ConsensusListener;
import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.raft.machine.TrialReplay;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.ratis.CallerCheck;
import dev.tollgate.replica.raft.ratis.HandOffs;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.ratis.RatisSettings;
import dev.tollgate.replica.raft.ratis.ReplicaAddresses;
import dev.tollgate.replica.raft.ratis.SafeTermStorage;
import dev.tollgate.replica.raft.recovery.CheckpointKeeper;
import dev.tollgate.replica.raft.recovery.LogKeeper;
import dev.tollgate.replica.raft.recovery.LogService;
import dev.tollgate.replica.refill.CheckpointService;
import dev.tollgate.replica.refill.Refill;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DamagedFileException;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Founding;
import dev.tollgate.replica.store.Inspection;
import dev.tollgate.replica.store.Scrub;
import dev.tollgate.replica.store.Seal;
import dev.tollgate.replica.store.TermFile;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Tls;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** Ratis and all that works beside it, on one opening of the folder. */
final class Engine implements Closeable {
    private static final long SCRUB_PAUSE_MS = 5000;

    /** A copy that is younger may still hold, if it is written back over the very same files. */
    private static final long SEAL_RENEWAL_MS = 1000;

    /** What stays the same from one opening to the next. */
    record Setting(
            String listen,
            DataFolder data,
            Snapshot founding,
            RaftTuning tuning,
            @Nullable Tls tls,
            ReplicaAddresses addresses,
            ConsensusListener listener) {}

    /** Work that is done again and again, and may wait for another replica. */
    private interface Chore {
        /** Returns the milliseconds until the next step. */
        long step() throws IOException;
    }

    final LocalLog log;
    final Participant participant;
    final LedgerMachine machine;
    final CheckpointKeeper keeper;
    final EventsCheck eventsCheck;

    private final ConsensusListener listener;
    private final Seal seal;
    private final ExecutorService watcher = Executors.newCachedThreadPool(Threads.named("raft-watcher"));
    private final LogKeeper logKeeper;
    private final StandIn standIn;
    private final RaftServer server;
    private @Nullable Path setAside;
    private volatile boolean closed;

    Engine(Setting setting, Members members, Seal seal) throws IOException {
        DataFolder data = setting.data;
        RaftTuning tuning = setting.tuning;
        ReplicaAddresses addresses = setting.addresses;
        Tls tls = setting.tls;
        this.seal = seal;
        listener = setting.listener;
        Founding checked = new Founding(data, setting.founding.charter());
        setAside = Inspection.of(data, seal);
        if (!checked.isStored()) {
            TrialReplay.check(data, setting.founding);
        }
        log = new LocalLog(seal::noteSynced);
        Checkpoints checkpoints = new Checkpoints(data);
        RaftProperties properties = RatisSettings.of(data, setting.listen, tuning);
        Parameters parameters = new Parameters();
        machine = openSound(data, () -> new LedgerMachine(data, setting.founding, tuning, checkpoints, log, listener));
        participant = new Participant(log, members, data, seal, checked, machine, tuning, listener);
        Function<String, ManagedChannel> dial = name -> RatisSettings.dial(addresses.target(name), tls);
        Refill refill =
                new Refill(data, checkpoints, () -> participant.members().others(), dial);
        Scrub scrub = new Scrub(data, checkpoints, SCRUB_PAUSE_MS);
        keeper = new CheckpointKeeper(refill, scrub, machine, log, participant.ledgerCheck, listener::failed);
        logKeeper = new LogKeeper(scrub, machine, log);
        standIn = new StandIn(participant, keeper, dial);
        EventsService events = new EventsService(members.self(), machine);
        eventsCheck = new EventsCheck(members.self(), log, machine, events, dial);
        RaftTransport.install(new RaftTransport.Parts(addresses, participant, keeper, tls), properties, parameters);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (services, types) -> services.addService(
                                CallerCheck.around(new CheckpointService(data, checkpoints), tls))
                        .addService(CallerCheck.around(new LogService(log, participant.incarnation), tls))
                        .addService(CallerCheck.around(events, tls))
                        .addTransportFilter(participant.connectionWatch()));
        RaftGroupId group = RaftGroupId.valueOf(data.identity().group());
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(members.self()))
                .setGroup(RaftGroup.valueOf(group, members.peers()))
                .setStateMachine(machine)
                .setProperties(properties)
                .setParameters(parameters)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        log.attach(server.getDivision(group));
    }

    /** A start reads no whole table, unless damage in one keeps the history from opening, and so the scrub from running. */
    private LedgerMachine openSound(DataFolder data, CheckedSupplier<LedgerMachine, IOException> open)
            throws IOException {
        try {
            return open.get();
        } catch (DamagedFileException inATable) {
            setAside = Inspection.withTables(data, seal);
            return open.get();
        }
    }

    /** {@code onStranger} is run, on a thread of its own, if its records must be set aside. */
    void start(Runnable onStranger) throws IOException {
        server.start();
        SafeTermStorage.install(log.division(), new TermFile(participant.data), listener::failed);
        HandOffs.install(log.division());
        keeper.start();
        CheckQuorum checkQuorum = new CheckQuorum(log, participant.poller);
        List<Chore> chores = List.of(
                () -> maintain(onStranger),
                participant::watchLeader,
                () -> participant.ledgerCheck.step(participant.members()),
                standIn::step,
                checkQuorum::step,
                () -> participant.watchFitness(isDamaged()),
                participant.sensors::watchDelays,
                participant.sensors::watchSpace,
                this::tendFiles,
                this::renewSeal);
        // Each has a thread, since a hung disk holds up some. A scheduled pool would wake several for each step.
        chores.forEach(chore -> watcher.execute(() -> repeat(chore)));
    }

    private long maintain(Runnable onStranger) throws IOException {
        long pauseMs = participant.maintain();
        if (!participant.isStranger()) {
            return pauseMs;
        }
        Threads.named("raft-reopen").newThread(onStranger).start();
        return Long.MAX_VALUE;
    }

    private long renewSeal() throws IOException {
        seal.renew();
        return SEAL_RENEWAL_MS;
    }

    private long tendFiles() throws IOException {
        if (setAside != null && participant.hasRecoveredAll()) {
            Folders.delete(setAside);
            setAside = null;
        }
        return logKeeper.step();
    }

    private void repeat(Chore chore) {
        try {
            while (!closed) {
                long pauseMs = chore.step();
                Thread.sleep(closed ? 0 : pauseMs);
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException | Error fault) {
            if (!closed) {
                listener.failed(fault);
            }
        }
    }

    boolean isDamaged() {
        return keeper.isDamaged() || logKeeper.isDamaged();
    }

    @Override
    public void close() throws IOException {
        closed = true;
        watcher.shutdownNow();
        participant.close();
        eventsCheck.close();
        keeper.close();
        try {
            machine.prepareToClose();
            server.close();
        } finally {
            machine.close();
        }
    }
}
