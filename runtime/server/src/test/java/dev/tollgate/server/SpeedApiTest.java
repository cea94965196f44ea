package dev.tollgate.server;

import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Floors and spare over HTTP, with real replicas. The site fra has 100 cores. */
@Timeout(60)
class SpeedApiTest {
    private static final int RUNS_BEFORE_A_FLOOR = 9;
    private static final String DEADLINE = "\"finish_within_s\": 400";

    @TempDir
    static Path folder;

    private static Nodes nodes;
    private static Calls fra;
    private static Calls iad;

    @BeforeAll
    @Timeout(120)
    static void start() throws Exception {
        nodes = new Nodes(folder)
                .agent("fra-a", "fra")
                .agent("fra-b", "fra")
                .agent("iad-a", "iad")
                .replica("eu-1", "fra", "eu")
                .replica("us-1", "iad", "us");
        nodes.start(nodes.deciding(), "fra-a", "fra-b", "iad-a", "eu-1", "us-1");
        fra = new Calls(nodes.url("eu-1"));
        iad = new Calls(nodes.url("iad-a"));
        await(() ->
                fra.post("/v1/quote", Calls.query("ready@fra")).at("/decision").equals("admit"));
        for (int run = 0; run < RUNS_BEFORE_A_FLOOR; run++) {
            String path = admit("past" + run, 1, DEADLINE);
            assertThat(fra.post(path + "/complete", "{\"actual\": {\"full_speed_s\": 100}}")
                            .status())
                    .isEqualTo(200);
        }
    }

    @AfterAll
    static void stop() {
        nodes.close();
    }

    @Test
    void aQueryUsesIdleCoresAndGivesThemBackToAReservation() throws Exception {
        String slow = admit("slow", 100, DEADLINE);
        await(() -> speedAt(iad, slow) == 1);
        assertThat(iad.post(slow + "/speed", "").json().get("floor").asDouble()).isLessThan(0.3);

        String full = admit("full", 60, "\"value\": 1e6");
        await(() -> speedAt(iad, slow) == 0.4);
        assertThat(speedAt(iad, full)).isEqualTo(1);
        assertThat(metric("iad-a", "speed_answers_total{speed=\"some_spare\"}")).isPositive();
        assertThat(metric("eu-1", "deadline_admissions_total{reserved=\"floor\"}"))
                .isPositive();

        fra.post(full + "/cancel", "");
        await(() -> speedAt(iad, slow) == 1);
        iad.post(slow + "/cancel", "");
    }

    /** Without spare, a node reads a lease again only after 30 s. */
    @Test
    @Timeout(20)
    void aQueryThatEndedAtAnotherNodeLosesItsSpareThoughItsHolderStillAsks() throws Exception {
        String ended = admit("ended", 100, DEADLINE);
        await(() -> speedAt(iad, ended) == 1);
        fra.post(ended + "/cancel", "");
        await(() -> iad.post(ended + "/speed", "").status() == 409);
    }

    @Test
    @Timeout(20)
    void aQueryThatWasReplacedAtAnotherNodeLosesItsSpare() throws Exception {
        String first = admit("first", 100, DEADLINE);
        await(() -> speedAt(iad, first) == 1);
        String second = admit("second", 10, DEADLINE + ", \"replaces\": \"first@fra\"");
        await(() -> iad.post(first + "/speed", "").status() == 409);
        fra.post(first + "/cancel", "");
        fra.post(second + "/cancel", "");
    }

    @Test
    void aHolderThatTakesALeaseOverAtAnotherNodeGetsTheSameShare() throws Exception {
        String path = admit("resumed", 100, DEADLINE);
        await(() -> speedAt(iad, path) == 1);
        Calls.Reply resumed = fra.post(path + "/resume", "{\"holder\": \"next\"}");
        assertThat(resumed.status()).isEqualTo(200);
        await(() -> speedAt(iad, path) == 1 && speedAt(fra, path) == 1 && metric("fra-a", "spare_claims") == 1);
        iad.post(path + "/complete", "");
    }

    @Test
    void eitherAgentSharesOutSpareAndWithNeitherOnlyTheFloorIsLeft() throws Exception {
        String path = admit("survivor", 100, DEADLINE);
        await(() -> speedAt(iad, path) == 1);
        double floor = iad.get(path).json().at("/placement/floor").asDouble();
        boolean firstServes = metric("fra-a", "spare_serving") == 1;
        String standby = firstServes ? "fra-b" : "fra-a";

        nodes.stop(firstServes ? "fra-a" : "fra-b");
        await(() -> speedAt(iad, path) == 1 && metric(standby, "spare_in_use{resource=\"fra\"}") > 70_000);
        nodes.stop(standby);
        await(() -> iad.post(path + "/speed", "").json().path("speed").asDouble() == floor);

        nodes.start(nodes.deciding(), "fra-a", "fra-b");
        await(() -> speedAt(iad, path) == 1);
        iad.post(path + "/cancel", "");
    }

