package dev.tollgate.replica.crash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Decision;
import dev.tollgate.replica.Replica;
import dev.tollgate.replica.Samples;
import dev.tollgate.replica.TestCell;
import dev.tollgate.replica.crash.CrashPoint.Crash;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.SealGraft;
import dev.tollgate.replica.store.Segment;
import dev.tollgate.transport.FoundingTicket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One run of a scene, under load, on a cell of its own. With no crash point, it lists them. With one, it cuts the victim
 * off at that step and keeps what its disk would hold. The process runs on, but nothing that it does from then on counts.
 */
final class Trial implements DurableSteps.Watcher, AutoCloseable {
    /** The log is synced without end, so only the first few steps of one name are crash points. */
    private static final int MOST_REPEATS = 6;

    private static final long PAUSE_MS = 40;
    private static final long MOST_LAG = 4;

    /** A procedure's last steps come after its effect shows. */
    private static final int PAUSES_AFTER_THE_END = 20;

    private final Scene scene;
    private final DurableSteps steps;
    private final Path root;
    private final TestCell cell;
    private final List<Decision> acknowledged = new CopyOnWriteArrayList<>();
    private final List<CrashPoint> found = new ArrayList<>();
    private final Map<String, Integer> repeats = new HashMap<>();
    private final Map<Crash, Integer> digests = new EnumMap<>(Crash.class);
    private final Map<Integer, SealGraft> seals = new HashMap<>();
    private final FolderWatch folders = new FolderWatch();
    private CrashPoint point;
    private int victim;
    private Disk synced;
    private volatile Disk wreck;
    private volatile boolean restarted;

    /** A planted fault: the disks ignore a sync of these. */
    Predicate<Path> ignoresSync = path -> false;

    /** A planted fault: the replicas go on answering after their disks have stopped. */
    boolean outlivesItsDisks;

    /** Whether the load goes on until the crash point comes, and not only for a while after the procedure. */
    boolean awaitsItsStep;

    Trial(Scene scene, DurableSteps steps, Path root) throws IOException {
        this.scene = scene;
        this.steps = steps;
        this.root = Files.createDirectories(root);
        cell = new TestCell(root.resolve("cell"), scene.size(), scene.tuning(), 0);
        steps.watch(root, this);
    }

    /** The steps before which a crash leaves something new. */
    List<CrashPoint> findPoints() throws IOException, InterruptedException {
        play();
        folders.assertNoneFailed();
        folders.assertNoneAwaitsASync();
        return found;
    }

    /** False if this run did not come to that step. It throws if a promise is broken. */
    boolean crashAt(CrashPoint aim) throws IOException, InterruptedException {
        point = aim;
        play();
        if (wreck == null) {
            return false;
        }
        if (outlivesItsDisks) {
            cell.cutOff(List.of());
            acknowledged.addAll(cell.admit("unsaved", 1));
        }
        int[] crashed = crashed().toArray();
        cell.stop(crashed);
        for (int replica : crashed) {
            wreck.restore(cell.folder(replica));
            wreck.restore(cell.ticket(replica));
            wreck.restore(FoundingTicket.stubOf(cell.ticket(replica)));
            seals.get(replica).graft(point.crash() != Crash.KILL);
        }
        boolean hasLeftItsVolume = scene.procedure() == Scene.Procedure.LATE_VOLUME && mountVolume();
        restarted = true;
        cell.cutOff(List.of());
        cell.start(crashed);
        folders.assertNoneFailed();
        cell.awaitAgreement();
        cell.assertKeeps(acknowledged);
        assertVictimKnowsAll();
        folders.assertNoneFailed();
        if (hasLeftItsVolume) {
            folders.assertWasUnsealed(cell.folder(victim));
        }
        acknowledged.addAll(Cuts.tryAll(cell, scene.size(), victim));
        cell.assertKeeps(acknowledged);
        return true;
    }

    /** Only the leader answers clients, so nothing else reads a follower's index. */
    private void assertVictimKnowsAll() {
        for (Decision made : acknowledged) {
            TestCell.awaitTrue(() -> {
                try {
                    Decided found = cell.get(victim).find(made.id());
                    assertThat(found == null ? null : found.decision()).isEqualTo(made);
                    return true;
                } catch (IllegalStateException installing) {
                    return false;
                }
            });
        }
    }

    /** True if the folder that the volume replaces holds records. */
    private boolean mountVolume() throws IOException {
        Path folder = cell.folder(victim);
        boolean stored = Files.exists(folder.resolve("identity.json"))
                && !Segment.in(DataFolder.existing(folder).log()).isEmpty();
        Folders.delete(folder);
        Files.move(root.resolve("shelf"), folder);
        folders.excuse(folder);
        return stored;
    }

