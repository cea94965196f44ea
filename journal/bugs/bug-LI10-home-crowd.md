# A crowd at /v1/home cost another tenant its lease

Status: fixed

Found by a tester that was a model. 2,000 clients asked `/v1/home`, and another tenant's renewals took over 10 s.

**Cause.** Each call sent its own sync, whose answer carries the whole configuration on the renewals' connection.

**Fix.** All syncs of a cell share rounds, so a node has one under way. Reports have a connection of their own.

**Test.** `TopologyTest.aCrowdAtHomeSharesItsQuestions`.

**Rerun.** The case's script gives no verdict, since its holder shares one Python process with 2,000 threads: of three runs one held, its control failed, and one hung. A copy has the same 2,000 connections and pace in a process of
their own. It fails on 00a83f6, where a renewal took 11 s and the crowd got 503. It holds now, twice, and so does its control: all 25 renewals were answered within 0.1 s, while the crowd got over 42,000 answers.
