package dev.tollgate.spark.files;

import dev.tollgate.spark.settings.Settings;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.DAGSchedulerEvent;
import org.apache.spark.scheduler.DAGSchedulerEventProcessLoop;
import org.apache.spark.scheduler.JobSubmitted;
import org.apache.spark.scheduler.MapStageSubmitted;

/**
 * Stands before the queue of Spark's scheduler, which every job of the application enters. It sees a job on the thread
 * that submits it, so a refusal is thrown there, before any task exists.
 */
public final class JobGate extends DAGSchedulerEventProcessLoop {
    private final DAGSchedulerEventProcessLoop queue;
    private final RddFiles rddFiles;
    private final MetadataJobs metadataJobs;

    private JobGate(DAGScheduler scheduler, Settings settings) {
        super(scheduler);
        queue = scheduler.eventProcessLoop();
        rddFiles = new RddFiles(settings);
        metadataJobs = new MetadataJobs(scheduler.sc(), settings);
    }

    /** Once for an application, however many sessions it has. */
    public static synchronized void addTo(SparkContext context, Settings settings) {
        DAGScheduler scheduler = context.dagScheduler();
        if (!(scheduler.eventProcessLoop() instanceof JobGate)) {
            scheduler.setEventProcessLoop(new JobGate(scheduler, settings));
        }
    }

    @Override
    public void post(DAGSchedulerEvent event) {
        if (event instanceof JobSubmitted job) {
            if (metadataJobs.runInPlaceOf(job)) {
                return;
            }
            rddFiles.check(job.finalRDD());
        } else if (event instanceof MapStageSubmitted stage) {
            rddFiles.check(stage.dependency().rdd());
        }
        queue.post(event);
    }

    @Override
    public Thread eventThread() {
        return queue.eventThread();
    }

    @Override
    public void stop() {
        queue.stop();
    }
}
