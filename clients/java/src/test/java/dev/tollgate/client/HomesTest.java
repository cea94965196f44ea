package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Home;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HomesTest {
    private final List<CompletableFuture<Home>> asked = new ArrayList<>();
    private long nowUs;
    private final Homes homes = new Homes(() -> nowUs, path -> {
        asked.add(new CompletableFuture<>());
        return asked.get(asked.size() - 1);
    });

    @Test
    void aBusyClientFollowsTheHomeWithoutWaiting() {
        CompletableFuture<String> first = homes.suffixOf("fra");
        assertThat(homes.suffixOf("fra")).isNotDone();
        asked.get(0).complete(new Home("@fra", "eu"));
        assertThat(first).isCompletedWithValue("@fra");

        while (asked.size() == 1) {
            assertThat(homes.suffixOf("fra")).isCompletedWithValue("@fra");
            nowUs += 100_000;
        }
        asked.get(1).complete(new Home("@fra:3", "eu-2"));
        assertThat(homes.suffixOf("fra")).isCompletedWithValue("@fra:3");
    }

    @Test
    void aCallerThatGivesUpFailsNoOther() {
        CompletableFuture<String> other = homes.suffixOf("fra");
        homes.suffixOf("fra").cancel(false);
        CompletableFuture<String> later = homes.suffixOf("fra");
        asked.get(0).complete(new Home("@fra", "eu"));
        assertThat(other).isCompletedWithValue("@fra");
        assertThat(later).isCompletedWithValue("@fra");
    }

    @Test
    void aClusterThatCannotSayLeavesTheSitesOwn() {
        CompletableFuture<String> suffix = homes.suffixOf("fra");
        asked.get(0).completeExceptionally(TollgateException.unanswered("No such path."));
        assertThat(suffix).isCompletedWithValue("@fra");
    }
}
