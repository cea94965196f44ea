# NEW3806. At 300 sites under full load, about 1 query in 10,000 is `unreachable` with nothing down

Status: open

Two [runs on real machines](../where-the-time-goes.md) with no fault refused 623 and 915 of 7.5 million queries for that reason, warm-up included. A run of an earlier build refused about 70.

**Cause.** Not traced, since `bench` keeps neither the messages nor the times. A loan that comes late gives that reason by design. Both runs also had cold starts, hubs, and leads that moved from starved machines.
