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

    private static final int ATTEMPTS_TO_REACH = 2;
    private static final int SCENES_IN_A_SAMPLE = 3;

    /** Here the copied checkpoint is in place, and Ratis's file of voters still names three. */
    private static final CrashPoint ALWAYS_SAMPLED = new CrashPoint(
            new Scene(Procedure.REFILL, Victim.FOUNDER, Start.OLD), Crash.KILL, "sync /raft/GROUP/sm", 1);

    private final Path root = Path.of(System.getenv("STEPS_ROOT"));
    private final DurableSteps steps = new DurableSteps(root);
    private final ExecutorService threads = Executors.newFixedThreadPool(Integer.getInteger("crash.jobs", 8));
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
        Future<Boolean> plant = threads.submit(this::catchesLyingDisks);
        String scenes = System.getProperty("crash.scenes");
        List<CrashPoint> points = scenes == null ? sample() : matching(scenes, System.getProperty("crash.steps", ""));
        System.out.println(points.size() + " crash points");
        sideBySide(points.stream()
                .<Callable<Outcome>>map(point -> () -> attempt(point))
                .toList());
        System.out.println(counts + (plant.get() ? "" : ", and disks that ignore syncs went unnoticed"));
        return plant.get() && counts.containsKey(Outcome.PASSED) && !counts.containsKey(Outcome.FAILED);
    }

    private List<CrashPoint> sample() throws InterruptedException, ExecutionException {
        List<Scene> scenes = new ArrayList<>(Scene.all());
        Collections.shuffle(scenes, random);
        List<CrashPoint> points = new ArrayList<>(List.of(ALWAYS_SAMPLED));
        for (List<CrashPoint> found : find(scenes.subList(0, SCENES_IN_A_SAMPLE))) {
            Collections.shuffle(found, random);
            found.stream().limit(1).forEach(points::add);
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
        report(what, Outcome.FAILED);
        trial.standings().forEach(line -> System.out.println("  " + line));
        fault.printStackTrace(System.out);
        return Outcome.FAILED;
    }

    private synchronized Outcome report(Object what, Outcome outcome) {
        System.out.printf("%-11s %s%n", outcome, what);
        counts.merge(outcome, 1, Integer::sum);
        return outcome;
    }

    private boolean catchesLyingDisks() throws IOException, InterruptedException {
        Scene scene = new Scene(Procedure.CHECKPOINT, Victim.LEADER, Start.CURRENT);
        try (Trial trial = trial(scene)) {
            trial.lyingDisks = true;
            trial.crashAt(new CrashPoint(scene, Crash.BLACKOUT, "sync /raft/GROUP/current/log_inprogress_N", 10));
            return false;
        } catch (AssertionError caught) {
            return String.valueOf(caught.getMessage()).contains("Unknown");
        }
    }

    /** Each has a loopback address of its own, so that no other takes the port of a replica that is down. */
    private Trial trial(Scene scene) throws IOException {
        int number = trials.incrementAndGet();
        String host =
                "127." + (1 + ProcessHandle.current().pid() % 250) + "." + number / 250 + "." + (1 + number % 250);
        return new Trial(scene, steps, root.resolve("trial-" + number), host);
    }

    private <T> List<T> sideBySide(List<Callable<T>> tasks) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        for (Future<T> result : threads.invokeAll(tasks)) {
            results.add(result.get());
        }
        return results;
    }
}
