# W4. A second operator's `topology apply` removed the first one's change

Status: fixed

Two operators each saved the topology, edited it and applied it. The second apply removed the first one's budget, and exited with 0.

**Found by** a tester that was a model, on real processes.

**Cause.** A change replaces the whole topology, and only the optional `--base-version` said which version had been edited. By default the command
stated the version that it had just read itself, which is always the one in force.

**Fix.** The topology that the cluster gives out has a `version`: the file of `topology show --out`, and the object `topology` of `GET /v1/topology`.
`topology apply`, `cell add --topology`, `PUT /v1/topology` and `PUT /v1/cells/NAME` refuse a stale one. `Topology` itself skips the field, so it is never stored
or compared, and a saved file still serves `up`, `configure` and `replay`.

**Options that lost.**
- *Refuse a file with no version too.* That breaks every file that is kept under version control, where the repository is the truth and replacing is meant.
- *Write the new version back into the file after an apply.* It would save a `show` between two edits, but rewrites a file that may be YAML with comments.

**Tests.** `SavedTopologyTest`, and the end of `TopologyIT`.
