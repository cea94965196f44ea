# NEW5060. With every copy down, more pods can run than Kubernetes can delete in time

Status: open

**Found by** a developer, which is a model, while fixing [KJ1](bug-KJ1-wide-job-outlives-its-lease.md).

**Cause.** A deadline is brought forward by at most half of the time until it, and by at most `--outage` less 20 s, so that a change of leader fails no Job. By default that is 500 s: about 1,000 Jobs of one pod, or 5,000 pods in wide Jobs. Further Jobs share their seconds with others, and if every copy then stays down, their pods are deleted late.
A deadline that a leader has put back, in its last 15 s, is unprotected too.

**Cure,** not built. Start no more Jobs than the timetable holds. That would cap a cluster that has raised its rate and not told the controller.

**Expected failure.** `TimetableTest.noTwoJobsNeedTheSameSecond`.
