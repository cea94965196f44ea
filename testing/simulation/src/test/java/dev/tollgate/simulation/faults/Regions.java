package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.simulation.ThreeContinents;
import dev.tollgate.simulation.invariants.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Scripts the three continents as a client and an operator would. Each site has 320 cores. */
final class Regions {
    static final int NA = 0;
    static final int EU = 1;
    static final int AP = 2;
    static final long DAY_MS = 86_400_000;

    private static final List<String> NAMES = List.of("na", "eu", "ap");

    final Stage stage;
    private int ids;

    Regions(TenantLimit... tenants) {
        this(ThreeContinents.TOPOLOGY.links(), tenants);
    }

    Regions(List<Link> links, TenantLimit... tenants) {
        this(Invariant.class, links, tenants);
    }

    Regions(Class<?> checker, TenantLimit... tenants) {
        this(checker, ThreeContinents.TOPOLOGY.links(), tenants);
    }

    private Regions(Class<?> checker, List<Link> links, TenantLimit... tenants) {
        this(new Stage(new Topology(ThreeContinents.TOPOLOGY.sites(), links, List.of(tenants)), 3, 1, checker));
    }

    private Regions(Stage stage) {
        this.stage = stage;
        stage.runFor(3);
    }

    /** As during an upgrade. */
    static Regions atLevel(int featureLevel, TenantLimit... tenants) {
        return atLevel(featureLevel, Invariant.class, tenants);
    }

    static Regions atLevel(int featureLevel, Class<?> checker, TenantLimit... tenants) {
        Topology plain = ThreeContinents.TOPOLOGY;
        return new Regions(
                new Stage(new Topology(plain.sites(), plain.links(), List.of(tenants)), 3, 1, checker, featureLevel));
    }

    static TenantLimit withDailyBudget(String tenant, double usd) {
        return new TenantLimit(tenant, null, null, null, null, null, null, usd, null, Map.of());
    }

    static TenantLimit guaranteed(String tenant, String site, double cores) {
        return new TenantLimit(tenant, null, null, null, null, null, null, null, null, Map.of(site, cores));
    }

    /** A query of that cell's which can run only at that site. */
    Query pinned(int cell, String site, double cores) {
        Input input = new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
        return Query.of(newId(cell), 8, List.of(input)).withValue(1e9);
    }

    /** A query that moves data between two of the cell's own sites. */
    Query costing(int cell, double usd) {
        List<String> ends = List.of(NAMES.get(cell) + 0, NAMES.get(cell) + 1);
        Input input = new Input("", ends.subList(0, 1), usd / 0.02, 1, 0, false, null, ends);
        return Query.builder(newId(cell), 3600, List.of(input))
                .value(1e9)
                .leaseS(2)
                .computeSites(ends.subList(1, 2))
                .build();
    }

    QueryRecord submit(Query query) {
        return recordOf(query.id(), new Request.Submit(query, 10_000));
    }

    String admit(Query query) {
        QueryRecord record = submit(query);
        assertThat(record.mayRun()).as(record.toString()).isTrue();
        return record.id();
    }

    /** Whether the query is admitted. It does not stay. */
    boolean fits(Query query) {
        boolean admitted = submit(query).mayRun();
        complete(query.id());
        return admitted;
    }

    String reasonFor(Query query) {
        return submit(query).decision() instanceof Decision.Rejection rejection ? rejection.reason() : "admitted";
    }

    QueryRecord read(String id) {
        return recordOf(id, new Request.Get(id));
    }

    QueryRecord renew(String id) {
        return recordOf(id, new Request.Renew(id));
    }

    void complete(String id) {
        recordOf(id, new Request.Complete(id, null));
    }

    int ownerOf(String resource) {
        return stage.estate.resource(stage.estate.resourceIndex(resource)).owner();
    }

    void cutOff(int cell) {
        stage.world.network().isolate(IntStream.range(4 * cell, 4 * cell + 4).toArray());
    }

    void loseAndFence(int cell) {
        stage.world.group(cell).stop();
        stage.runFor(2);
        change(new Request.Fence(NAMES.get(cell)));
    }

    /** With no word on the leases, the default wait applies. */
    void move(int to, List<String> sites, List<String> tenants, Integer leasesEndInS) {
        change(new Request.Assign(
                NAMES.get(to),
                new Assignment(false, sites, tenants, null, leasesEndInS),
                estate().charter().version()));
    }

    void setTenants(TenantLimit... tenants) {
        Topology before = estate().topology();
        change(new Request.Amend(
                new Topology(before.sites(), before.links(), List.of(tenants)),
                estate().charter().version()));
    }

    void edit(UnaryOperator<Site> sites, UnaryOperator<List<Link>> links) {
        Topology before = estate().topology();
        change(new Request.Amend(
                new Topology(
                        before.sites().stream().map(sites).toList(), links.apply(before.links()), before.tenants()),
                estate().charter().version()));
    }

    void editSite(String name, int servers, Site.State state) {
        edit(
                site -> site.name().equals(name)
                        ? new Site(name, site.region(), servers, site.coresPerServer(), state)
                        : site,
                links -> links);
    }

    /** One core at the second site, on data from the first at that rate. */
    Query streaming(int cell, String from, String to, double gbps) {
        Input input = new Input("", List.of(from), gbps, 1, 0, false, null, List.of(from, to));
        return Query.builder(newId(cell), 8, List.of(input))
                .value(1e9)
                .computeSites(List.of(to))
                .build();
    }

    /** Renews it every 5 s, and returns whether it may still run. */
    boolean keeps(String id, int seconds) {
        for (int passed = 0; passed < seconds; passed += 5) {
            stage.runFor(5);
            if (!(ask(id, new Request.Renew(id)) instanceof Answer.Recorded)) {
                return false;
            }
        }
        return read(id).mayRun();
    }

    Estate estate() {
        return stage.world.group(firstLiving()).books().estate();
    }

    void passADay() {
        stage.world.moveDateOn(Duration.ofMillis(DAY_MS + 120_000));
        stage.runFor(15);
    }

    Answer ask(String id, Request request) {
        return ask(estate().homeOf(id), request);
    }

    private void change(Request request) {
        assertThat(ask(firstLiving(), request)).isInstanceOf(Answer.Synced.class);
        stage.runFor(3);
    }

    private int firstLiving() {
        return stage.world.group(NA).isStopped() ? EU : NA;
    }

    private String newId(int cell) {
        return "q" + ids++ + "@" + NAMES.get(cell) + 0;
    }

    private QueryRecord recordOf(String id, Request request) {
        Answer answer = ask(id, request);
        assertThat(answer).isInstanceOfAny(Answer.Recorded.class, Answer.Conflict.class);
        return answer instanceof Answer.Recorded recorded ? recorded.record() : ((Answer.Conflict) answer).record();
    }

    Answer ask(int cell, Request request) {
        List<Answer> answers = new ArrayList<>();
        stage.world.group(cell).leader().request(request, answers::add);
        for (int steps = 0; steps < 1200 && answers.isEmpty(); steps++) {
            stage.runFor(0.01);
        }
        assertThat(answers).hasSize(1);
        return answers.get(0);
    }
}
