package dev.tollgate.testbed.faults;

import dev.tollgate.audit.Audit;
import dev.tollgate.audit.AuditReport;
import dev.tollgate.audit.Outage;
import dev.tollgate.audit.RecordFile;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.LiveHistory;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.Folders;
import dev.tollgate.deploy.Target;
import dev.tollgate.formats.Documents;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** One run of a scenario: a new cluster, traffic, the script, the aftermath and the audit. */
public final class ScenarioRun {
    private static final double WARM_UP_S = 10;
    private static final int MOST_SKEW_S = 86_400;

    /** Just within the 0.3% that a lease allows for. It is a fast leader that endangers leases. */
    private static final double RATE_ERROR = 0.0028;

    private final Scenario scenario;
    private final Conditions conditions;
    private final ScenarioVerdict verdict;
    private final Path dir;

    private ScenarioRun(Scenario scenario, Conditions conditions, ScenarioVerdict verdict) throws IOException {
        this.scenario = scenario;
        this.conditions = conditions;
        this.verdict = verdict;
        dir = Files.createTempDirectory("tollgate-" + scenario.name() + "-");
    }

    /** It leaves no process behind, and leaves its folder only after a failure or if asked to. */
    public static ScenarioVerdict run(Scenario scenario, Conditions asked, boolean keep, Consumer<String> say)
            throws IOException, InterruptedException {
        ScenarioVerdict verdict = new ScenarioVerdict(say);
        ScenarioRun trial = new ScenarioRun(scenario, scenario.adjust().apply(asked), verdict);
        trial.run();
        if (verdict.failures().isEmpty() && !keep) {
            Folders.delete(trial.dir);
        } else {
            verdict.note("The nodes' logs, the clients' record and the outages are kept in " + trial.dir);
        }
        return verdict;
    }

    private void run() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.prepare(dir, conditions.options(), Lifetime.ATTACHED)) {
            falsifyClocks(cluster);
            cluster.start(line -> {});
            List<Target> targets = Target.of(cluster.nodes());
            try (TollgateClient operator = TollgateClient.connect(ClientOptions.of(Target.urls(targets)))) {
                List<Outage> outages;
                try (RecordFile record = new RecordFile(record());
                        Crowd crowd = new Crowd(conditions, targets, record)) {
                    outages = play(new Stage(cluster, crowd, operator, verdict, conditions.seed()));
                }
                Documents.write(dir.resolve("outages.json"), outages);
                audit(operator, outages);
            }
        }
    }

    private void falsifyClocks(LocalCluster cluster) throws IOException {
        if (conditions.clocks() != Clocks.Mode.TRUE) {
            Random random = new Random(conditions.seed());
            for (Node node : cluster.nodes().serving()) {
                long skewS = random.nextInt(conditions.clocks() == Clocks.Mode.ALL ? 0 : -MOST_SKEW_S, MOST_SKEW_S);
                double rate = 1
                        + (node.name().contains("-replica-") && !node.name().endsWith("replica-3")
                                ? RATE_ERROR
                                : -RATE_ERROR);
                cluster.setEnvironment(
                        node.name(), new Clocks(cluster).install(node, conditions.clocks(), skewS, rate));
            }
        }
    }

    /** What was recorded is audited even if the script could not go on. */
    private List<Outage> play(Stage stage) throws InterruptedException {
        try {
            stage.crowd.start();
            stage.pass(WARM_UP_S);
            scenario.script().play(stage);
            verdict.note("load average %.0f on %d cores"
                    .formatted(
                            ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
                            Runtime.getRuntime().availableProcessors()));
            stage.drain();
            verdict.note("in all: " + stage.crowd.sample().figures());
            verdict.note("refused: " + stage.crowd.sample().reasons());
            new Aftermath(stage).check();
        } catch (IOException | TollgateException fault) {
            verdict.require(false, "the scenario stopped: " + fault.getMessage());
        }
        verdict.require(
                stage.crowd.calls.surprises().isEmpty(), "unexplained errors: " + stage.crowd.calls.surprises());
        return stage.saboteur.outages();
    }

    private void audit(TollgateClient operator, List<Outage> outages) throws IOException {
        try (Audit audit = new Audit()) {
            RecordFile.read(record(), audit.recorder("crowd"));
            AuditReport report = audit.finish(new LiveHistory(operator), outages);
            report.lines().forEach(verdict::note);
            AuditReport.Checked checked = report.checked();
            verdict.require(
                    report.passed() && checked.stillHeld() == 0 && checked.admissions() > 0,
                    "the audit of %,d admissions found %,d violations, and %,d without a release"
                            .formatted(checked.admissions(), report.violations(), checked.stillHeld()));
        }
    }

    private Path record() {
        return dir.resolve("record.jsonl");
    }
}
