# NEW3850: a move on a stale version gets 400, where 409 is promised

Status: fixed

docs/topology-changes.md says that `PUT /v1/cells/NAME` gets 409 for a stale version. It gets 400, with "base_version: is 1, but version 2 is in force. Edit that one."
Nothing is changed wrongly. But a program that reads the version again after a 409 takes the 400 as final, and gives its move up.

To see it, on a new cluster with the cells `na` and `eu`:

```sh
curl -X PUT "$URL/v1/cells/eu?base_version=1" -d '{"sites": ["na3"]}'   # 200
curl -X PUT "$URL/v1/cells/eu?base_version=1" -d '{"sites": ["na2"]}'   # 400
```

On real processes, 8 of 8 stale moves got 400, and the 4 on the version in force got 200. A stale `PUT /v1/topology` gets 409.

Cause: the leader's `AdminHandler.stale` answers `Answer.Invalid`, which becomes 400. `EstateEndpoints` turns a stale version into 409 by itself, and `CellEndpoints.assign` does not.

Cure: `Response` gives 409 for any refusal of a leader that names `base_version`. `TopologyTest.aMoveThatIsBuiltOnAnotherVersionGets409` fails without it.
