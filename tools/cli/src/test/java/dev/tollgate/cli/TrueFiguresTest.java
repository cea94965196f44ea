package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What replay, what-if and advise say of small traces whose right answers can be worked out on paper. */
class TrueFiguresTest {
    private static final int DAY_S = 86_400;

    /** It moves 10 GB to b, for $1. */
    private static final String TRANSFER = """
            "compute_sites": ["b"], "inputs": [{"name": "t", "sites": ["a"], "gb": 10, "cores": 1}]""";

    private static final String WHOLE_SITE = """
            "compute_sites": ["a"], "inputs": [{"sites": ["a"], "gb": 0, "cores": 100}]""";
    private static final String LARGE_TRANSFER = TRANSFER.replace("\"cores\": 1", "\"cores\": 100");
    private static final String CAN_SLOW = "\"can_slow\": true, ";

    @TempDir
    Path folder;

    @Test
    void editingOneLimitKeepsTheTenantsOthers() throws IOException {
        write("{name: etl, max_cores: 500, max_daily_usd: 2}", 10, index -> line(index, 20 * index, TRANSFER));
        for (String edit : List.of("--max-cores=etl=500", "--max-cores=etl=600", "--max-gbps=etl=50")) {
            assertThat(whatIf(edit).at("/runs/0/summary/admitted").asInt()).isEqualTo(2);
        }
        assertThat(onTrace("what-if", "--max-cores=elt=600")).isEqualTo(2);
    }

    @Test
    void aLimitOnRunningQueriesOrAWeightIsAnEditByItself() throws IOException {
        write("{name: etl, max_cores: 500}", 3, index -> line(index, index, TRANSFER));
        assertThat(whatIf("--max-running=etl=1").at("/runs/0/summary/admitted").asInt())
                .isEqualTo(1);
        assertThat(onTrace("what-if", "--weight=etl=2")).isZero();
    }

    @Test
    void withDeadlinesEveryRunIsJudgedOnWhatEndsInTime() throws IOException {
        // Each needs 10 s of the whole site. In the 25 s that they have, two can end. With equal shares, only one does.
        write("{name: etl, default_deadline: 2.5}", 4, index -> line(index, 0, CAN_SLOW + WHOLE_SITE));
        Path speeds = folder.resolve("speeds.jsonl");
        JsonNode report = report("replay", "--policy=smallest-first", "--speeds=" + speeds);
        assertThat(report.get("totals").findValuesAsText("refused_percent"))
                .containsExactly("50.0", "75.0", "50.0", "50.0");
        assertThat(Files.readString(speeds)).contains("\"stop\":true");

        JsonNode run = report.at("/runs/0");
        assertThat(run.at("/summary/admitted").asInt()).isEqualTo(4);
        assertThat(run.at("/periods/0/refused").asInt()).isEqualTo(2);
        assertThat(run.at("/tracks/0/fills/0").asDouble()).isEqualTo(1);
        assertThat(run.at("/obstacles/0/name").asText()).isEqualTo("a");
        assertThat(report.at("/changes/best/0/description").asText()).startsWith("Enlarge the site a");
    }

    @Test
    void theReportsBoundCountsDeadlines() throws IOException {
        write("{name: etl, default_deadline: 2.5}", 4, index -> line(index, 0, CAN_SLOW + WHOLE_SITE));
        // With the second of grace, 26 s of the 40 fit.
        assertThat(report("replay").at("/bound/refused_percent").asDouble()).isBetween(30.0, 35.0);
    }

    @Test
    void aQueryThatGivesUpPaysForWhatItHadDone() throws IOException {
        // Four share b equally. Three give up after 13 s, with a third of their $1 spent, and the first then ends.
        write("{name: etl, default_deadline: 2}", 4, index -> line(index, 0, CAN_SLOW + LARGE_TRANSFER));
        JsonNode report = report("replay", "--policy=fair");
        assertThat(report.at("/totals/0/usd").asDouble())
                .isCloseTo(2, within(0.1))
                .isCloseTo(report.at("/runs/0/periods/0/usd").asDouble(), within(1e-9));
    }

