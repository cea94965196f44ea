package dev.tollgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.server.routing.Envelope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way of editing the topology puts a tenant under a quota, in front of scripted leaders of two cells. */
@Timeout(120)
class NewParentsTest {
    private static final TenantLimit DEPARTMENT = new TenantLimit("department", 50.0, null, null);
    private static final TenantLimit TEAM = TenantLimit.named("team").build();
    private static final Topology APART = with(TEAM);
    private static final Topology JOINED =
            with(TEAM.toBuilder().parent("department").build());

    private final ScriptedReplica eu = new ScriptedReplica("eu");
    private final ScriptedReplica us = new ScriptedReplica("us");
    private volatile ClusterConfig config = ClusterConfig.found(APART, Nodes.TWO_CELLS.cells());

    /** Under which versions the team has a query in the cell us. */
    private volatile Predicate<ClusterConfig> runs = version -> false;

    private volatile ClusterConfig replaced;
    private Nodes nodes;
    private Calls agent;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        goBy(config);
        eu.answers = request -> answer(request, false);
        us.answers = request -> answer(request, runs.test(config));
        nodes = new Nodes(folder, config)
                .agent("iad", "iad")
                .replica("eu", "fra", "eu")
                .replica("us", "iad", "us");
        nodes.start(eu, "eu");
        nodes.start(us, "us");
        nodes.start(us, "iad");
        agent = new Calls(nodes.url("iad"));
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/topology", "/v1/cells/us"})
    void aRunningTenantIsRefusedAndNoVersionIsMade(String path) {
        runs = version -> true;

        assertThat(edit(path).at("/detail")).contains("'team' under the quota cores:department", "running queries");
        assertThat(config.version()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/topology", "/v1/cells/us"})
    void aQueryThatIsAdmittedAfterTheFirstLookStopsTheEdit(String path) {
        runs = version -> version.version() > 1;

        assertThat(edit(path).at("/detail")).contains("running queries");
        assertThat(config.topology()).isEqualTo(APART);
        assertThat(config.owners().joining()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/topology", "/v1/cells/us"})
    void anIdleTenantJoinsFromAVersionThatHoldsItBack(String path) {
        assertThat(edit(path).status()).isEqualTo(200);
        assertThat(config.topology()).isEqualTo(JOINED);
        assertThat(replaced.owners().joining()).containsExactly("team");
        assertThat(config.owners().joining()).isEmpty();
    }

    /** The nodes may still be finding each other. */
    private Calls.Reply edit(String path) {
        String body = path.equals("/v1/topology") ? Json.text(JOINED) : "{\"topology\": " + Json.text(JOINED) + "}";
        return Stream.generate(() -> agent.put(path + "?timeout_s=60&base_version=" + config.version(), body))
                .filter(reply -> reply.status() != 503)
                .findFirst()
                .orElseThrow();
    }

    private synchronized Answer answer(Request request, boolean running) {
        Amendment next = new Amendment(config, List.of());
        if (request instanceof Request.FindRunning) {
            return new Answer.Running(running ? "team" : null);
        } else if (request instanceof Request.HoldBack hold && hold.baseVersion() == config.version()) {
            goBy(next.holdBack(hold.tenants()));
        } else if (request instanceof Request.Amend amend && amend.baseVersion() == config.version()) {
            goBy(next.edit(amend.topology()));
        } else if (request instanceof Request.Assign assign && assign.baseVersion() == config.version()) {
            goBy(next.assign(assign.cell(), assign.assignment()));
        }
        return new Answer.Synced(1, config, List.of());
    }

    private void goBy(ClusterConfig next) {
        replaced = config;
        config = next;
        eu.inForce = new Envelope.InForce(next.version(), next.featureLevel(), 0, 2);
        us.inForce = eu.inForce;
    }

    private static Topology with(TenantLimit team) {
        Topology plain = Nodes.TWO_CELLS.topology();
        return new Topology(plain.sites(), plain.links(), List.of(DEPARTMENT, team));
    }
}
