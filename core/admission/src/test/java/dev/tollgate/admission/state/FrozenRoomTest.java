package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FrozenRoomTest {
    private static final Topology TOPOLOGY = new Topology(List.of(new Site("fra", "eu", 1, 8)), List.of());

    /** Found by reflection, so that a new one cannot be forgotten. */
    static Stream<Method> setters() {
        return Arrays.stream(ResourceState.class.getDeclaredMethods())
                .filter(method -> Modifier.isPublic(method.getModifiers()) && method.getReturnType() == void.class);
    }

    @ParameterizedTest
    @MethodSource("setters")
    void theNextCopyShowsWhatHasBeenSet(Method setter) throws ReflectiveOperationException {
        ResourceStates live = new ResourceStates(
                new Ledger(Snapshot.founding(ClusterConfig.found(TOPOLOGY), 0), new MemoryHistory()).books());
        ResourceState before = new FrozenRoom(live).get(0);
        assertThat(new FrozenRoom(live).get(0)).isSameAs(before);

        setter.invoke(
                live.get(0),
                Arrays.stream(setter.getParameterTypes())
                        .map(type -> type == boolean.class ? (Object) true : (Object) 7L)
                        .toArray());

        assertThat(new FrozenRoom(live).get(0)).isNotSameAs(before);
    }
}
