# MA6. The Kubernetes controller sent its token to a revoked node

Status: fixed

**Found by** a model's reading of the manual and the code.

**How it showed.** The install put the token and `authority.pem` in a Secret. A kit has no `revoked.json` until its first revocation, so the controller never had one.

**Fix.** `deploy/kubernetes/trust` prints a ConfigMap with the authority and the list, empty if need be, and the controller's pods do not start without both. `render` prints it too, so the step that tells the nodes of a revocation tells the controller.
Having `configure` always write the list was rejected: a kit that had lost its list would then empty every host's.

**Tests.** `testing/kubernetes/check`, and `testing/kubernetes/trial a_revoked_node_gets_no_token`.
