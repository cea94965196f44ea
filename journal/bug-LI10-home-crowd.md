# A crowd at /v1/home cost another tenant its lease

Status: fixed

Found by a tester that was a model. 2,000 clients asked `/v1/home`, and another tenant's renewals took over 10 s.

**Cause.** Each call sent its own sync, whose answer carries the whole configuration on the renewals' connection.

**Fix.** All syncs of a cell share rounds, so a node has one under way. Reports have a connection of their own.

**Test.** `TopologyTest.aCrowdAtHomeSharesItsQuestions`. Its case's script still fails, 4 runs of 4, on a machine with load averages of 100 to 600. But so does its control, which never asks `/v1/home`: the holder shares one Python process with 2,000 threads. Renewals from a separate process during the same crowd all got 200: twenty within 4.8 s in one run, and the six that were kept of another within 0.25 s. The crowd, which used to get 503, now gets 200. The script should be run again on a quiet machine.
