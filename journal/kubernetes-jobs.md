# Admitting Kubernetes Jobs

## The problem

A job died with the process that submitted it, and a waiting query was dropped once its client stopped asking. Nothing held pods to a decision: under a real scheduler, a pod of 32 cores was bound while its site was full.
Kubernetes already stores Jobs durably, so one controller can be their holder. The hard part is that it shares no transaction with Tollgate, and that it can be killed, frozen or doubled at any step.

## Choices

These were argued, and the rules were then checked with Spin and on a real control plane. No loser was built.

| question | chosen | and not |
| --- | --- | --- |
| How is a Job pinned? | Its template gets one scheduling gate, once. The controller pins each pod as it takes the gate off. It costs a write for each pod. | A `nodeSelector` in the template, as Kueue does. A started Job's template is immutable, so a move would need the right to rewrite its status. And Kubernetes's controller can create a pod from an old cache just after a suspension or deletion, which would then run after the release. |
| What bounds a pod with every copy down? | The Job's `activeDeadlineSeconds`, moved forward at each renewal. The Job then fails, which is visible. | Nothing, which overbooks once the lease ends. A pod's own deadline, which can only be lowered. A sidecar, which needs a container in every template. One lease for the whole run, which strands room for as long. |
| When is that deadline written? | After Kubernetes has noted the resume, and before any gate comes off. | With the resume. It would count from the last run's start time until Kubernetes had seen the resume, or from a start that a slow controller manager had yet to note. |
| How long is a lease? | Long enough for an outage of 10 minutes and the pods' grace: 1,043 s. Each running Job costs one renewal and one write in six minutes. | 60 s, the longest that groups renew. It has 40 s left when a renewal is due, of which the default grace takes 30, so a change of leader would fail Jobs. Groups are used if `--outage` and the grace are short, as in the trial. |
| How does a leader take a lease over? | It shares it, under one holder's name. | `resume`, which waits out the last holder's promise, and by which two leaders would take leases from each other. |
| What if a Job is edited while it waits? | Its ID ends in a digest of its query, so an old query never conflicts with a new one. | Writing the query to the Job before each submit, which is 10,000 writes for 10,000 Jobs. |
| What does a leader do that cannot renew its election? | It goes on until it sees another. No rule rests on the election. | Exiting, as most controllers do. While the API server is away nothing can stop a pod, so that is when its lease must be kept. |
| When does a Job have the finalizer? | From its admission to its release. | While it waits too. Deleting a backlog would take a write for each Job, and hang with the controller. |
| Which client? | fabric8 7.9.0 on the JDK's HTTP client. It adds 27 jars and 16 MB, and no class that another jar has. They ship in a second archive, since even the 5 MB that it cannot do without would take the first past its limit. | Its default, which needs Vert.x 4 beside the nodes' 5. Its 8.0.0, which brings Jackson 3. |

## Stopping pods in time

Kubernetes' Job controller makes 20 calls a second for all Jobs together, and the trial had hidden that by raising it. 400 pods took 17 s to delete, where 5 s were allowed ([KJ1](bugs/bug-KJ1-wide-job-outlives-its-lease.md)). These options were argued, and only the chosen ones built.

| question | chosen | and not |
| --- | --- | --- |
| Who deletes pods while a copy leads? | The controller, 32 at a time. It first takes Kubernetes' tracking finalizer off, as Kubernetes does at a suspension, or the pods would count against `backoffLimit`. | Kubernetes, which took 30 s for 200 preempted pods. |
| What bounds a wide Job with every copy down? | Its lease and deadline allow two calls for each pod. | A pod's own deadline, which counts from a start that comes at any time, and can only be lowered. |
| And many Jobs at once? | A timetable gives each Job's deletions seconds of their own, by bringing its deadline forward. A leader puts that back if it comes near. Any leader rebuilds it from the Jobs. | Taking all other Jobs' time off every deadline, which shortens every Job's outage and does not keep a later wide Job out of an earlier one's way. A lease that depends on the other Jobs, which two copies would not agree on. |

## The model

`testing/spin/jobs` has two leaders with caches of any age, kills, and Kubernetes's own controller with an old cache. It holds over 1.7 million states. Six variants each drop one rule, and each breaks.
The least obvious is that a waiting query may be cancelled only after the Job has moved to its next attempt: otherwise the other leader may just have resumed the Job under it.

## Figures

