# FL10. The test stage needed the network

Status: fixed

Found by a model, which ran it offline.

**Cause.** One profile gave the shade plugin no version. Surefire also fetches its provider only as it runs, so on a new machine several Mavens fetched it into one folder at once.

**Fix.** The version is pinned. The build stage verifies one small module, which fetches the rest.

**Test.** Each module's tests now run with `--offline`. That was tried with an empty Maven repository.
