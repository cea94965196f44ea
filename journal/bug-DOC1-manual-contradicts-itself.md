# DOC1. The manual contradicts itself, or the changelog

Status: open

Two readings of 0.4.0's manual listed 27 places, some of which are only loose wording.

| subject | where |
| --- | --- |
| when a downgrade ends | deployment.md, against upgrades.md and runbook.md |
| who ends a resumed lease | upgrades.md, against api.md |
| whether the first release wins | guarantees.md, against api.md |
| whether tenants share connections and bodies | security.md, against api.md and tenants.md |
| whether an idle estate refuses what fits | prices.md, against guarantees.md and placement.md |
| when a waiting query is rejected | waiting.md, against api.md and architecture.md |
| a decision within 2 s of the wait's end | architecture.md, against waiting.md |
| how soon a silent cell is avoided | architecture.md, against loans.md |
| when leases on a lost cell's sites end | the README and cells.md, against loans.md |
| whether a promise rests on clocks or gossip | architecture.md, against the assumptions in guarantees.md |
| new work at a draining site | placement.md and model.md, against api.md and topology-changes.md |
| whether `topology apply` is safe to repeat | topology-changes.md, against itself |
| who may complete a replaced query | the changelog, against api.md |
| whether loans need an operator | loans.md, against itself |
| when bills stop being refused after an upgrade | the changelog, against tenants.md |
| which releases have seals | storage.md, against the changelog |
| whether a reserved rate is a ceiling | spark.md, against relay.md |
| `rsync -a` or `rsync -ac` | relay.md, against spark.md |
| `If-Range` with a date | relay.md, against the changelog |
| running jobs in a log | import.md, against the README |
| whether Spark's result is always plain Spark's | spark.md, against itself |
| when a Spark statement fails | spark.md, against itself |
| how many Spin models there are | simulation.md, against itself |
| what "spare" means | deadlines.md, against relay.md |
| routes of restricted Trino tables | catalog.md, against trino.md |
| where Trino transactions go | trino.md, against itself |
| which commands run on restricted Delta tables | spark.md, against itself |

**Found by** a model's reading of the journal, the manual and parts of the code.

**Right.** Each fact is stated once, and truly. No fix was tried.

**No expected failure.** No program checks the manual's meaning.