    @Test
    void aRejectionAndAQueryThatGivesUpCountAsMisses() {
        String full = admit("filling", 100, "\"value\": 1e9");
        fra.post(admit("spare", 50, DEADLINE + ", \"max_wait_s\": 0.1") + "/cancel", "");
        fra.post("/v1/queries/withdrawn@fra/cancel", "");
        fra.put("/v1/queries/withdrawn@fra", query(1, DEADLINE));
        fra.post(full + "/cancel", "");
        assertThat(metric("eu-1", "deadline_misses_total{cause=\"cancelled_on_spare\"}"))
                .isPositive();
        assertThat(metric("eu-1", "deadline_misses_total{cause=\"rejected\"}")).isEqualTo(1);
    }

    @Test
    void readingASpeedClaimsNoSpare() throws Exception {
        String watched = admit("watched", 50, DEADLINE);
        Calls.Reply unclaimed = fra.get(watched + "/speed");
        assertThat(unclaimed.at("/speed")).isEqualTo(unclaimed.at("/floor")).startsWith("0.");
        await(() -> speedAt(iad, watched) == 1
                && fra.get(watched + "/speed").json().path("speed").asDouble() == 1);
        iad.post(watched + "/cancel", "");
    }

    @Test
    void aRepeatedSubmitGetsAFloorForTheTimeThatIsLeft() {
        Calls.Reply reply = iad.put("/v1/queries/repeated@fra?waited_s=200", query(1, DEADLINE));
        assertThat(reply.json().at("/placement/floor").asDouble()).isBetween(0.5, 0.55);
        iad.post("/v1/queries/repeated@fra/cancel", "");
        assertThat(iad.put("/v1/queries/bad@fra?waited_s=-1", query(1, DEADLINE))
                        .at("/field"))
                .isEqualTo("waited_s");
    }

    @Test
    void aBatchAsksForSpeeds() {
        Calls.Reply reply = fra.batch(
                Calls.op("submit", "batched@fra"),
                Calls.op("speed", "batched@fra"),
                Calls.op("cancel", "batched@fra"),
                Calls.op("speed", "batched@fra"),
                Calls.op("speed", "unknown@fra"));
        assertThat(reply.statuses()).containsExactly(200, 200, 200, 409, 404);
        assertThat(reply.json().at("/results/1/body/cores/fra").asDouble()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "finish_within_s, 0",
        "finish_within_s, -1",
        "finish_within_s, 1e999",
        "finish_within_s, 1e300",
        "finish_within_s, '\"soon\"'",
        "can_slow, '\"maybe\"'"
    })
    void aBadFieldOfADeadlineGets400ThatNamesIt(String field, String value) {
        Calls.Reply reply = fra.put("/v1/queries/bad@fra", query(1, "\"" + field + "\": " + value));
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.at("/field")).isEqualTo(field);
    }

    @ParameterizedTest
    @CsvSource({"-1", "1e999", "'\"long\"'"})
    void aBadTimeAtFullSpeedGets400ThatNamesIt(String value) {
        Calls.Reply reply =
                fra.post("/v1/queries/past0@fra/complete", "{\"actual\": {\"full_speed_s\": " + value + "}}");
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.at("/field")).endsWith("full_speed_s");
    }

    /** Zero if the node has no such series. */
    private static double metric(String node, String series) {
        String start = "tollgate_" + series + " ";
        return new Calls(nodes.url(node))
                .get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(start))
                .mapToDouble(line -> Double.parseDouble(line.substring(start.length())))
                .sum();
    }

    /** To four places, since a reservation is rounded up to a whole millicore. */
    private static double speedAt(Calls node, String path) {
        return Math.rint(1e4
                        * node.post(path + "/speed", "").json().path("speed").asDouble(-1))
                / 1e4;
    }

    /** Returns the query's path. */
    private static String admit(String key, int cores, String fields) {
        String path = "/v1/queries/" + key + "@fra";
        Calls.Reply reply = fra.put(path, query(cores, fields));
        assertThat(reply.at("/decision")).as(reply.text()).isEqualTo("admit");
        return path;
    }

    private static String query(int cores, String fields) {
        return "{" + fields + ", \"duration_s\": 100, \"lease_s\": 300, \"compute_sites\": [\"fra\"],"
                + " \"inputs\": [{\"sites\": [\"fra\"], \"gb\": 0, \"cores\": " + cores + "}]}";
    }
}
