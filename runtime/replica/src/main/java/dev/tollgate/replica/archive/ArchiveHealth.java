package dev.tollgate.replica.archive;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Problem;
import dev.tollgate.objects.StoreException;
import dev.tollgate.replica.store.CellArchive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is wrong with a cell's archive, as its leader finds it. Any thread may use it. */
public final class ArchiveHealth {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveHealth.class);
    private static final long PROMISED_LAG_MS = 10_000;
    private static final long NOT_LEADING = Long.MAX_VALUE;
    private static final String NOT_AGREED = "its replicas have yet to compare their events, as after an upgrade";

    private final String cell;
    private final LongSupplier millis;
    private long wholeAtMs = NOT_LEADING;
    private @Nullable String obstacle;
    private boolean segmentsStuck;
    private boolean ignoresConditions;
    private boolean graceWithheld;
    private @Nullable String damage;
    private long damagedSeq;

    ArchiveHealth(String cell, LongSupplier millis) {
        this.cell = cell;
        this.millis = millis;
    }

    /** How long ago the archive last had every event, or this replica began to lead. Zero at a follower. */
    public synchronized long lagMs() {
        return wholeAtMs == NOT_LEADING ? 0 : millis.getAsLong() - wholeAtMs;
    }

    public synchronized boolean isDamaged() {
        return damage != null && wholeAtMs != NOT_LEADING;
    }

    public synchronized boolean isBehind() {
        return lagMs() > PROMISED_LAG_MS || segmentsStuck;
    }

    public synchronized boolean isGraceWithheld() {
        return graceWithheld;
    }

    /** The log records each change of these, so they hold no figure that runs. */
    public synchronized List<Problem> problems() {
        List<Problem> found = new ArrayList<>();
        if (isBehind()) {
            String why = requireNonNullElse(obstacle, "it is still being filled, or its store is slow");
            found.add(behind(why));
        }
        if (damage != null) {
            found.add(new Problem(Problem.ARCHIVE_DAMAGED, cell, "In the archive of " + cell + ", " + damage + "."));
        }
        if (ignoresConditions) {
            found.add(new Problem(
                    Problem.ARCHIVE_UNSAFE,
                    cell,
                    "In the archive of " + cell + ", " + CellArchive.IGNORES_CONDITIONS
                            + ". Move it to another store."));
        }
        if (graceWithheld) {
            found.add(new Problem(
                    Problem.GRACE_WITHHELD,
                    cell,
                    "A restore of " + cell
                            + " has begun, so the cell stops when its grace has run out. To call that off,"
                            + " repeat 'tollgate cell restore " + cell
                            + " --accept-data-loss' while the cell answers."));
        }
        return found;
    }

    /** Of a cell that has archived, under a leader that does not know where. */
    public Problem notConfigured() {
        return behind("its leader's configuration does not name it");
    }

    private Problem behind(String why) {
        return new Problem(
                Problem.ARCHIVE_BEHIND,
                cell,
                "The archive of " + cell + " is behind: " + why + (why.endsWith(".") ? "" : "."));
    }

    synchronized void leading(boolean leads) {
        if (leads && wholeAtMs == NOT_LEADING) {
            obstacle = null;
        }
        wholeAtMs = leads ? Math.min(wholeAtMs, millis.getAsLong()) : NOT_LEADING;
    }

    synchronized void wasWholeAt(long timeMs) {
        wholeAtMs = timeMs;
        obstacle = segmentsStuck ? obstacle : null;
    }

    synchronized void awaitsAgreement() {
        obstacle = requireNonNullElse(obstacle, NOT_AGREED);
    }

    synchronized void setSegmentsStuck(boolean stuck) {
        segmentsStuck = stuck;
    }

    synchronized void setIgnoresConditions(boolean ignores) {
        ignoresConditions = ignores;
    }

    synchronized void setGraceWithheld(boolean withheld) {
        graceWithheld = withheld;
    }

    synchronized void uploadFailed(Exception fault) {
        if (obstacle == null || obstacle.equals(NOT_AGREED)) {
            obstacle = String.valueOf(fault.getMessage());
            LOG.warn("The archive cannot be used, and is tried again: {}", fault.toString());
        }
    }

    /** Of that event, or of the listing if it is zero. */
    synchronized void readFailed(long seq, IOException fault) {
        if (isDamage(fault) && damage == null) {
            damage = fault.getMessage();
            damagedSeq = seq;
            LOG.error("In the archive, {}. See docs/runbook.md.", damage);
        }
    }

    /** What a check finds replaces what was named before, which may be sound by now. */
    synchronized void checkFailed(long seq, IOException fault) {
        if (isDamage(fault) && !Objects.equals(damage, fault.getMessage())) {
            damage = null;
            readFailed(seq, fault);
        }
    }

    private static boolean isDamage(IOException fault) {
        return !(fault instanceof StoreException refusal) || refusal.kind() == StoreException.Kind.MISSING;
    }

    synchronized long damagedSeq() {
        return damagedSeq;
    }

    /** The listing is sound, and so is the segment of that event. */
    synchronized void foundSound(long seq) {
        if (seq == damagedSeq) {
            damage = null;
            damagedSeq = 0;
        }
    }
}