    @Test
    void whatIfGivesDeadlinesAndAdvisesNoWaitBeyondThem() throws IOException {
        write("", 140, index -> line(index, 5 * index, WHOLE_SITE));
        JsonNode report = whatIf("--deadline=2");
        assertThat(report.at("/runs/0/summary/timeliness/missed").asInt()).isGreaterThan(60);
        assertThat(report.at("/runs/1/summary").hasNonNull("timeliness")).isFalse();
        assertThat(report.at("/changes/tried").toString()).contains("site a").doesNotContain("max_wait_s");
        assertThat(onTrace("what-if", "--deadline=0.5")).isEqualTo(2);
    }

    @Test
    void adviceCountsALateQueryAsRefused() throws IOException {
        write("", 2, this::lateIfSecond);
        JsonNode advice = advise(catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 1}"));
        assertThat(advice.at("/today/refused_percent").asDouble()).isEqualTo(50);
        assertThat(replay(folder.resolve("trace.jsonl"))).containsOnly("admit");
    }

    @Test
    void anUnlistedTenantDoesNotEscapeTheLimitsOfTheOthers() throws IOException {
        write("{name: '*', max_cores: 5, max_query_usd: 0.5}", 3, index -> line(index, 20 * index, TRANSFER));
        assertThat(whatIf("--max-cores=etl=600").at("/runs/0/summary/admitted").asInt())
                .isZero();
        write("{name: '*', max_daily_usd: 1}", 3, index -> line(index, 20 * index, TRANSFER));
        assertThat(onTrace("what-if", "--max-cores=etl=600")).isEqualTo(2);
    }

    @Test
    void aTenantsDefaultWaitCountsInTheBoundAndCanBeTakenAway() throws IOException {
        write("{name: etl, default_max_wait_s: 100}", 4, index -> line(index, index, WHOLE_SITE));
        JsonNode report = report("replay");
        assertThat(report.at("/runs/0/summary/admitted").asInt()).isEqualTo(4);
        assertThat(report.at("/bound/refused_percent").asDouble()).isZero();
        assertThat(report.at("/runs/0/admitted_after_end").asInt()).isEqualTo(3);
        assertThat(report.at("/runs/0/summary/mean_delay_s").asDouble()).isCloseTo(18, within(0.5));
        assertThat(whatIf("--max-wait-s=0").at("/runs/0/summary/admitted").asInt())
                .isEqualTo(1);
    }

    @Test
    void theBoundKnowsThatAReplacedQueryEnds() throws IOException {
        String old = line(0, 0, WHOLE_SITE).replace("\"runs_s\": 10", "\"runs_s\": 600");
        String next = line(1, 10, "\"replaces\": \"q0\", " + WHOLE_SITE).replace("\"runs_s\": 10", "\"runs_s\": 590");
        write("", 2, index -> index == 0 ? old : next);
        JsonNode report = report("replay");
        assertThat(report.at("/runs/0/summary/admitted").asInt()).isEqualTo(2);
        assertThat(report.at("/bound/refused_percent").asDouble()).isZero();
    }

    @Test
    void aDailyBudgetIsRenewedHoweverIdleTheHoursBetween() throws IOException {
        write("{name: etl, max_daily_usd: 1.25}", 7, night -> line(night, 7200 + night * DAY_S, TRANSFER));
        assertThat(replay(folder.resolve("trace.jsonl"))).hasSize(7).containsOnly("admit");
    }

    @Test
    void anImportedLogKeepsItsDaysAndMonths() throws IOException {
        Path log = Files.writeString(folder.resolve("log.csv"), """
                start,duration_s,cpu_s,tables,output_gb,tenant,site
                2026-03-30 23:50:00,10,10,t,10,etl,b
                2026-03-30 23:55:00,10,10,t,10,etl,b
                2026-03-31 00:05:00,10,10,t,10,etl,b
                2026-03-31 23:55:00,10,10,t,10,etl,b
                2026-04-01 00:05:00,10,10,t,10,etl,b
                """);
        Path catalog = catalog("{name: t, sites: [a], gb: 100, allowed_sites: [a]}");
        Path trace = folder.resolve("imported.jsonl");
        assertThat(run("import", log, "--catalog", catalog, "--out", trace)).isZero();
        write("{name: etl, max_daily_usd: 1.5}", 0, index -> "");
        assertThat(replay(trace)).containsExactly("admit", "reject", "admit", "reject", "admit");
        write("{name: etl, max_monthly_usd: 1.5}", 0, index -> "");
        assertThat(replay(trace)).containsExactly("admit", "reject", "reject", "reject", "admit");
    }

