package dev.tollgate.replay.world;

import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cell's archive. It does nothing until it is told to upload. Replicas forget IDs as early as the log allows. */
public final class SimulatedArchive {
    /** The index takes one new ID in so many for an archived one, which is far more than a real one does. */
    private static final int MISTAKEN_ONE_IN = 5;

    private final StampedHistory history;
    private final LongSupplier clock;
    private final Set<String> knownAbsent = new HashSet<>();
    private @Nullable ArchiveMark uploaded;
    private long graceEndsAt = Scheduler.NEVER;
    private boolean down;
    private boolean mistaking;

    SimulatedArchive(StampedHistory history, LongSupplier clock) {
        this.history = history;
        this.clock = clock;
    }

    /** From now on no replica gets more grace, and each has that much left. */
    public void withholdGrace(long leftMicros) {
        graceEndsAt = clock.getAsLong() + leftMicros;
    }

    public boolean graceIsOver() {
        return clock.getAsLong() >= graceEndsAt;
    }

    double graceLeftS() {
        return Math.max(0, graceEndsAt - clock.getAsLong()) / (double) Scheduler.SECOND;
    }

    public void uploadUpTo(long seq) {
        uploaded = new ArchiveMark(0, seq);
    }

    public void setDown(boolean isDown) {
        down = isDown;
    }

    public void setMistaking(boolean mistakes) {
        mistaking = mistakes;
    }

    @Nullable
    ArchiveMark uploaded() {
        return uploaded;
    }

    /** As a leader sees them whose replica has applied the events up to {@code seq}. */
    Decisions decisionsAsOf(LongSupplier seq, Supplier<Tampering> tampering) {
        return new Decisions() {
            @Override
            public @Nullable Decided find(String id) {
                return history.findKept(id, seq.getAsLong());
            }

            @Override
            public boolean mayBeArchived(String id) {
                if (uploaded == null) {
                    return false;
                }
                return history.findAsOf(id, seq.getAsLong()) == null
                        ? mistaking && id.hashCode() % MISTAKEN_ONE_IN == 0 && !knownAbsent.contains(id)
                        : find(id) == null && tampering.get().indexes(id);
            }

            @Override
            public @Nullable Decided recall(String id) {
                if (down) {
                    throw new ArchiveException("The store is down.", null);
                }
                Decided decided = history.findAsOf(id, seq.getAsLong());
                if (decided == null && mistaking) {
                    knownAbsent.add(id);
                }
                return decided;
            }
        };
    }
}
