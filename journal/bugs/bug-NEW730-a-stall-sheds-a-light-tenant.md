# NEW730. A stalled cell gives a light tenant 429

Status: fixed

`NoisyNeighbourIT` failed on a machine that was short of CPU. Pausing its nodes for 1 to 3 s at random made it fail in two runs of three, with 60 and 59 of the light tenant's queries refused.

| way to be refused, from the code | now |
| --- | --- |
| The tenant's oldest query had waited 750 ms at the leader. A pause does that, and so do a log that a flood has filled, a new leader's first wait, and a pause that is charged to the tenant as planning time. | A tenant with at most 100 queries is not blamed, unless many such tenants are the flood. |
| In a stall, its open queries at a node grew to half the mean, while the flood's were held at 200. | The same rule. |
| Without tokens, all tenants have one share of the room for bodies, and wide queries filled it. | Bodies of up to 4 KiB have their own room. |
| A leader that was held up cannot tell whether a site is silent. | That 429 is documented and right. It blamed the tenant, and now gives its real reason. |
| A change of leader. | No fault: the node sends the request again, and answers 503 only at its timeout. |

The rule counts queries, since every measure of time includes the stall. Its price is that a tenant with slow plans can queue 100 of them, which delays only itself.

**Tests.** `IntakeTest`, `LeaderTest`, `ThrottleTest` and `RequestBodyTest`. `NoisyNeighbourIT` sends a query again after the held-up leader's 429 and no other, and keeps at most 100 light queries open.
