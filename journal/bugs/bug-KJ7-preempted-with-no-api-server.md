# KJ7. With the API server down, a preempted Job's GPUs were given out twice

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** The API server was killed, and an urgent query took a preemptible Job's cores. Its lease expired, and another query got its four GPUs while its pod ran.

**Cause.** The client stops renewing a preempted query. The controller made up for that only after its calls to Kubernetes had worked.

**Fix.** `Claim` renews a lost query on its own timer until it is released. Renewing at the start of each step would not do, since steps queue behind calls that take 10 s to fail. A takeover that failed is now repeated before any call to Kubernetes, too.

**Test.** `testing/kubernetes/trial a_preempted_job_keeps_its_lease_while_the_api_server_is_away`.
