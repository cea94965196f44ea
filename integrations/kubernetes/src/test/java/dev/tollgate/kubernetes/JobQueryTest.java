package dev.tollgate.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.api.model.batch.v1.JobStatusBuilder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobQueryTest {
    private static final Settings SETTINGS = new Settings(List.of("fra", "ams"), Map.of(), 600, 20, "tollgate/lease");

    private final Job job = Manifests.job();

    @Test
    void itAsksForAllItsPodsAtOneSiteForItsNamespace() {
        annotate("inputs", "[{sites: [fra], gb: 40}, {sites: [sin], gb: 2, allowed_sites: [sin, fra]}]");
        Query query = query();

        assertThat(query.id()).matches("etl:k8s-u1-1-[0-9a-f]{8}");
        assertThat(query.tenant()).isEqualTo("etl");
        assertThat(query.singleSite()).isTrue();
        assertThat(query.computeSites()).containsExactlyInAnyOrder("fra", "ams");
        assertThat(query.mayBeSlowed()).isFalse();
        assertThat(query.leaseS()).isEqualTo(1043);
        assertThat(query.inputs()).extracting(Input::cores).containsExactly(6.0, 0.0);
        assertThat(query.inputs().get(0).resources()).isEqualTo(Map.of("memory_gb", 12.0, "gpus", 3.0));
    }

    @Test
    void aWideJobsLeaseLastsUntilKubernetesHasDeletedItsPods() {
        job.getSpec().setParallelism(400);
        Timing timing = Timing.of(job, SETTINGS);

        assertThat(query().leaseS()).isEqualTo(1103);
        assertThat(timing.deadlineS(0, 120)).isLessThanOrEqualTo(120 - 30 - 400 / 20 - 5);
    }

    @Test
    void aNegativeGraceCountsAsASecond() {
        Jobs.template(job).setTerminationGracePeriodSeconds(-300L);

        assertThat(Timing.of(job, SETTINGS).deadlineS(0, 25)).isEqualTo(19);
    }

    @Test
    void itsIdIsOneThatNoTenantMayHold() {
        job.getMetadata().setUid("0b6f3a52-7c1d-4e0a-9b55-2f1c8d7e6a40");

        assertThat(QueryId.isOfKubernetesJob(query().id() + "@fra:2")).isTrue();
    }

    @Test
    void memoryIsLeftOutIfNoSiteCountsIt() {
        Query query = JobQuery.of(job, JobState.of(job), SETTINGS, false).query();

        assertThat(query.inputs().get(0).resources()).containsOnlyKeys("gpus");
    }

    @Test
    void itAsksOnlyForThePodsThatAreLeft() {
        job.getSpec().setCompletions(10);
        job.setStatus(new JobStatusBuilder().withSucceeded(8).build());

        assertThat(query().cores()).isEqualTo(4);
    }

    @Test
    void theIdChangesWithAnEditOrAnAttemptAndWithNothingElse() {
        String first = query().id();
        job.getMetadata().getAnnotations().put("team", "other");
        assertThat(query().id()).isEqualTo(first);

        assertThat(after(0).id()).startsWith("etl:k8s-u1-2-");
        annotate("value", "2");
        assertThat(query().id()).startsWith("etl:k8s-u1-1-").isNotEqualTo(first);
    }

    @Test
    void aDeadlineCountsFromTheJobsCreation() {
        annotate("finish-within-s", "100");

        assertThat(after(30).finishWithinS()).isEqualTo(70);
        assertThat(after(30).mayBeSlowed()).isFalse();
        assertThatThrownBy(() -> after(41)).hasMessageContaining("can no longer be met");
        JobQuery first = JobQuery.of(job, JobState.of(job), SETTINGS, true);
        assertThat(first.isOverdue(JobState.of(job), 40)).isFalse();
        assertThat(first.isOverdue(JobState.of(job), 41)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            duration-s      | 10m                                 | duration-s: is not a number
            duration-s      | 0                                   | duration-s:
            value           | NaN                                 | value: is not a number
            value           | -1                                  | value:
            value           | 1e99                                | value:
            preemptible     | yes                                 | preemptible: must be
            tenant          | ml                                  | tenant: cannot be set
            valeu           | 1                                   | valeu: is unknown
            finish-within-s | 59                                  | finish-within-s:
            inputs          | ''                                  | inputs
            inputs          | null                                | inputs
            inputs          | []                                  | inputs
            inputs          | [null]                              | inputs[0]: needs sites
            inputs          | {sites: [fra], gb: 1}               | inputs
            inputs          | [{sites: [fra]}]                    | inputs[0]: needs sites
            inputs          | [{sites: [], gb: 1}]                | inputs[0].sites
            inputs          | [{sites: [null], gb: 1}]            | inputs[0].sites
            inputs          | [{sites: [fra], gb: 1, cores: 0}]   | inputs[0].cores
            inputs          | [{sites: [fra], gb: 1, output_gb: 1}] | result-site: is required
            """)
    void aBadAnnotationIsNamed(String name, String value, String words) {
        annotate(name, value);

        assertThatThrownBy(this::query)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(Names.PREFIX + words);
    }

    @Test
    void aJobThatCouldNotBeHeldToItsAdmissionIsRefused() {
        refused(other -> other.getSpec().setSuspend(false), "spec.suspend");
        refused(
                other -> other.setStatus(
                        new JobStatusBuilder().withStartTime("x").build()),
                "spec.suspend");
        refused(other -> other.getSpec().setParallelism(0), "spec.parallelism");
        refused(other -> other.getSpec().setParallelism(Integer.MAX_VALUE), "containers");
        refused(other -> other.getSpec().setManagedBy("example.com/other"), "spec.managedBy");
        refused(other -> Jobs.template(other).setNodeName("n"), "nodeName");
        refused(other -> Jobs.template(other).getNodeSelector().put(Names.SITE, "sin"), "nodeSelector");
        refused(other -> Jobs.template(other).getContainers().get(0).setResources(null), "containers");
        refused(other -> Jobs.template(other).setTerminationGracePeriodSeconds(Long.MAX_VALUE), "GracePeriodSeconds");
    }

    private static void refused(Consumer<Job> change, String field) {
        Job other = Manifests.job();
        change.accept(other);
        assertThatThrownBy(() -> JobQuery.of(other, JobState.of(other), SETTINGS, true))
                .isInstanceOfSatisfying(
                        InvalidInputException.class,
                        fault -> assertThat(fault.field()).endsWith(field));
    }

    private Query query() {
        return JobQuery.of(job, JobState.of(job), SETTINGS, true).query();
    }

    private Query after(long ageS) {
        Instant now = Instant.parse(job.getMetadata().getCreationTimestamp()).plusSeconds(ageS);
        return JobQuery.of(job, JobState.of(job).next(job, now), SETTINGS, true).query();
    }

    private void annotate(String name, String value) {
        job.getMetadata().getAnnotations().put(Names.PREFIX + name, value);
    }
}
