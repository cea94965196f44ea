package dev.tollgate.kubernetes;

import dev.tollgate.client.TollgateClient;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Function;

/**
 * What all Jobs' keepers share.
 *
 * @param watchedPods a Job's live pods as the watch last showed them, which may be out of date
 */
record Surroundings(
        Settings settings,
        TollgateClient tollgate,
        LatestTopology topology,
        ApiServer api,
        Function<Job, List<Pod>> watchedPods,
        Events events,
        InstantSource date) {}
