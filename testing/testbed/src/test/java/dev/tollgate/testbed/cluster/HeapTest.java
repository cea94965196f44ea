package dev.tollgate.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapTest {
    @Test
    void theReplicasShareATenthOfTheMachine() {
        assertThat(Heap.ofReplica(90_000, 9, List.of("-Xlog:gc"))).containsExactly("-Xms1500m", "-Xmn1000m");
        assertThat(Heap.ofReplica(1_000_000, 3, List.of())).containsExactly("-Xms6144m", "-Xmn4096m");
    }

    @Test
    void anAgentsYoungGenerationMayGrowIfAllTheAgentsFit() {
        assertThat(Heap.ofAgent(128_000, 12, List.of())).containsExactly("-XX:+UseParallelGC", "-XX:MaxNewSize=384m");
        assertThat(Heap.ofAgent(24_000, 24, List.of())).containsExactly("-XX:+UseParallelGC", "-XX:MaxNewSize=100m");
        assertThat(Heap.ofAgent(128_000, 200, List.of())).containsExactly("-XX:+UseSerialGC");
        assertThat(Heap.ofAgent(128_000, 12, List.of("-Xmx256m"))).containsExactly("-XX:+UseSerialGC");
    }

    @Test
    void aSmallMachineOrTheUsersOwnSizeLeavesItToTheCollector() {
        assertThat(Heap.ofReplica(16_000, 9, List.of())).containsExactly("-Xms256m");
        assertThat(Heap.ofReplica(90_000, 9, List.of("-Xmx512m"))).containsExactly("-Xms256m");
        assertThat(Heap.ofReplica(90_000, 9, List.of("-XX:MaxRAMPercentage=1"))).containsExactly("-Xms256m");
    }
}
