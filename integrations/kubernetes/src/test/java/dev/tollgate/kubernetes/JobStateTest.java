package dev.tollgate.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.kubernetes.JobState.Admission;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobStateTest {
    private final Job job = Manifests.job();
    private final JobState first = JobState.of(job);

    @Test
    void whatIsWrittenIsReadBack() {
        JobState state = first.with(admission("etl:k8s-u1-1-0@fra").withDeadlineS(70L));

        assertThat(read(Json.text(state))).isEqualTo(state);
    }

    @Test
    void anAdmissionOfAnEarlierReleaseIsRead() {
        String text = Json.text(first.with(admission("etl:k8s-u1-1-0@fra"))).replace("\"deletion_s\":0,", "");

        assertThat(text).doesNotContain("deletion_s");
        assertThat(read(text).admission()).isNotNull();
    }

    @Test
    void aLaterReleasesFieldsAreSkipped() {
        assertThat(read("{\"uid\": \"u1\", \"attempt\": 7, \"queued_after_s\": 0, \"new\": 1}")
                        .attempt())
                .isEqualTo(7);
    }

    @Test
    void aStateThatIsCopiedForgedOrBrokenCountsAsNone() {
        assertThat(List.of(
                        Json.text(new JobState("u2", 5, 0, null, null)),
                        Json.text(first.with(admission("ml:k8s-u1-1-0@fra"))),
                        Json.text(first.with(admission("etl:k8s-u2-1-0@fra"))),
                        Json.text(first.with(admission("etl:k8s-u1-1-no id"))),
                        "{\"uid\": \"u1\", \"attempt\": 1, \"admission\": {}}",
                        "{}",
                        "null",
                        "",
                        "["))
                .allSatisfy(text -> assertThat(read(text)).isEqualTo(first));
    }

    @Test
    void statesAreInOrder() {
        Admission admission = admission("id");
        List<JobState> states = List.of(
                first, first.with(admission), first.with(admission.stoppedFor("why")), first.next(job, Instant.EPOCH));

        for (int i = 0; i < states.size(); i++) {
            for (int j = 0; j < states.size(); j++) {
                assertThat(states.get(i).isBehind(states.get(j))).isEqualTo(i < j);
            }
        }
    }

    private JobState read(String text) {
        job.getMetadata().getAnnotations().put(Names.STATE, text);
        return JobState.of(job);
    }

    private static Admission admission(String id) {
        return new Admission(id, "fra", 3, new PodSize(1, 2, 3), false, 600, 0L, null, 100L, null, null);
    }
}
