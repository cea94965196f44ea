package dev.tollgate.replica.crash;

import dev.tollgate.replica.crash.CrashPoint.Crash;
import dev.tollgate.replica.crash.Scene.Procedure;
import dev.tollgate.replica.crash.Scene.Start;
import dev.tollgate.replica.crash.Scene.Victim;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.logging.LogManager;
import java.util.regex.Pattern;

/** Finds each scene's crash points, and tries them side by side. {@link CrashPointsTest} starts it, with steps.c. */
final class CrashPoints {
    private enum Outcome {
        PASSED,
        FAILED,
        /** The steps of a procedure differ a little from run to run. */
        NOT_REACHED
    }

    /** A fault that the checks must catch, with those words. */
    private record Plant(String symptom, CrashPoint point, Consumer<Trial> fault) {}

    private static final Scene RESTART = new Scene(Procedure.RESTART, Victim.FOUNDER, Start.CURRENT);
    private static final Scene LATE_VOLUME = new Scene(Procedure.LATE_VOLUME, Victim.FOUNDER, Start.EMPTY);
    private static final Scene MIGRATION = new Scene(Procedure.MIGRATION, Victim.FOUNDER, Start.CURRENT);
    private static final Scene SEGMENTS = new Scene(Procedure.SEGMENTS, Victim.FOUNDER, Start.CURRENT);
    private static final String LOG_SYNC = "sync /raft/GROUP/current/log_inprogress_N";

    private static final List<Plant> PLANTS = List.of(
            new Plant("Unknown", new CrashPoint(RESTART, Crash.BLACKOUT, LOG_SYNC, 3), trial -> {
                trial.outlivesItsDisks = true;
            }),
            new Plant("lost its seal", new CrashPoint(RESTART, Crash.POWER_LOSS, LOG_SYNC, 3), ignoring("seal-")),
            new Plant("forgot", new CrashPoint(RESTART, Crash.POWER_LOSS, LOG_SYNC, 3), ignoring("starts")),
            new Plant(
                    "lost its seal",
                    new CrashPoint(SEGMENTS, Crash.POWER_LOSS, "sync /raft/GROUP/sm", 3),
                    ignoring("^history$")));

    /** A cell under load keeps about two cores busy, and one that is starved elects no leader in time. */
    private static final int JOBS = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

    private static final int ATTEMPTS_TO_REACH = 2;
    private static final int OTHER_SCENES_IN_A_SAMPLE = 2;
    private static final String SEAL_AND_ROSTER = "^(RESTART|LATE_VOLUME.*BLACKOUT).*(seal|starts|log_).* #1$";

    /** Here the copied checkpoint is in place, and Ratis's file of voters still names three. */
    private static final CrashPoint ALWAYS_SAMPLED = new CrashPoint(
            new Scene(Procedure.REFILL, Victim.FOUNDER, Start.OLD), Crash.KILL, "sync /raft/GROUP/sm", 1);

    /** Here a restored folder's seal is written, and its mark is not yet removed. */
    private static final CrashPoint HALF_SEALED = new CrashPoint(
            new Scene(Procedure.RESTORE, Victim.FOUNDER, Start.CURRENT), Crash.KILL, "delete /backup", 1);

    private final Path root = Path.of(System.getenv("STEPS_ROOT"));
    private final DurableSteps steps = new DurableSteps(root);
    private final ExecutorService threads = Executors.newFixedThreadPool(Integer.getInteger("crash.jobs", JOBS));
    private final Random random = new Random(Long.getLong("crash.seed", 1));
    private final AtomicInteger trials = new AtomicInteger();
    private final Map<Outcome, Integer> counts = new ConcurrentSkipListMap<>();

    private CrashPoints() throws IOException {}

    public static void main(String[] arguments) throws Exception {
        // gRPC warns of every cut.
        LogManager.getLogManager().reset();
        Thread.currentThread().setUncaughtExceptionHandler((thread, fault) -> DurableSteps.giveUp(fault));
        Runtime.getRuntime().halt(new CrashPoints().run() ? 0 : 1);
    }

    private boolean run() throws InterruptedException, ExecutionException {
        String scenes = System.getProperty("crash.scenes");
        List<Future<Boolean>> plants = (scenes == null ? PLANTS : List.<Plant>of())
                .stream().map(plant -> threads.submit(() -> catches(plant))).toList();
        List<CrashPoint> points = scenes == null ? sample() : matching(scenes, System.getProperty("crash.steps", ""));
        System.out.println(points.size() + " crash points");
        sideBySide(points.stream()
                .<Callable<Outcome>>map(point -> () -> attempt(point))
                .toList());
        boolean caughtAll = true;
        for (Future<Boolean> plant : plants) {
            caughtAll &= plant.get();
        }
        System.out.println(counts);
        return caughtAll && counts.containsKey(Outcome.PASSED) && !counts.containsKey(Outcome.FAILED);
    }

