package dev.tollgate.kubernetes;

import io.fabric8.kubernetes.api.model.batch.v1.Job;

/** The latest version of one Job that the watch, a read or a write has shown. It never goes back to an older one. */
final class KnownJob {
    private final ApiServer api;
    private volatile Job newest;
    private volatile boolean watched = true;
    private volatile boolean gone;
    private volatile boolean doubted;

    KnownJob(ApiServer api, Job job) {
        this.api = api;
        newest = job;
    }

    /** Its last version, once it is gone. */
    Job get() {
        return newest;
    }

    boolean isGone() {
        return gone;
    }

    boolean isWatched() {
        return watched;
    }

    /** A Job leaves the watch when it is deleted, and also when it loses its label. */
    void sawInWatch(Job job, boolean stays) {
        saw(job);
        watched = stays;
    }

    /** After a failed write, which may have taken effect. */
    void doubt() {
        doubted = true;
    }

    /** Reads it only if the watch cannot be relied on. */
    Job current() {
        return (doubted || !watched) && !gone ? read() : newest;
    }

    Job read() {
        Job latest = api.latest(newest);
        gone = latest == null;
        doubted = false;
        if (latest != null) {
            saw(latest);
        }
        return newest;
    }

    synchronized void saw(Job job) {
        if (Jobs.version(job) > Jobs.version(newest)) {
            newest = job;
        }
    }
}
