# NEW3764. A bad site in a Job's inputs is blamed on its ID

Status: open

It was found by a tester that was a model, on real processes. The manual says that a Job with a wrong annotation gets the event `Invalid`.

**To repeat it.** Give a Job `tollgate.dev/inputs: "[{sites: [fra iad], gb: 1}]"`, which lacks a comma.

Its event is "Waiting: Its query failed. id: is malformed", and it never runs. With the comma it completes. With the unknown site `fro` it is `Invalid`, but that message names `id` too, which the Job's author never wrote.

**Cause.** `JobQuery.homeSite` puts a site of the first input into the query's ID before anything has checked it. `JobKeeper.hear` treats only a 400 from a node as `Invalid`, and not the client's own refusal.