    private void play() throws IOException, InterruptedException {
        Scene.Staged staged = scene.stage(cell, root.resolve("shelf"));
        acknowledged.addAll(cell.admitted());
        synchronized (this) {
            victim = staged.victim();
            synced = new Disk(root.resolve("cell"));
            for (int replica = 0; replica < scene.size(); replica++) {
                folders.look(cell.folder(replica));
            }
            if (scene.start() == Scene.Start.OLD) {
                folders.excuse(cell.folder(victim));
            }
        }
        staged.act().begin();
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        for (int number = 0, left = PAUSES_AFTER_THE_END; (left > 0 || awaitsItsStep) && wreck == null; number++) {
            if (keepsUp()) {
                submit("load" + number);
            }
            Thread.sleep(PAUSE_MS);
            if (left < PAUSES_AFTER_THE_END || (isSettled() && staged.isOver().holds())) {
                left--;
            } else if (Instant.now().isAfter(deadline)) {
                throw new AssertionError("The procedure does not end.");
            }
            if (awaitsItsStep && Instant.now().isAfter(deadline)) {
                throw new AssertionError("The crash point does not come.");
            }
        }
        synchronized (this) {
            synced = null;
        }
    }

    /** A cell takes its steps one at a time here, so on a busy machine a fixed rate would swamp it. */
    private boolean keepsUp() {
        LongSummaryStatistics applied = replicas().stream()
                .filter(replica -> replica.obstacle() == null)
                .mapToLong(replica -> replica.committed().index())
                .summaryStatistics();
        return applied.getCount() > 0 && applied.getMax() - applied.getMin() < MOST_LAG;
    }

    private boolean isSettled() {
        return replicas().stream().allMatch(replica -> replica.obstacle() == null && replica.leader() != null);
    }

    private List<Replica> replicas() {
        return IntStream.range(0, scene.size())
                .mapToObj(cell::get)
                .filter(Objects::nonNull)
                .toList();
    }

    private void submit(String id) {
        for (Replica replica : replicas()) {
            replica.request(new Request.Submit(Samples.query(id), 10_000), answer -> {
                if (answer instanceof Answer.Recorded recorded && wreck == null) {
                    acknowledged.add(recorded.record().decision());
                }
            });
        }
    }

    @Override
    public void before(Step step) throws IOException {
        if (restarted) {
            folders.take(step);
        }
        if (synced == null || wreck != null) {
            return;
        }
        Path folder = cell.folder(victim);
        if (step.target().startsWith(folder) && !step.isDeepIn(folder.resolve("scratch"))) {
            String name = step.name(folder);
            int repeat = repeats.merge(name, 1, Integer::sum);
            if (point == null && repeat <= MOST_REPEATS) {
                note(step, name, repeat);
            } else if (point != null && point.step().equals(name) && point.repeat() == repeat) {
                crashed().forEach(replica -> cell.setCut(replica, true));
                for (int replica : crashed().toArray()) {
                    seals.put(replica, new SealGraft(cell.folder(replica)));
                }
                wreck = leftBy(point.crash());
                return;
            }
        }
        folders.take(step);
        if (!(step.isSync() && ignoresSync.test(step.path()))) {
            synced.take(step);
        }
    }

    private void note(Step step, String name, int repeat) throws IOException {
        for (Crash crash : step.isSync() ? Crash.values() : new Crash[] {Crash.KILL}) {
            Integer digest = leftBy(crash).digest(cell.folder(victim));
            if (!digest.equals(digests.put(crash, digest))) {
                found.add(new CrashPoint(scene, crash, name, repeat));
            }
        }
    }

    private Disk leftBy(Crash crash) throws IOException {
        return crash == Crash.KILL ? new Disk(root.resolve("cell")) : synced;
    }

    private IntStream crashed() {
        return point.crash() == Crash.BLACKOUT ? IntStream.range(0, scene.size()) : IntStream.of(victim);
    }

    /** For the report of a failure. */
    List<String> standings() {
        return replicas().stream()
                .map(replica -> replica.committed() + " led by " + replica.leader() + ": "
                        + replica.stopped()
                                .handle((done, fault) -> String.valueOf(fault))
                                .getNow(replica.obstacle()))
                .toList();
    }

    @Override
    public void close() throws IOException {
        cell.close();
        steps.forget(root);
        Folders.delete(root);
    }
}