    @Test
    void adviceKeepsTheDaysOfATraceWithBudgets() throws IOException {
        write("{name: etl, max_daily_usd: 1.25}", 3, night -> line(night, 7200 + night * DAY_S, TRANSFER));
        assertThat(advise(catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 1}"))
                        .at("/today/refused_percent")
                        .asDouble())
                .isZero();
    }

    @Test
    void sparksInputsAreReadsOfTheirFolders() throws IOException {
        String spark = """
                "labels": {"engine": "spark"}, "compute_sites": ["b"], "inputs": [\
                {"name": "t#0", "sites": ["a"], "gb": 10, "cores": 1}, {"name": "t#1", "sites": ["a"], "gb": 10, "cores": 1}, \
                {"name": "final steps#2", "sites": ["b"], "gb": 0, "cores": 1, "allowed_sites": ["b"]}]""";
        write("", 20, index -> line(index, 20 * index, spark));
        Path catalog = catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 1}, {name: '*', sites: [a], gb: 1}");

        JsonNode advice = advise(catalog);
        assertThat(advice.get("copies")).hasSize(1);
        assertThat(advice.at("/copies/0/table").asText()).isEqualTo("t");
        assertThat(advice.at("/today/refused_percent").asDouble()).isZero();

        JsonNode report = whatIf("--catalog=" + catalog, "--copy=t=b:2");
        assertThat(report.at("/runs/1/summary/usd").asDouble()).isCloseTo(40, within(1e-6));
        assertThat(report.at("/runs/0/summary/usd").asDouble()).isZero();
        assertThat(report.at("/runs/0/summary/admitted").asInt()).isEqualTo(20);
    }

    @Test
    void aMonthIsGivenOnlyForManyTransfersOverWholeDays() throws IOException {
        write("", 12, night -> line(night, night * DAY_S, TRANSFER));
        JsonNode report = whatIf("--servers=a=11");
        assertThat(report.path("traces_per_month").asDouble() * 12).isCloseTo(30, within(1e-6));
        // Each runs 10 s on one core of 100, in a trace that ends as the last one starts.
        double fills = 0;
        for (JsonNode fill : report.at("/runs/1/tracks/1/fills")) {
            fills += fill.asDouble();
        }
        assertThat(fills * report.at("/periods/length_s").asDouble()).isCloseTo(11 * 10 * 0.01, within(0.01));

        write("", 12, index -> line(index, 600 * index, TRANSFER));
        assertThat(whatIf("--servers=a=11").hasNonNull("traces_per_month")).isFalse();
        write("", 30, hour -> line(hour, 3600 * hour, hour == 0 ? TRANSFER : WHOLE_SITE));
        assertThat(whatIf("--servers=a=11").hasNonNull("traces_per_month")).isFalse();
    }

    @Test
    void aRecommendationsMonthlyBillIsThatOfWhatIfOnATraceTooLongForAdviceToReplayWhole() throws IOException {
        // One query keeps the estate busy throughout. Every other hour brings a transfer that is too large for b.
        String large = TRANSFER.replace("\"cores\": 1", "\"cores\": 105");
        String lasting = line(0, 0, WHOLE_SITE.replace("100", "1")).replace("_s\": 10", "_s\": 86000");
        write(
                "",
                32,
                hour -> hour % 23 == 0
                        ? lasting.replace("q0", "q" + hour).replace("\"at_s\": 0", "\"at_s\": " + 3600 * hour)
                        : line(hour, 3600 * hour, hour % 2 == 0 ? large : TRANSFER));
        JsonNode change =
                report("replay", "--compare=tollgate", "--today=tollgate").at("/changes/best/0");
        assertThat(change.get("description").asText()).isEqualTo("Enlarge the site b from 10 to 11 servers");
        assertThat(change.at("/trial/summary/admitted").asInt()).isEqualTo(32);
        assertThat(change.at("/trial/totals"))
                .isEqualTo(whatIf("--servers=b=11").at("/totals/0"));
    }

    @Test
    void aMonthsBillKeepsToABudgetThatTheTraceDoesNotSpend() throws IOException {
        write("{name: etl, max_monthly_usd: 100}", 48, index -> line(index, 1800 * index, TRANSFER));
        JsonNode report = report("replay", "--compare=tollgate", "--today=tollgate");
        double wantedUsd = 48 * report.get("traces_per_month").asDouble();
        assertThat(report.at("/runs/0/summary/admitted").asInt()).isEqualTo(48);
        assertThat(report.at("/totals/0/usd").asDouble()).isCloseTo(100, within(1e-6));
        assertThat(report.at("/totals/0/refused_queries_percent").asDouble())
                .isCloseTo(100 * (1 - 100 / wantedUsd), within(1e-6));
        JsonNode cure = report.at("/changes/best/0");
        assertThat(cure.get("description").asText()).startsWith("Raise the max_monthly_usd of the tenant etl");
        assertThat(cure.at("/trial/totals/usd").asDouble()).isCloseTo(wantedUsd, within(1e-6));
        assertThat(cure.at("/trial/totals/refused_percent").asDouble()).isZero();
        assertThat(advise(catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 1}"))
                        .at("/today/usd_per_month")
                        .asDouble())
                .isEqualTo(100);
    }

    @Test
    void adviceTakesTwoNightsForTwoDays() throws IOException {
        write("", 20, index -> line(index, index / 10 * DAY_S + index % 10 * 20, TRANSFER));
        // The copy would save $10 a night, and cost $14.
        JsonNode advice = advise(catalog("{name: t, sites: [a], gb: 10, days: 1, gb_per_day: 140}"));
        assertThat(advice.at("/today/usd_per_month").asDouble()).isCloseTo(300, within(0.5));
        assertThat(advice.get("copies")).isEmpty();
    }

    @Test
    void anEditedCatalogAddsAndLiftsAResidencyRule() throws IOException {
        Path open = Files.move(catalog("{name: t, sites: [a], gb: 10}"), folder.resolve("open.yaml"));
        Path confined = catalog("{name: t, sites: [a], gb: 10, allowed_sites: [a]}");
        write("", 3, index -> line(index, 20 * index, TRANSFER));
        assertThat(admittedBeforeAndAfter(open, confined)).containsExactly(3, 0);

        String ruled = TRANSFER.replace("\"gb\"", "\"allowed_sites\": [\"a\"], \"gb\"");
        write("", 3, index -> line(index, 20 * index, ruled));
        assertThat(admittedBeforeAndAfter(confined, open, "--equal-rules=lift")).containsExactly(0, 3);
        assertThat(admittedBeforeAndAfter(open, open)).as("a query's own rule").containsExactly(0, 0);
    }

    @Test
    void aReplacementIsBilledOnlyForWhatWasNotPaidUnderAnyPolicy() throws IOException {
        String whole = TRANSFER.replace("\"cores\": 1", "\"cores\": 80");
        String rest = "\"replaces\": \"q0\", " + whole.replace("80", "60").replace("\"gb\": 10", "\"gb\": 8");
        write("", 2, index -> line(index, index, index == 0 ? whole : rest));
        for (JsonNode run :
                report("replay", "--compare=tollgate,fair", "--today=fair").get("runs")) {
            assertThat(run.at("/summary/admitted").asInt()).isEqualTo(2);
            assertThat(run.at("/summary/usd").asDouble()).isCloseTo(1, within(1e-6));
            assertThat(run.at("/periods/0/usd").asDouble()).isCloseTo(1, within(1e-6));
        }
    }

    @Test
    void aCopyWithNoRouteIsFedByTheCheapest() throws IOException {
        write("", 3, index -> line(index, 20 * index, TRANSFER));
        Path catalog = catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 50}");
        Path edited = Files.writeString(
                folder.resolve("edited.yaml"), Files.readString(catalog) + "\ncopies: [{table: t, site: b, days: 2}]");
        assertThat(whatIf("--catalog=" + catalog, "--edited-catalog=" + edited)
                        .at("/runs/0/upkeep_usd_per_day")
                        .asDouble())
                .isCloseTo(5, within(1e-6));
    }

    @Test
    void anEditedCatalogIsNotComparedWithNone() throws IOException {
        write("", 3, index -> line(index, 20 * index, TRANSFER));
        assertThat(onTrace("what-if", "--edited-catalog=" + catalog("{name: t, sites: [a], gb: 10}")))
                .isEqualTo(2);
    }

    @Test
    void aCopyThatItsLinkCannotKeepCurrentIsRefused() throws IOException {
        write("", 3, index -> line(index, 20 * index, TRANSFER));
        String catalog = "--catalog=" + catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 2000000}");
        assertThat(onTrace("what-if", catalog, "--copy=t=b:2")).isEqualTo(2);
        assertThat(onTrace("what-if", catalog, "--copy=t=b:2", "--gbps=a,b=200"))
                .isZero();
    }

    @Test
    void adviceSaysThatOneTransferBearsNoMonth() throws IOException {
        Path catalog = catalog("{name: t, sites: [a], gb: 10, days: 2, gb_per_day: 1}");
        write("", 30, hour -> line(hour, 3600 * hour, hour == 0 ? TRANSFER : WHOLE_SITE));
        assertThat(advise(catalog).get("notes").toString()).contains("cannot bear a figure for a month");
        write("", 30, hour -> line(hour, 3600 * hour, TRANSFER));
        assertThat(advise(catalog).path("bears_month").asBoolean()).isTrue();
    }

    @Test
    void whatTrafficWouldCostIncludesWhatItsBudgetRefused() throws IOException {
        write("{name: etl, max_monthly_usd: 12}", 25, hour -> line(hour, 3600 * hour, TRANSFER));
        JsonNode month = whatIf("--servers=a=11").at("/totals/1");
        assertThat(month.at("/overruns/0/wanted_usd").asDouble()).isCloseTo(24 * 30, within(1e-3));
        assertThat(month.get("usd").asDouble()).isCloseTo(12, within(1e-6));
    }

    @Test
    void aDailyBudgetIsRaisedToAWholeDaysCostThoughTheTraceBeginsAtNoon() throws IOException {
        write("{name: etl, max_daily_usd: 7}", 25, hour -> line(hour, 3600 * (12 + hour), TRANSFER));
        JsonNode report = report("replay", "--compare=tollgate", "--today=tollgate");
        assertThat(report.at("/totals/0/overruns/0/wanted_usd").asDouble()).isCloseTo(24, within(1e-3));
        assertThat(report.at("/changes/best")).hasSize(1);
        assertThat(report.at("/changes/best/0/description").asText()).startsWith("Raise the max_daily_usd");
        assertThat(report.at("/changes/best/0/trial/totals/refused_percent").asDouble())
                .isZero();
    }

    @Test
    void aFewMinutesSizeNoBudget() throws IOException {
        write("{name: etl, max_daily_usd: 2}", 10, index -> line(index, 20 * index, TRANSFER));
        JsonNode changes =
                report("replay", "--compare=tollgate", "--today=tollgate").get("changes");
        assertThat(changes.get("tried").toString()).doesNotContain("max_daily_usd");
        assertThat(changes.path("too_short_for_budget").asBoolean()).isTrue();
    }

    @Test
    void aRuleThatMayBeTheQuerysOwnIsNotLiftedOnAGuess() throws IOException {
        Path open = Files.move(catalog("{name: t, sites: [a], gb: 10}"), folder.resolve("open.yaml"));
        Path confined = catalog("{name: t, sites: [a], gb: 10, allowed_sites: [a]}");
        write(
                "",
                3,
                index -> line(index, 20 * index, TRANSFER.replace("\"gb\"", "\"allowed_sites\": [\"a\"], \"gb\"")));

        assertThat(onTrace("what-if", "--catalog=" + confined, "--edited-catalog=" + open))
                .isEqualTo(2);
        assertThat(admittedBeforeAndAfter(confined, open, "--equal-rules=keep")).containsExactly(0, 0);
    }

    @Test
    void aLimitThatHidesBehindAnotherIsNamedAndCured() throws IOException {
        write(
                "{name: etl, max_cores: 90, max_gbps: 1}",
                3,
                index -> line(index, 20 * index, TRANSFER.replace("\"cores\": 1", "\"cores\": 200")));

        JsonNode report = report("replay", "--compare=tollgate", "--today=tollgate");

        assertThat(report.at("/runs/0/obstacles").findValuesAsText("kind"))
                .containsExactlyInAnyOrder("SITE", "CORE_QUOTA", "BANDWIDTH_QUOTA");
        assertThat(report.at("/changes/best/0/description").asText()).contains("site b", "max_cores", "max_gbps");
        assertThat(report.at("/changes/best/0/trial/summary/admitted").asInt()).isEqualTo(3);
    }

    @Test
    void aMonthlyBudgetThatHidesBehindADailyOneIsCuredWithIt() throws IOException {
        write("{name: etl, max_daily_usd: 12, max_monthly_usd: 370}", 24, index -> line(index, 3600 * index, TRANSFER));

        JsonNode report = report("replay", "--compare=tollgate", "--today=tollgate");

        assertThat(report.at("/changes/best/0/description").asText()).contains("max_daily_usd", "max_monthly_usd");
    }

    @Test
    void aCapOnEachQuerysBillIsNamedWithItsTenant() throws IOException {
        write("{name: etl, max_query_usd: 0.01}", 3, index -> line(index, 20 * index, TRANSFER));

        JsonNode cure =
                report("replay", "--compare=tollgate", "--today=tollgate").at("/changes/best/0");

        assertThat(cure.path("description").asText()).isEqualTo("Remove the max_query_usd of the tenant etl");
        assertThat(cure.at("/trial/summary/admitted").asInt()).isEqualTo(3);
    }

    @Test
    void anAdvisedWaitHasTheFiguresOfWhatIfThoughTheTraceEndsBusy() throws IOException {
        write("", 12, index -> line(index, index / 2 * 200 + index % 2, WHOLE_SITE));

        JsonNode wait =
                report("replay", "--compare=tollgate", "--today=tollgate").at("/changes/best/1");

        assertThat(wait.get("description").asText()).contains("max_wait_s");
        assertThat(wait.at("/trial/totals")).isEqualTo(whatIf("--max-wait-s=60").at("/totals/0"));
        assertThat(wait.at("/trial/after_end_percent").asDouble()).isCloseTo(100.0 / 12, within(1e-6));
    }

    @Test
    void aLimitThatAClusterKeptThoughItLooksLikeAPatternIsReplayed() throws IOException {
        write("{name: 'et*', max_cores: 0.5}", 3, index -> line(index, 20 * index, TRANSFER));

        assertThat(replay(folder.resolve("trace.jsonl"))).hasSize(3).containsOnly("admit");
        assertThat(onTrace("what-if", "--servers=a=11")).isZero();
    }

    @Test
    void theResizesOfAQueryThatWaitsComeAsMuchLater() throws IOException {
        write(
                "",
                5,
                index -> line(
                        index, 3 * index, (index < 2 ? "" : "\"replaces\": \"q" + (index - 1) + "\", ") + WHOLE_SITE));

        assertThat(whatIf("--max-wait-s=600").at("/runs/0/summary/admitted").asInt())
                .isEqualTo(5);
    }

    @Test
    void adviceThatBearsNoMonthGivesTheTracesOwnBillAndRefusals() throws IOException {
        write(
                "{name: etl, max_monthly_usd: 25}",
                20,
                index -> line(index, index / 10 * DAY_S + index % 10 * 20, TRANSFER));

        JsonNode today = advise(catalog("{name: t, sites: [a], gb: 10, days: 1, gb_per_day: 140}"))
                .get("today");

        assertThat(today.get("refused_percent").asDouble()).isZero();
        assertThat(today.get("usd_over_trace").asDouble()).isEqualTo(20);
    }

    @Test
    void aResizedQueryCountsOnceInTheSizeThatASiteWanted() throws IOException {
        write(
                "",
                4,
                index -> line(
                        index, index, (index % 3 == 0 ? "" : "\"replaces\": \"q" + (index - 1) + "\", ") + WHOLE_SITE));

        assertThat(whatIf("--servers=b=11").at("/runs/1/obstacles/0/wanted").asDouble())
                .isEqualTo(200);
    }

    private List<Integer> admittedBeforeAndAfter(Path catalog, Path edited, String... more) throws IOException {
        JsonNode runs = whatIf(
                        Stream.concat(Stream.of("--catalog=" + catalog, "--edited-catalog=" + edited), Stream.of(more))
                                .toArray(String[]::new))
                .get("runs");
        return List.of(
                runs.at("/1/summary/admitted").asInt(),
                runs.at("/0/summary/admitted").asInt());
    }

    private void write(String tenants, int queries, IntFunction<String> line) throws IOException {
        Files.writeString(folder.resolve("topology.yaml"), """
                sites:
                  - {name: a, region: r, servers: 10, cores_per_server: 10}
                  - {name: b, region: r, servers: 10, cores_per_server: 10}
                links: [{a: a, b: b, gbps: 100, usd_per_gb: 0.1, rtt_ms: 10}]
                tenants: [%s]
                """.formatted(tenants));
        Files.write(
                folder.resolve("trace.jsonl"),
                IntStream.range(0, queries).mapToObj(line).toList());
    }

    private static String line(int index, int atS, String work) {
        return """
                {"at_s": %d, "runs_s": 10, "query": {"id": "q%d", "tenant": "etl", "duration_s": 10, %s}}""".formatted(atS, index, work);
    }

    private Path catalog(String tables) throws IOException {
        return Files.writeString(folder.resolve("catalog.yaml"), "tables: [" + tables + "]");
    }

    private List<String> replay(Path trace) throws IOException {
        Path out = folder.resolve("out.jsonl");
        assertThat(run("replay", "--topology", folder.resolve("topology.yaml"), "--trace", trace, "--out", out))
                .isZero();
        return Json.STRICT.readerFor(JsonNode.class).<JsonNode>readValues(Files.readString(out)).readAll().stream()
                .map(decision -> decision.get("decision").asText())
                .toList();
    }

    private JsonNode advise(Path catalog) throws IOException {
        Path out = folder.resolve("advice.json");
        assertThat(onTrace("advise", "--catalog=" + catalog, "--disk-gb=100", "--out=" + out))
                .isZero();
        return Json.STRICT.readTree(out.toFile());
    }

    /** Of two that come together, the second starts after 10 s, in time for its plan, and ends past its deadline. */
    private String lateIfSecond(int index) {
        return line(index, 0, "\"finish_within_s\": 16, \"can_slow\": false, " + LARGE_TRANSFER)
                .replace("\"duration_s\": 10", "\"duration_s\": 5");
    }

    private JsonNode whatIf(String... edits) throws IOException {
        return report("what-if", edits);
    }

    /** The data of the page. */
    private JsonNode report(String command, String... options) throws IOException {
        Path page = folder.resolve("report.html");
        assertThat(onTrace(
                        command,
                        Stream.concat(Stream.of(options), Stream.of("--report=" + page))
                                .toArray(String[]::new)))
                .isZero();
        String html = Files.readString(page);
        int start = html.indexOf('{', html.indexOf("id=\"data\">"));
        return Json.STRICT.readTree(html.substring(start, html.indexOf("</script>", start)));
    }

    private int onTrace(String command, String... options) {
        Stream<Object> files = Stream.of(
                command, "--topology", folder.resolve("topology.yaml"), "--trace", folder.resolve("trace.jsonl"));
        return run(Stream.concat(files, Stream.of(options)).toArray());
    }

    private static int run(Object... args) {
        return Tollgate.commandLine()
                .execute(Stream.of(args).map(Object::toString).toArray(String[]::new));
    }
}
