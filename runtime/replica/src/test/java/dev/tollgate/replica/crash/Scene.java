package dev.tollgate.replica.crash;

import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replica.TestCell;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A procedure, the replica that crashes during it, and the disk on which that replica began. */
record Scene(Procedure procedure, Victim victim, Start start) {
    enum Procedure {
        FOUNDING,
        RESTART,
        /** It starts on an empty folder, and after the crash on the sealed one that it had left. */
        LATE_VOLUME,
        /** It seals segments, and merges runs of the index until a checkpoint has deleted the merged ones. */
        SEGMENTS,
        /** The feature level rises to 3, and the history's tables become segments. */
        MIGRATION,
        /** It drops archived segments and their IDs, until a checkpoint has deleted one. */
        ARCHIVING,
        GROWTH,
        CHECKPOINT,
        REFILL,
        MOVE,
        /** The log still reaches back to the backup, or else this is a refill too. */
        RESTORE,
        RESTORE_AND_REFILL
    }

    /** Replicas 0 to 2 found the cell, and it then grows by 3 and 4. */
    enum Victim {
        LEADER,
        FOUNDER,
        FOURTH,
        FIFTH
    }

    enum Start {
        /** Its own folder, or for a restore a new backup. */
        CURRENT,
        /** A snapshot or a backup from the cell's first days, when it had three voters. */
        OLD,
        EMPTY
    }

    /** The procedure, which is about to begin. */
    record Staged(int victim, Act act, Check isOver) {}

    interface Act {
        void begin() throws IOException;
    }

    interface Check {
        boolean holds() throws IOException;
    }

    private static final int FOUNDER = 2;

    static List<Scene> all() {
        List<Scene> all = new ArrayList<>();
        all.add(new Scene(Procedure.FOUNDING, Victim.LEADER, Start.EMPTY));
        all.add(new Scene(Procedure.FOUNDING, Victim.FOUNDER, Start.EMPTY));
        all.add(new Scene(Procedure.RESTART, Victim.FOUNDER, Start.CURRENT));
        all.add(new Scene(Procedure.LATE_VOLUME, Victim.FOUNDER, Start.EMPTY));
        all.add(new Scene(Procedure.SEGMENTS, Victim.FOUNDER, Start.CURRENT));
        all.add(new Scene(Procedure.MIGRATION, Victim.FOUNDER, Start.CURRENT));
        all.add(new Scene(Procedure.ARCHIVING, Victim.FOUNDER, Start.CURRENT));
        all.add(new Scene(Procedure.GROWTH, Victim.LEADER, Start.CURRENT));
        all.add(new Scene(Procedure.GROWTH, Victim.FOURTH, Start.EMPTY));
        all.add(new Scene(Procedure.GROWTH, Victim.FIFTH, Start.EMPTY));
        all.add(new Scene(Procedure.CHECKPOINT, Victim.LEADER, Start.CURRENT));
        all.add(new Scene(Procedure.MOVE, Victim.FOUNDER, Start.EMPTY));
        for (Procedure procedure : EnumSet.range(Procedure.GROWTH, Procedure.RESTORE_AND_REFILL)) {
            all.add(new Scene(procedure, Victim.FOUNDER, Start.CURRENT));
            all.add(new Scene(procedure, Victim.FOUNDER, Start.OLD));
        }
        return all;
    }

    int size() {
        return procedure.compareTo(Procedure.GROWTH) < 0 ? 3 : 5;
    }

    /** A merge takes six checkpoints. */
    RaftTuning tuning() {
        return procedure == Procedure.SEGMENTS || procedure == Procedure.MIGRATION || procedure == Procedure.ARCHIVING
                ? new RaftTuning(6000, 1, Duration.ofHours(1), 4000).withHistorySegmentBytes(600)
                : TestCell.SMALL;
    }

    /** Takes a new cell to the brink of the procedure. {@code shelf} is for its old disks. */
    Staged stage(TestCell cell, Path shelf) throws IOException {
        if (procedure == Procedure.FOUNDING) {
            for (int replica = 0; replica < size(); replica++) {
                cell.handOutTicket(replica);
            }
            return new Staged(victim == Victim.LEADER ? 0 : FOUNDER, () -> cell.start(0, 1, 2), () -> true);
        }
        if (procedure == Procedure.MIGRATION) {
            return stageMigration(cell);
        }
        if (procedure == Procedure.ARCHIVING) {
            return stageArchiving(cell, shelf);
        }
        cell.foundedWith(3).start(0, 1, 2);
        cell.admit("founded", 5);
        cell.awaitAgreement();
        if (procedure == Procedure.SEGMENTS) {
            return new Staged(FOUNDER, () -> {}, deletesARun(cell));
        }
        if (size() == 3) {
            cell.stop(FOUNDER);
            if (procedure == Procedure.LATE_VOLUME) {
                Files.move(cell.folder(FOUNDER), shelf);
            }
            return new Staged(FOUNDER, () -> cell.start(FOUNDER), () -> true);
        }
        if (procedure == Procedure.GROWTH) {
            cell.admitUntilPurged(cell.leader(), 0);
        }
        if (start == Start.OLD) {
            shelve(cell, shelf);
        }
        return procedure == Procedure.GROWTH ? stageGrowth(cell, shelf) : stageInGrownCell(cell, shelf);
    }

