package dev.tollgate.spark.files;

import dev.tollgate.spark.executors.HeldTaskSet;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Lineage;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.settings.Settings;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.DAGSchedulerEvent;
import org.apache.spark.scheduler.DAGSchedulerEventProcessLoop;
import org.apache.spark.scheduler.JobListener;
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
            ModelOverwrites.refuseIn(context.env());
            new AddedFiles(context, settings).watch();
            RddListings.addTo(context);
            HeldTaskSet.addTo(context);
            scheduler.setEventProcessLoop(new JobGate(scheduler, settings));
        }
    }

    Folders folders() {
        return rddFiles.settings().folders();
    }

    @Override
    public void post(DAGSchedulerEvent event) {
        if (event instanceof JobSubmitted job && job.partitions().length > 0) {
            if (!metadataJobs.runInPlaceOf(job)) {
                queue.post(new JobSubmitted(
                        job.jobId(),
                        job.finalRDD(),
                        job.func(),
                        job.partitions(),
                        job.callSite(),
                        admit(job),
                        job.artifactSet(),
                        job.properties()));
            }
        } else if (event instanceof MapStageSubmitted stage) {
            queue.post(new MapStageSubmitted(
                    stage.jobId(),
                    stage.dependency(),
                    stage.callSite(),
                    admit(stage.dependency().rdd(), 1, stage.properties(), stage.listener()),
                    stage.artifactSet(),
                    stage.properties()));
        } else {
            queue.post(event);
        }
    }

    private JobListener admit(JobSubmitted job) {
        Supplier<JobListener> admission =
                () -> admit(job.finalRDD(), job.partitions().length, job.properties(), job.listener());
        return RddWrite.ofJob(job.func()).map(write -> admit(write, admission)).orElseGet(admission);
    }

    private JobListener admit(RddWrite write, Supplier<JobListener> admission) {
        try {
            write.check(folders());
            return admission.get();
        } catch (RuntimeException refusal) {
            write.undo(refusal);
            throw refusal;
        }
    }

    private JobListener admit(RDD<?> last, int results, Properties job, JobListener caller) {
        rddFiles.check(last);
        Lineage.of(last).stream()
                .flatMap(rdd -> Stream.ofNullable(rdd.getResourceProfile()))
                .flatMap(profile -> Scala.list(profile.getTaskCpus().toList()).stream())
                .forEach(cpus -> Settings.checkTaskCpus((Integer) cpus, "the RDD's resource profile"));
        RddWrite.checkpointsDue(last).forEach(folders()::checkChange);
        return RddJobs.admit(last, results, job, caller);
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
