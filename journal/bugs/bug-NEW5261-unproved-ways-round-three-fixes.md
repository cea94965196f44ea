# NEW5261. Three fixes of Spark and Kubernetes each had a way round

Status: fixed

**Found by** a model that read the fixes. Another model ran each lead.

## IB2: an imported table beneath a former data path

`DataPaths` matched by prefix, so that table's directory counted as Iceberg's own. A `DELETE` took the Parquet table from 20 rows to 39.

**Fix.** Only the data path itself and its partitions are the table's own. Rows from any other directory beneath it go to that path, if it lies in their folder.

**Test.** `SpreadWriteTest.anImportedTableBeneathAFormerDataPathGetsNoFile`.

## IB6: queries of one statement that run at once

Each stage is allowed all that is left of `maxUsd`, so two at once could each spend it. This was shown only on `Spending`, and not with a Delta command on a cluster.

**Fix.** Under a cap, a stage takes its statement's turn before it asks, and keeps it until its claims are counted, or it is admitted with no bill. One that must wait for over a second first gives up its room, which the other may need.
Setting each stage's allowance aside would need no wait. But the first stage would take all of it, and the second be refused under an ample cap.

**Cost.** Under a `maxUsd`, a statement's stages that have a bill run one at a time.

**Test.** `SpendingTest.queriesOfOneStatementThatRunAtOnceAreNotEachAllowedAllThatIsLeft`.

## KJ3: an eviction with no grace

An eviction deletes its pod without passing the policy for deletions. On a real control plane, a tenant's eviction with `gracePeriodSeconds: 0` got 201.

**Fix.** A policy denies it, unless the caller may change nodes, as administrators and autoscalers may. It covers every pod of an enforced namespace, since an eviction does not show its pod.

**Test.** `testing/kubernetes/trial a_tenant_cannot_evict_with_no_grace`.