    /** The first write of each kind to the seal and the roster, and one point in each of a few other scenes. */
    private List<CrashPoint> sample() throws InterruptedException, ExecutionException {
        List<Scene> others = new ArrayList<>(Scene.all());
        others.removeAll(List.of(RESTART, LATE_VOLUME, SEGMENTS, MIGRATION));
        others.removeIf(scene -> scene.procedure() == Procedure.ARCHIVING);
        Collections.shuffle(others, random);
        List<Scene> scenes = new ArrayList<>(others.subList(0, OTHER_SCENES_IN_A_SAMPLE));
        scenes.addAll(List.of(RESTART, LATE_VOLUME));
        List<CrashPoint> points = new ArrayList<>(List.of(ALWAYS_SAMPLED, HALF_SEALED));
        points.add(new CrashPoint(MIGRATION, Crash.BLACKOUT, "sync /raft/GROUP/history", 1));
        // With no fault planted, these show that the writes before them were durable.
        PLANTS.stream().map(Plant::point).distinct().forEach(points::add);
        for (List<CrashPoint> found : find(scenes)) {
            Collections.shuffle(found, random);
            found.stream()
                    .filter(point -> others.contains(point.scene()))
                    .limit(1)
                    .forEach(points::add);
            found.stream().filter(point -> has(point, SEAL_AND_ROSTER)).forEach(points::add);
        }
        return points;
    }

    private List<CrashPoint> matching(String scenes, String crashes) throws InterruptedException, ExecutionException {
        List<CrashPoint> points = new ArrayList<>();
        find(Scene.all().stream().filter(scene -> has(scene, scenes)).toList()).forEach(points::addAll);
        points.removeIf(point -> !has(point, crashes));
        // A run that is stopped early has then tried as many kinds of step as it could.
        Collections.shuffle(points, random);
        points.sort(Comparator.comparingInt(CrashPoint::repeat));
        return points;
    }

    private static boolean has(Object named, String pattern) {
        return Pattern.compile(pattern).matcher(named.toString()).find();
    }

    private List<List<CrashPoint>> find(List<Scene> scenes) throws InterruptedException, ExecutionException {
        return sideBySide(scenes.stream()
                .<Callable<List<CrashPoint>>>map(scene -> () -> find(scene))
                .toList());
    }

    private List<CrashPoint> find(Scene scene) throws IOException, InterruptedException {
        try (Trial trial = trial(scene)) {
            try {
                return trial.findPoints();
            } catch (AssertionError | IOException | RuntimeException fault) {
                fail(scene + ", with no crash", trial, fault);
                return new ArrayList<>();
            }
        }
    }

    private Outcome attempt(CrashPoint point) throws IOException, InterruptedException {
        for (int attempt = 0; attempt < ATTEMPTS_TO_REACH; attempt++) {
            try (Trial trial = trial(point.scene())) {
                try {
                    if (trial.crashAt(point)) {
                        return report(point, Outcome.PASSED);
                    }
                } catch (AssertionError | IOException | RuntimeException fault) {
                    return fail(point, trial, fault);
                }
            }
        }
        return report(point, Outcome.NOT_REACHED);
    }

    private synchronized Outcome fail(Object what, Trial trial, Throwable fault) {
        report(what + ": " + fault.toString().replaceAll("\\s+", " "), Outcome.FAILED);
        trial.standings().forEach(line -> System.out.println("  " + line));
        fault.printStackTrace(System.out);
        return Outcome.FAILED;
    }

    private synchronized Outcome report(Object what, Outcome outcome) {
        System.out.printf("%-11s %s%n", outcome, what);
        counts.merge(outcome, 1, Integer::sum);
        return outcome;
    }

    private static Consumer<Trial> ignoring(String syncsOf) {
        return trial -> trial.ignoresSync = path -> has(path.getFileName(), syncsOf);
    }

    private boolean catches(Plant plant) throws IOException, InterruptedException {
        try (Trial trial = trial(plant.point.scene())) {
            plant.fault.accept(trial);
            trial.awaitsItsStep = true;
            try {
                trial.crashAt(plant.point);
            } catch (AssertionError caught) {
                if (String.valueOf(caught.getMessage()).contains(plant.symptom)) {
                    System.out.printf("%-11s the planted fault '%s'%n", "CAUGHT", plant.symptom);
                    return true;
                }
                fail(plant.point, trial, caught);
            }
        }
        System.out.printf("%-11s the planted fault '%s'%n", "MISSED", plant.symptom);
        return false;
    }

    private Trial trial(Scene scene) throws IOException {
        return new Trial(scene, steps, root.resolve("trial-" + trials.incrementAndGet()));
    }

    private <T> List<T> sideBySide(List<Callable<T>> tasks) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        for (Future<T> result : threads.invokeAll(tasks)) {
            results.add(result.get());
        }
        return results;
    }
}
