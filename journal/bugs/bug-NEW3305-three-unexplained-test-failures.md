# NEW3305. Three tests each failed once on an overloaded machine, with no proved cause

Status: open

Each had over twice as many runnable threads as cores beside it. None was changed.

| test | what it showed | what is known |
| --- | --- | --- |
| `RoutingTest.withNoLeaderRequestsWaitQuietlyAndThenGet503` | The replicas got 501 requests for 500 reads. | The count includes a node's own requests, and the run did not record which kind the last was. |
| Python's `test_a_paused_command_can_tidy_up_when_run_is_ended`, with SIGKILL | The command had run neither of its traps when it was killed. | It has a second for that. Six runs beside six busy loops on one core passed. |
| `faults archive`, with three replicas | With the store down, an archived ID got its decision, where 503 is expected. | The log shows that the restarted replica still had the segment. The check passed in a later run with five replicas. |
