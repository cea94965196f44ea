package dev.tollgate.kubernetes;

import dev.tollgate.client.TollgateClient;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * What all Jobs' keepers share.
 *
 * @param isReplaced asks the API server whether another copy has taken the lead
 * @param watchedPods a Job's live pods as the watch last showed them, which may be out of date
 */
record Surroundings(
        Settings settings,
        TollgateClient tollgate,
        LatestTopology topology,
        ApiServer api,
        PodStopper stopper,
        Timetable timetable,
        BooleanSupplier isReplaced,
        Function<Job, List<Pod>> watchedPods,
        Events events,
        InstantSource date) {}
