# CL1. Forked Python workers got one another's decisions

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** After one call in the parent, 28 of 60 jobs of a `multiprocessing` pool got another ID's record, and rejected
queries ran.

**Cause.** The idle connections survived the fork, so all children read from one socket. Nothing compared a reply's ID with the
request's.

**Fix.** Idle connections are kept by process, and so are the holder's names of unanswered calls, which a child could otherwise
have shared. Both clients now take a record of another ID for no reply.

**Test.** `test_processes.py`: `test_a_forked_child_has_connections_of_its_own` and `test_another_ids_record_is_no_answer`.
`RetryTest.anotherIdsRecordIsNoAnswer`.

**The first case again.** Its script holds on real processes: 0 of 60 jobs got another ID's answer.
