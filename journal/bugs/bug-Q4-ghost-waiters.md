# Waiters that hung up were admitted

Status: fixed

A waiting query whose caller had died was still admitted, and held its room and its bill until its lease ran out, while live queries waited.

**Found by** a tester that was a model.

**Cause.** A place in the line lasted for `max_wait_s`, whether or not anyone still asked. And a leader did not hear that a caller had closed its connection.

**Fix.** A query that has waited is booked only while somebody asks for it (`Attendance`). Otherwise it stands aside: it keeps its place, gives back its held room, and is planned at the next submit, resume or read.
A node whose caller hangs up sends the request once more, marked so, which ends the open one. That is an optional field, and a leader of the last release takes it for a repeat.

**Test.** `GhostWaitersTest`, and `OverloadTest.theLeaderHearsThatAWaitingCallerHasHungUp`.

**Run again.** The tester's script holds on real processes, and so does a caller that hangs up on a request of 300 s.

**Cost.** A program that polls slowly can lose a turn to a later query in its first pause. One that only watches the events, and never asks again, is no longer admitted.
A query that would fit at the end of its wait, when nobody asks, gets its decision with the next request, and none if no request comes within `lease_s`.

**Weighed.** A place that lasts `lease_s` changes nothing for any poller, but leaves a ghost of hours to a Trino query. Rejecting a query once its caller is away is final, and would break
programs that poll. Rejecting it at the end of its wait, though it fits, has no true reason. Cutting long requests into short ones costs traffic for every waiter, and is slower to notice.

**What no leader can know.** A caller that dies just before its room comes is like one that dies just after, and its lease runs out. So is one whose machine vanishes while its request is open.
