# The journal

One file for each design decision: the problem, the options with their numbers, and what failed. It is history, so an older entry may
describe code that a later one replaced. [The manual](../README.md#the-manual) describes the product as it is.

Each bug has a file too, named `bug-ID-...`. [The known issues](../README.md#known-issues) are those that are open. Some work was left out, [before](unreleased-work.md) and [after 0.4.0](work-after-0-4-0.md).

## Admitting more

- [Prices that follow demand](prices.md)
- [The first prices](first-prices.md)
- [Floors, and a place on spare](floors.md)
- [Baselines for deadlines](deadline-baselines.md)
- [Bringing deadlines on to the released code](deadlines-port.md)
- [A faster replay](replay-speed.md)
- [Bursts](bursts.md)
- [Prices after a spell of high values](slumps.md)
- [Herding](herding.md)
- [Waiting, and a way in for large queries](waiting.md)
- [Tenants that cannot hurt each other](tenants.md)
- [Choosing copies](copies.md)
- [The solver](solver.md)
- [The hindsight bound](hindsight-bound.md)
- [What we took from the literature](reading.md)

## Keeping the promises

- [How many cells](cells.md)
- [How cells share capacity](loans.md)
- [Loans that lapse](lapsing-loans.md)
- [Rebuilding loans and handovers](loan-states.md)
- [Proving that a budget's day is over](budget-days.md)
- [Moving a running query](replacing.md)
- [Ownership that can move](ownership.md)
- [The feature level](feature-level.md)
- [Old data migrates once](old-data-migrates-once.md)
- [Splitting what every feature touches](room-to-grow.md)
- [Founding, and cells that go back in time](founding.md)
- [Replicating the ledger](replication.md)
- [Replicas compare their ledgers](replicas-compare-ledgers.md)
- [The restart rule](restart-rule.md)
- [Failover and cold starts](failover.md)
- [Storing decisions for ever](storage.md)
- [Refilling a follower](refill.md)
- [Crashing the real storage](crash-points.md)

## Interfaces and engines

- [Getting requests to leaders, and probes to agents](transport.md)
- [Do the mesh and the packed format earn their code?](wire.md)
- [The client: batching without waiting, and telling slow from dead](client.md)
- [Limits by number do not bound memory](limits.md)
- [Keeping tenants apart when IDs are shared](tenant-ids.md)
- [Reading what users write](user-input.md)
- [The Trino router](trino.md)
- [Residency in Trino](trino-residency.md)
- [Running Spark SQL where it was placed](spark.md)
- [Comparing the Spark extension with plain Spark](spark-comparison.md)
- [Cutting a Spark plan without changing its result](spark-cuts.md)
- [Holding Spark's tasks to a site, whatever else Spark is told](spark-scheduling.md)
- [Reserving a Spark statement by stages](spark-stages.md)
- [Files that Spark opens without a plan](spark-unplanned-reads.md)
- [The relay](relay.md)
- [Broken reads](relay-broken-reads.md)
- [Sharing out a link](spare-links.md)
- [Telling an operator what is wrong, and what happened](activity.md)
- [Usage over a long history](usage.md)
- [A full heap, and reports that delayed admissions](size.md)
- [Figures that show their doubt](figures.md)
- [Figures that a trace can bear](true-figures.md)
- [Kubernetes](kubernetes.md)
- [Operations: what the trials found](operations.md)

## Testing

- [One simulated world for replay and for faults](simulation.md)
- [The audit: sound without clocks](audit.md)
- [Fault tests on real processes](fault-tests.md)
- [The emulated WAN and the local cluster](emulated-wan.md)
- [Running the placements](execution.md)
- [Power loss and partitions on separate machines](power-loss.md)
- [Five replicas and lapsing loans on 97 machines](real-machines.md)

## Speed and scale

- [The baseline](baseline.md)
- [The bottleneck, as it moved](bottlenecks.md)
- [The peer on etcd](peer.md)
- [Scaling to 100 sites and 1,000 machines](scaling.md)
- [Measurements of the first release](first-release-figures.md)
