package dev.tollgate.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PodSizeTest {
    @Test
    void containersAddUpAndALimitStandsForAMissingRequest() {
        assertThat(sizeOf("""
                containers:
                  - resources: {requests: {cpu: 500m}, limits: {cpu: "8", memory: 1Gi, amd.com/gpu: "2"}}
                  - resources: {requests: {cpu: "1.5", memory: 1k}}
                  - name: asks-for-nothing
                overhead: {cpu: 100m}
                """)).isEqualTo(new PodSize(2100, (1L << 30) + 1000, 2));
    }

    @Test
    void anInitContainerRunsBesideOnlyTheSidecarsBeforeIt() {
        assertThat(sizeOf("""
                initContainers:
                  - {restartPolicy: Always, resources: {requests: {cpu: "1", memory: "1"}}}
                  - {resources: {requests: {cpu: "10", memory: "10"}}}
                  - {restartPolicy: Always, resources: {requests: {cpu: "2", memory: "2"}}}
                containers:
                  - resources: {requests: {cpu: "4", memory: "40"}}
                """)).isEqualTo(new PodSize(11_000, 43, 0));
    }

    @Test
    void aPodsOwnRequestsCount() {
        assertThat(sizeOf("""
                resources: {requests: {cpu: "6"}, limits: {cpu: "9", memory: "70"}}
                containers:
                  - resources: {requests: {cpu: "4"}}
                """)).isEqualTo(new PodSize(6000, 70, 0));
    }

    @Test
    void aHugeRequestDoesNotWrapAround() {
        assertThat(sizeOf("containers: [{resources: {requests: {cpu: 8E}}}, {resources: {requests: {cpu: 8E}}}]")
                        .millicores())
                .isGreaterThan(1L << 50);
    }

    private static PodSize sizeOf(String spec) {
        return PodSize.of(Manifests.pod(spec));
    }
}
