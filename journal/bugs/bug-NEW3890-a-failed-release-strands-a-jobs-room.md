# A Job's room stayed reserved after one failed release

Status: fixed

The controller tried once to release a Job's query. If its token was refused just then, or Tollgate was away for longer than the client's 30 s of patience, the lease was left to expire. By default that kept the room from others for up to 1,043 s.

It now tries again every 5 s, for as long as a lease lasts. `testing/kubernetes/trial a_refused_token_costs_only_time` fails without that.

The first fix missed a query that was admitted but never written to its Job, as when the Job is deleted just then. That is now retried too.
`trial a_job_that_is_deleted_before_it_starts_gives_its_room_back` fails without it.

**What is left.** In two cases the room stays reserved until the lease expires. Nobody renews it, so one lease bounds that: 1,043 s by default. Nothing is overbooked.

- The retries are only in the controller's memory, and the Job no longer names the query. A restart or a change of leader loses them.
- A query that got a refusal of the token in place of a decision is cancelled only once. Each waiting Job makes one a minute, so their retries would pile up.
  Such a query holds room only if it was already waiting, and was admitted in the few seconds before it was [passed over](../../docs/waiting.md#keep-asking).
