# The journal

One file for each design decision: the problem, the options with their numbers, and what failed. It is history, so an older entry may
describe code that a later one replaced. [The manual](../README.md#the-manual) describes the product as it is.

Each bug has a file in [bugs/](bugs/). [The known issues](../docs/known-issues.md) are those that are open. Some work was left out, [before](unreleased-work.md) and [after 0.4.0](work-after-0-4-0.md).

## Admitting more

- [Prices that follow demand](prices.md)
- [The first prices](first-prices.md)
- [Floors, and a place on spare](floors.md)
- [Baselines for deadlines](deadline-baselines.md)
- [What preemptible batch gains and costs](preemptible-on-traces.md)
- [Bringing deadlines on to the released code](deadlines-port.md)
- [Room for dashboards among waves of batch](protection.md)
- [Room for urgent queries, whatever batch is worth](protection-by-deadline.md)
- [Fair spare, and what a new leader keeps](fair-spare.md)
- [Preemption without revoking anything](preemption.md)
- [Stopping rigid work only for what was reserved](rigid-stops.md)
- [Charging for what ran](charging.md)
- [Promising only what is paid for](paid-promises.md)
- [Idle guarantees are lent as spare](lending-guarantees.md)
- [Telling holders their speeds](spare-sites.md)
- [Which holders may be slowed, and how](holders-and-speeds.md)
- [A faster replay](replay-speed.md)
- [Bursts](bursts.md)
- [Prices after a spell of high values](slumps.md)
- [Herding](herding.md)
- [Waiting, and a way in for large queries](waiting.md)
- [One line: one rank, and holds that the owner decides](one-line.md)
- [Tenants that cannot hurt each other](tenants.md)
- [Chargeback](chargeback.md)
- [Nested tenants, and limits on runs](nested-tenants.md)
- [Putting a tenant under a quota](joining-a-quota.md)
- [Sharing by weight](weights.md)
- [Shares as running sums](running-shares.md)
- [Choosing copies](copies.md)
- [Memory, GPUs and other named resources](named-resources.md)
- [The solver](solver.md)
- [Planning at 300 sites](planning-at-scale.md)
- [What an operator reads of 10,000 tenants](large-estates-views.md)
- [The hindsight bound](hindsight-bound.md)
- [Reports, advice, replays and imports in detail](reports-details.md)
- [What we took from the literature](reading.md)

## Keeping the promises

- [How many cells](cells.md)
- [How cells share capacity](loans.md)
- [Loans that lapse](lapsing-loans.md)
- [Rebuilding loans and handovers](loan-states.md)
- [Proving that a budget's day is over](budget-days.md)
- [Moving a running query](replacing.md)
- [When a superseded promise ends](superseded-promises.md)
- [Ownership that can move](ownership.md)
- [Restoring a cell as a new generation](restore.md)
- [A cell's grace: how a restore knows that the old cell has stopped](grace.md)
- [Only the original archive arbitrates, and a fence states what it saw](original-archive.md)
- [Recovering from an overload, and losses near the peak](overload.md)
- [A path of their own for renewals and endings](lease-path.md)
- [The feature level](feature-level.md)
- [Uniting 0.5.0 with the unreleased features](union.md)
- [Old data migrates once](old-data-migrates-once.md)
- [Splitting what every feature touches](room-to-grow.md)
- [Raft's packages, and a command line that imports no tests](one-way-packages.md)
- [The switches that are off by default](switches.md)
- [Founding, and cells that go back in time](founding.md)
- [Every message names its recipient](addressed-messages.md)
- [Replicating the ledger](replication.md)
- [A cheaper commit](cheaper-commit.md)
- [Replicas compare their ledgers](replicas-compare-ledgers.md)
- [The restart rule](restart-rule.md)
- [Standbys take the places of dead voters](standbys.md)
- [Outliving a region](lost-region.md)
- [Failover and cold starts](failover.md)
- [A follower that is ready to lead](ready-to-lead.md)
- [A leader's loss at 70% of the peak](a-leaders-loss.md)
- [Editing a topology of 18,000 tenants](large-edits.md)
- [Replicas that are slow or nearly full, but not dead](sick-nodes.md)
- [A leader on a starved machine](starved-leaders.md)
- [Cold code](cold-code.md)
- [Renewals in an overload](renewals-in-overload.md)
- [Storing decisions for ever](storage.md)
- [A packed log, and the history in segments](segments.md)
- [Applying the log, and what the collector copies](applying.md)
- [The archive](archive.md)
- [The archive takes only events that the replicas agree on](archiving-only-agreed-events.md)
- [A year of history](a-year-of-history.md)
- [Refilling a follower](refill.md)
- [Crashing the real storage](crash-points.md)

## Interfaces and engines

- [Getting requests to leaders, and probes to agents](transport.md)
- [Do the mesh and the packed format earn their code?](wire.md)
- [The client: batching without waiting, and telling slow from dead](client.md)
- [Limits by number do not bound memory](limits.md)
- [Keeping tenants apart when IDs are shared](tenant-ids.md)
- [Reading what users write](user-input.md)
- [The Trino router](trino.md), and [its details](trino-details.md)
- [Residency in Trino](trino-residency.md)
- [Running Spark SQL where it was placed](spark.md)
- [Spark: allow what is known, and refuse the rest](spark-allow-list.md)
- [Placing Iceberg's scans and writes](spark-iceberg.md)
- [Where a Spark statement's time went](spark-speed.md)
- [The Spark extension in detail](spark-details.md)
- [Comparing the Spark extension with plain Spark](spark-comparison.md)
- [Cutting a Spark plan without changing its result](spark-cuts.md)
- [Holding Spark's tasks to a site, whatever else Spark is told](spark-scheduling.md)
- [Reserving a Spark statement by stages](spark-stages.md)
- [Admitting a Spark statement once](spark-overload.md)
- [Files that Spark opens without a plan](spark-unplanned-reads.md)
- [The relay](relay.md), and [its details](relay-details.md)
- [How a relay knows that a file is whole](file-versions.md)
- [Reading buckets with no mount](object-stores.md)
- [Spark's shadow mode](spark-shadow.md)
- [Three refusals in place of three guesses in Spark](spark-refusals.md)
- [Four leaks around Spark's plans](spark-leaks.md)
- [Broken reads](relay-broken-reads.md)
- [A relay claims its allowance in the ledger](claimed-allowances.md)
- [One count of a query's paid bytes](one-count-of-paid-bytes.md)
- [Which rules an Iceberg manifest is under at a relay](relay-manifests.md)
- [How copies of a file are compared](comparing-copies.md)
- [Reading a far site's files in two round trips](remote-reads.md)
- [Sharing out a link](spare-links.md)
- [Telling an operator what is wrong, and what happened](activity.md)
- [Usage over a long history](usage.md)
- [Outages, and events that nobody can date](stated-time.md)
- [A full heap, and reports that delayed admissions](size.md)
- [Figures that show their doubt](figures.md)
- [Figures that a trace can bear](true-figures.md)
- [A manual for strangers, and what it leaves out](manual-concepts.md)
- [Kubernetes](kubernetes.md), and [admitting its Jobs](kubernetes-jobs.md)
- [Operations: what the trials found](operations.md)

## Testing

- [One simulated world for replay and for faults](simulation.md)
- [A quick CI](quick-ci.md)
- [The audit: sound without clocks](audit.md)
- [Fault tests on real processes](fault-tests.md)
- [The emulated WAN and the local cluster](emulated-wan.md)
- [Running the placements](execution.md)
- [Power loss and partitions on separate machines](power-loss.md)
- [Five replicas and lapsing loans on 97 machines](real-machines.md)
- [300 sites, 24 cells and 10,000 tenants on real machines](three-hundred-sites.md)
- [The mix on real processes](the-mix-on-real-processes.md)
- [Where the time goes at 300 sites](where-the-time-goes.md)
- [The last checks of 0.6.0](last-checks.md)

## Speed and scale

- [The final figures of 0.6.0](final-figures.md)
- [What the fixes of 0.7.0 cost](cost-of-the-fixes.md)
- [The baseline](baseline.md)
- [The bottleneck, as it moved](bottlenecks.md)
- [Planning ahead of the leader](planning-ahead.md)
- [A leader that only checks and books](lean-leader.md)
- [What the mix costs a leader](the-mix.md)
- [Single requests and the Java client](hand-offs.md)
- [What limits one cell's rate](one-cells-rate.md)
- [Pinning a long lease while it is booked](early-pins.md)
- [Renewing once for each holder](lease-groups.md)
- [The peer on etcd](peer.md)
- [Scaling to 100 sites and 1,000 machines](scaling.md)
- [Cost that follows use: 300 sites, 24 cells and 10,000 tenants](cost-follows-use.md)
- [Quiet loans: dead bands, the brink and tours](quiet-loans.md)
- [Hubs: one crossing of a link for all cells](probe-hubs.md)
- [Fans: four hops for a near query's proof](fans.md)
- [Overlapping the forward, the probe and the commit](overlapping-the-commit.md)
- [Measurements of the first release](first-release-figures.md)
