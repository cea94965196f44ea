package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NewParentsTest {
    private static final TenantLimit DEPARTMENT = new TenantLimit("department", 50.0, null, null);
    private static final TenantLimit TEAM = TenantLimit.named("team").build();
    private static final TenantLimit JOINED =
            TEAM.toBuilder().parent("department").build();
    private static final TenantLimit UNLISTED =
            TenantLimit.named("*").parent("department").build();

    @Test
    void aRunningTenantIsFoundThoughTheViewOfTheDayPoolsIt() {
        NewParents edit = new NewParents(with(DEPARTMENT), with(DEPARTMENT, JOINED));
        assertThatThrownBy(() -> check(edit, ActivityView.OTHER_TENANTS, "team"))
                .hasMessageContaining("'team' under the quota");
        assertThatCode(() -> check(edit, ActivityView.OTHER_TENANTS, "another")).doesNotThrowAnyException();
    }

    @Test
    void pooledTenantsDoNotJoinAsTheUnlistedOnes() {
        NewParents edit = new NewParents(with(DEPARTMENT), with(DEPARTMENT, UNLISTED));
        assertThatThrownBy(() -> check(edit, ActivityView.OTHER_TENANTS, "another"))
                .hasMessageContaining("'*' under the quota");
    }

    @Test
    void aTenantWhoseEntryIsDeletedIsLookedUpToo() {
        NewParents edit = new NewParents(with(DEPARTMENT, UNLISTED, TEAM), with(DEPARTMENT, UNLISTED));
        assertThatThrownBy(() -> check(edit, ActivityView.OTHER_TENANTS, "team"))
                .hasMessageContaining("'team' under the quota");
    }

    /** The cell runs one query of that tenant, which its view of the day counts in that row. */
    private static void check(NewParents edit, String row, String tenant) {
        long[] none = {};
        var use = new ActivityView.TenantUse(row, 1, 1000, 0, 1, Map.of(), 0, none, none, null);
        var day = new ActivityView(Instant.EPOCH, 1, Instant.EPOCH, none, none, List.of(use), List.of(), List.of());
        Query query = Query.of("q", 1, List.of(Input.of(List.of("fra"), 0, 1))).withTenant(tenant);
        var running = new Answer.Listed.Item(1, QueryList.Row.of(query, null, null));
        edit.requireIdle(
                        "eu",
                        request -> CompletableFuture.completedFuture(
                                request instanceof Request.ListQueries list
                                        ? new Answer.Listed(
                                                list.filter().matches(query, null, null) ? List.of(running) : List.of(),
                                                null)
                                        : new Answer.Day(day)))
                .join();
    }

    private static Topology with(TenantLimit... tenants) {
        return new Topology(List.of(new Site("fra", "eu", 1, 100)), List.of(), List.of(tenants));
    }
}