`testing/kubernetes/trial` ran its 1,000 Jobs in 405 s, through three kills and a freeze of the leading controller and three kills of a cell's leader. For the last third two controllers led at once, and the second was first to resume 348 Jobs.
Each pod ran once, and every site reached its cores and GPUs and never passed them.

`testing/kubernetes/trial backlog`, one run. All processes shared three cores of a machine that others kept busy, so these are upper bounds. 10,000 Jobs waited for one site, and each row is 30 turns.

| leader | a pod's end to its release | the release to the next pod's start | in all |
| --- | --- | --- | --- |
| the first | median 1.05 s, longest 1.43 | 0.16, 0.41 | 1.23, 1.79 |
| the next, after a kill | 1.06, 1.27 | 0.19, 0.41 | 1.26, 1.66 |

The first column is nearly all Kubernetes's: its Job controller gathers pods' changes for one second before it marks a Job complete. Only the controller's own count of successes could be sooner, and that would repeat Kubernetes's rules for them.
The second is six writes in a row to etcd, after the admission. A new leader had a reason on all 10,000 Jobs 14 s after the kill, and held 540 MB.

The trial raises the controller manager's rate to 500 calls a second. At its default of 20, it alone would need over eight minutes to note that 10,000 Jobs are suspended.

## With TLS, tokens and the manifest

The trial's cells first had no security, and the trial made up the controller's arguments. Its cells now come from `configure`, and the arguments, kubeconfig, Secret and account from the applied Deployment.

Once, the manual was followed with `controller.yaml` unedited. The controller ran from the two release archives as the user 65532, under a read-only root with the files at their real paths, and a hosts file stood in for DNS. The manifest needed no change.
The manual had left out the namespaces, sending the token to the nodes, and `revoked.json`. Swapping tokens under running Jobs showed that [a failed release was never repeated](bugs/bug-NEW3890-a-failed-release-strands-a-jobs-room.md), and that [the events misled](bugs/bug-NEW3891-a-refused-token-is-told-as-silence.md).
Holding the Job until its release is heard would also survive a kill, but a Job whose cell is lost could then not move to another.

Every run with more than single cases, all on four cores that other trials or builds shared:

| trial | TLS | result |
| --- | --- | --- |
| `full` | no | Passed. |
| `full` | yes | Every case passed, and then the checker [mistook releases for early](bugs/bug-NEW3892-trial-trusts-a-date-after-a-silence.md). |
| `full` | yes | Stopped during its set-up, to free the cores. |
| `full` | yes | The 1,000 Jobs ran, unjudged, since the fourth case [wrongly expected an empty line](bugs/bug-NEW3893-trial-expects-an-empty-line.md). It has not been run since. |
| `backlog` | yes | Passed. From a release to the next start took a median of 0.28 s and at most 0.87 s. Under the next leader it was 0.33 s and 4.56 s, which misses the 2 s. The logs do not show why. |
| `short` | yes | Passed three times, the last with both of those mended. |

## Wrong guesses

- The Java client cancelled a preempted query by itself, which would have freed its memory and GPUs while its pods still ran. `withCancelStopped(false)` leaves that to the caller.
- With the API server killed, an idle controller's metrics showed nothing, since only the election made calls. Those now count as failures.
- After a long loss of the API server, a pod was stopped and started again. The first guess was that a new leader had suspended the Job on seeing a past deadline, so it now gives its first renewal a second. The pod was restarted all the same.
  The controller manager's log showed why: it had seen the deadline pass, deleted the pod as soon as it could, lost its verdict to the controller's extension, and retried the pod under the same lease.
  The test had allowed for either side winning, but not for both. Never extending a past deadline would fail Jobs that can be saved, so the test now checks that retry, and another checks the rescue with no restart.
- A leader judged a lease's time by its own `--outage`, so raising that [restarted running Jobs](bugs/bug-NEW3760-a-longer-outage-restarts-jobs.md).

## What stands in the way

- With every copy down for longer than `--outage`, a running Job fails instead of being queued again. Kubernetes has no timer that suspends a Job.
- That bound compares the controller's date with the control plane's, since a deadline counts from a date that Kubernetes wrote.
- An admission that a killed leader never heard of is found again under the same ID. If the Job is deleted or edited first, or its cell is silent just then, that room is stranded for one lease.
- The timetable has [only so much room](bugs/bug-NEW5060-more-pods-than-the-timetable-holds.md).
- A failed release is repeated only by the copy that first tried it. If that one is killed too, the room is stranded for one lease.
- No kubelet, container runtime, image or cluster DNS has been tried.
