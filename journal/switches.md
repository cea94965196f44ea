# The switches that are off by default

**Problem.** Only some said in the code what they gain, why they are off and when to turn them on. We listed every command's options, the system properties and environment variables that the code reads,
and the fields of each settings file. Limits, credentials, output formats, confirmations and the shapes of workloads are not switches. None of the rest gained nothing, so none was deleted.

| switch | its comment is in | entry |
| --- | --- | --- |
| `--archive` | `ArchiveOptions` | [The archive](archive.md) |
| `--standbys` | `ClusterShape` | [Standbys](standbys.md) |
| `--survive region` | `Resilience` | [Outliving a region](lost-region.md) |
| `node --no-rehearsal` | `NodeCommand` | [Failover](failover.md#the-rehearsal) |
| `--policy` | `Policies` | [Prices](prices.md) |
| `preemptible` | `TenantLimit`, and Spark's `Terms` | [On the traces](preemptible-on-traces.md) |
| `can_slow`, `default_deadline`, following speeds | `Query`, `TenantLimit`, `ClientOptions`, `client.py`, `RunCommand` | [Holders and speeds](holders-and-speeds.md) |
| `reroutes: false` | `Hosts` | [Q11](bugs/bug-Q11-unsafe-defaults.md) |
| a relay's `immutable` | `ExposedFolder` | [File versions](file-versions.md) |
| a relay's `spare_up_to` | `NodeConfig` | [Spare links](spare-links.md) |
| the router's `shared_spooling` | `RouterConfig` | [Trino](trino.md#transactions-and-spooling) |
| Spark's `mode=shadow` | `Settings` | [Shadow mode](spark-shadow.md) |
| Spark's `trustConnectUsers` | `Settings` | [Unplanned reads](spark-unplanned-reads.md) |
| Spark's `aggregatesMayLeave` | `Folder` | [Cuts](spark-cuts.md) |
| `load --let-all-in` | `Execution` | [Named resources](named-resources.md) |
| the stand-in's `long_leases` and `stolen` | `StandInSettings` | [Probe hubs](probe-hubs.md) |

The Kubernetes controller has no switch of its own.

## Those with no other entry

These were argued. None was measured by itself.

- **`import --split`** lets a replay spread a query over sites. Trino cannot do that, so by default the replay would promise too much.
- **`replay --immortal-cells`** takes the sites' capacity but no replica. The difference from an ordinary replay is what the lost replicas cost.
- **`bench --audit-only-new`** keeps the audit of an old cell from reading its whole history, which then goes unchecked.
- **`bench --no-audit`** saves the audit's time while profiling. Its result is not valid.
- **`bench --long-leases`** makes queries need pins, as holders that never renew do. [The stand-in](probe-hubs.md#what-makes-the-slowest-1) has figures for the same setting.
- **`-Dtollgate.segmentBytes`** lets a fault test seal and archive many segments in a minute.
