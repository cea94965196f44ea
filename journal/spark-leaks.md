# Four leaks around Spark's plans

The manual admitted four faults as caveats: a lagging copy, partition values, a UDF's own reads, and the token of a shared server. Each is now a refusal. They add code, since nothing had guessed there that could be deleted.
The options below lost by argument, and none was built.

## The primary copy

The operator gives a path at which the driver can list the copy that is written first. The driver already mounts every remote folder in order to list it, so this needs no new means.
It compares Spark's own list, which may be older than the copy, with the primary as it is now. Only the paths that Spark listed count, so a lag in today's partition does not stop a query of yesterday's in a catalog's table.
A pattern is matched again in the primary, since its matches in a lagging copy lack the new ones.

It costs a second listing for each scan, which we did not measure, and such a scan is refused while the primary is out of sight. Without the primary, nobody can say that a copy is whole.

| option | why it lost |
| --- | --- |
| Name a primary site, and have its relay list | A relay answers only a lease's holder, so the refusal would come after the admission. It would also need a new endpoint, with residency rules for names, for disks and for buckets. |
| Compare all copies, with no primary | One slow copy would stop every site. |
| Take the first of `sites`, or the driver's path, by default | That is a guess, and wrong in silence. |
| A marker file that the sync writes last | It says that some sync ended, and not that the primary has had no write since. |

## Partition values

With `aggregatesMayLeave`, a group's keys may leave, and so partition values may. Without it, no row of the folder can reach the driver, so the driver has no use for its names. It refuses any table that has a part there, before Spark lists it.
Users lose queries that filter such a table down to its open folders. A second table on those folders gives them back.

| option | why it lost |
| --- | --- |
| Refuse `SHOW PARTITIONS` | `inputFiles`, `EXPLAIN`, `DESCRIBE ... PARTITION` and a filter's refusal all tell the same. |
| Refuse only if the folder is partitioned | To find that out lists it, and a file's own name can hold a value. |
| Hide that folder's partitions | A count would silently lack rows. |

## Forbidden mounts

The plugin that checks for [writable copies](spark-refusals.md#copies) also looks into each folder that is forbidden at its site. A driver must list a folder whose aggregates may leave, so there it tries to open the first file.

| option | why it lost |
| --- | --- |
| Refuse UDFs in applications with a restricted folder | The driver's own program is code too. |
| Try every file | Each executor would walk the whole folder at each start, and the next file could still differ. |
| Check before each task | A lost mount would hang every task, and Spark ignores what a plugin throws there. |
| Java's security manager | It is being removed, and binds no Python worker or script. |

**Tests on one machine.** Each trial's process gets mounts of its own. An executor finds an empty tmpfs over a forbidden folder. For a driver that may only list, each file is covered by a closed one of the same size and time.

## A Thrift server's users

All that such a user can send is SQL and settings, and the allow list already closes the set of commands. We went through that set for whatever names a program, a class or a file.
Options and settings are the wide part: Spark hands both to Hadoop, which has settings that run a script. So those have lists of what is allowed.
`reflect` is refused where its name is looked up, since Spark evaluates `VALUES` while it still analyzes. To infer a schema opens a file before any scan is checked, so paths are checked first.

**What a real server showed.** With Hive's catalog, [Spark dropped the rule](bugs/bug-NEW3220-hive-drops-the-early-rules.md) that checks paths. Once it ran, it refused every statement: the JDBC driver sets its fetch size in each session, and the server copies its own `--hiveconf` options there.

| option | why it lost |
| --- | --- |
| Read the token once, and delete the file | Code in the same JVM can read memory, and executors need the token too. |
| A token for each user | The server would hold them all. |
| Refuse the same things in every application | An application's own code may read its own token. |

## What no statement shows

**Spark Connect.** A client's plan carries serialized functions, which the server loads before any extension sees the plan. So such a server may hold no token for all tenants, and does not start with one.
If Connect's plugin has started already, the extension refuses the first session. Otherwise it names an interceptor whose constructor throws, since a server that starts later makes those before it listens.

| option | why it lost |
| --- | --- |
| A proxy beside the server adds the token. | Code in the server can call the proxy, and so act for any tenant. |
| Each client brings its own token. | They would all lie in one process's memory. |
| Refuse functions and artifacts in an interceptor. | That needs a list of what is harmless in every message of the protocol, and one miss gives the token away. |

**Hive's `set:system:`.** On a real server, a Thrift client set a system property of the whole process as it connected. Such properties choose Java's proxy and whom it trusts. Hive has no hook before that, so the extension
replaces the process's properties by ones that refuse a write from Hive's session. The connection then fails. `set:hiveconf:` reaches only that session, whose statements were refused already.

**Shadow mode** checked nothing, and held the same token. It cannot refuse just some statements without its checks of paths, so with such a token it refuses every user who logged in.

A server with a `tenant` [asks whether its token is for that tenant alone](bugs/bug-MA5-tenant-setting-drops-the-tokens-guards.md).