    private static Staged stageMigration(TestCell cell) throws IOException {
        cell.foundedAt(FeatureLevel.FOUR).start(0, 1, 2);
        cell.admitUntilPurged(FOUNDER, 0);
        cell.awaitAgreement();
        return new Staged(FOUNDER, () -> {}, () -> {
            cell.raiseFeatureLevel();
            return cell.hasMigrated(FOUNDER);
        });
    }

    /** The store is down until the procedure begins. */
    private static Staged stageArchiving(TestCell cell, Path store) throws IOException {
        cell.archivingIn(store);
        Files.delete(store);
        cell.start(0, 1, 2);
        cell.admit("old", 12);
        cell.settle("old", 12);
        cell.awaitAgreement();
        Path history = DataFolder.existing(cell.folder(FOUNDER)).history();
        return new Staged(
                FOUNDER,
                () -> Files.createDirectory(store),
                () -> cell.get(FOUNDER).historySize().archivedIds() == 12
                        && Folders.list(history).stream()
                                .noneMatch(file -> file.getFileName().toString().matches("1-.*events")));
    }

    private static Check deletesARun(TestCell cell) throws IOException {
        Path history = DataFolder.existing(cell.folder(FOUNDER)).history();
        Set<Path> seen = new HashSet<>();
        return () -> {
            List<Path> now = Folders.list(history);
            seen.addAll(now);
            return seen.size() > now.size();
        };
    }

    private Staged stageGrowth(TestCell cell, Path shelf) throws IOException {
        if (start == Start.OLD) {
            cell.admit("forgotten", 10);
            cell.stop(FOUNDER);
            unshelve(cell, shelf);
        }
        int crashing = switch (victim) {
            case LEADER -> cell.leader();
            case FOUNDER -> FOUNDER;
            case FOURTH -> 3;
            case FIFTH -> 4;
        };
        return new Staged(crashing, cell::grow, () -> true);
    }

    private Staged stageInGrownCell(TestCell cell, Path shelf) throws IOException {
        cell.grow();
        cell.awaitAgreement();
        boolean refills = procedure != Procedure.CHECKPOINT && procedure != Procedure.RESTORE;
        if (refills) {
            // The leader that grew the cell purges nothing for a minute.
            cell.decideWithout(List.of(cell.leader()), "deposed");
            cell.cutOff(List.of());
            cell.awaitAgreement();
        }
        if (procedure == Procedure.CHECKPOINT && start == Start.CURRENT) {
            int crashing = victim == Victim.LEADER ? cell.leader() : FOUNDER;
            return new Staged(crashing, () -> {}, takesACheckpoint(cell, crashing));
        }
        if (start == Start.CURRENT && restores()) {
            shelve(cell, shelf);
        }
        long reached = cell.get(FOUNDER).committed().index();
        cell.stop(FOUNDER);
        if (start != Start.CURRENT || restores()) {
            unshelve(cell, shelf);
        }
        if (refills) {
            cell.admitUntilPurged(cell.leader(), reached + 10);
        }
        if (procedure == Procedure.MOVE) {
            cell.move(FOUNDER);
            IntStream.of(0, 1, 3, 4).forEach(other -> cell.get(other).readdress(cell.config(other)));
        }
        Check isOver = procedure == Procedure.CHECKPOINT ? takesACheckpoint(cell, FOUNDER) : () -> true;
        return new Staged(FOUNDER, () -> cell.start(FOUNDER), isOver);
    }

    private boolean restores() {
        return procedure == Procedure.RESTORE || procedure == Procedure.RESTORE_AND_REFILL;
    }

    private static void shelve(TestCell cell, Path shelf) throws IOException {
        Backup.take(DataFolder.existing(cell.folder(FOUNDER)), shelf);
    }

    private void unshelve(TestCell cell, Path shelf) throws IOException {
        Folders.delete(cell.folder(FOUNDER));
        if (start != Start.EMPTY) {
            Files.move(shelf, cell.folder(FOUNDER));
            if (!restores()) {
                cell.passForSnapshot(FOUNDER);
            }
        }
    }

    private static Check takesACheckpoint(TestCell cell, int replica) throws IOException {
        Checkpoints checkpoints = new Checkpoints(DataFolder.existing(cell.folder(replica)));
        Position now = cell.get(cell.leader()).committed();
        return () -> {
            Checkpoint latest = checkpoints.latest();
            return latest != null && latest.position().reaches(now);
        };
    }

    @Override
    public String toString() {
        return procedure + "/" + victim + "/" + start;
    }
}
