package dev.tollgate.analysis.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportTest {
    private static final String MARKUP = "</script><!--<img src=x>/*DATA*/";

    @Test
    void carriesTheSumsAndKeepsUsersTextAsData() throws IOException {
        Query small = Query.of("q", 5, List.of(Input.of(List.of("a"), 1, 4)));
        List<TraceLine> trace = List.of(
                new TraceLine(10, 5, small),
                new TraceLine(13, 500, small.withTenant(MARKUP).withValue(3)));
        Periods periods = Periods.of(trace);
        Recording recording = new Recording(
                Estate.of(new Topology(List.of(new Site("a", "r", 1, 8)), List.of())), periods, ReplayObserver.NONE);
        Placement placement = new Placement(List.of(), new Placement.Reserved(Map.of("a", 4000L), Map.of()), 2.5);
        recording.decided(trace.get(0), new Decision.Admission("q", placement, 0, 1), 2.5, 10.5);
        recording.ended(trace.get(0), placement, 5, 15.5);
        recording.decided(
                trace.get(1),
                new Decision.Rejection("q", "congested", true, null, List.of(new Decision.Blocker("a", 1, 0)), ""),
                0,
                13);
        recording.sampled(10.2, priced(0.25));
        recording.sampled(10.7, priced(0.75));

        Bound bound = new Bound(2, 4, 4, 0, 0, 1, List.of());
        ReplaySummary summary =
                new ReplaySummary(2, 1, 75, 1, 0, 2.5, 0, 0, 0, 0, Map.of(), 0, 0, 0, new Timeliness(0, 0, 0, 0, 0));
        List<Recording.Run> runs = List.of(recording.finish("p", summary, 0));
        String html = new Report(
                        MARKUP,
                        periods,
                        null,
                        runs,
                        List.of(Bills.overTrace(summary, 3, 0)),
                        "p",
                        new Report.Changes(List.of(), List.of(), false, false),
                        List.of(),
                        bound)
                .html();

        assertThat(html).doesNotContain("<img", "<!--", " src=\"", "innerHTML");
        int start = html.indexOf("id=\"data\">") + "id=\"data\">".length();
        JsonNode data = Json.STRICT.readTree(html.substring(start, html.indexOf("</script>", start)));
        assertThat(data.get("title").asText()).isEqualTo(MARKUP);
        JsonNode run = data.at("/runs/0");
        assertThat(run.at("/tenants/0").get(MARKUP).get("refused").asInt()).isEqualTo(1);
        assertThat(run.at("/periods/0/usd").asDouble()).isEqualTo(2.5);
        assertThat(run.at("/periods/2/refused_value").asDouble()).isEqualTo(3);
        assertThat(run.get("sizes").fieldNames()).toIterable().containsExactly("1", "3");
        assertThat(run.at("/tracks/0/fills").toString()).isEqualTo("[0.25,0.5,0.5]");
        assertThat(run.at("/tracks/0/prices").toString()).isEqualTo("[0.5,null,null]");
        assertThat(run.at("/obstacles/0/refused").asInt()).isEqualTo(1);
    }

    private static CapacityView priced(double price) {
        return new CapacityView(
                List.of(new CapacityView.ResourceView("a", 8000, 8000, 0, 0, price, "r", true)), List.of(), List.of());
    }
}
