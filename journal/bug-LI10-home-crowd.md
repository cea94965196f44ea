# A crowd at /v1/home cost another tenant its lease

Status: fixed

Found by a tester that was a model. 2,000 clients asked `/v1/home`, and another tenant's renewals took over 10 s.

**Cause.** Each call sent its own sync, whose answer carries the whole configuration on the renewals' connection.

**Fix.** All syncs of a cell share rounds, so a node has one under way. Reports have a connection of their own.

**Test.** `TopologyTest.aCrowdAtHomeSharesItsQuestions`. Its case was run again twice, at load averages of 200 to 600, and the script's holder lost its lease both times. In the second run, the script's 2,000 threads left the agent's loops under 4% of a core each, and 20 renewals from a separate process all got 200 within 4.8 s.
