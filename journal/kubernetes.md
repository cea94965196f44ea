# Kubernetes

## The problem

The first manifests fitted the schema and would not have worked well. A relay had no volume for its folders, yet was ready. A drain could evict all of a cell's replicas,
which could also share a machine. Liveness was a TCP check, which a hung JVM passes. Every node claimed a disk, so a replica that took over an agent's host name would inherit 1 GiB.

## Choices

These were argued, not compared by measurement.

| question | chosen | and not |
| --- | --- | --- |
| How many replicas may be evicted? | One, even of five. A restarted replica waits for all the others if the cell has no leader. | Any minority. |
| How is that said? | `minAvailable`. | `maxUnavailable`, whose total comes from the pods that exist. Each node is its own StatefulSet, so a missing pod would lower it. |
| How are pods upgraded? | A script that evicts them in turn, so the budgets hold for it too. | `RollingUpdate`, which would restart all the StatefulSets at once. An operator, which is a second product. |
| Where are a relay's files? | On claims that the operator makes. The pod waits for them. | `hostPath`, which the restricted pod security level forbids. |
| The template? | One jq program. | YAML with placeholders, which cannot list volumes or group pods. |

## A trial

Kubernetes 1.34.3's API server, controller manager and scheduler ran on one machine, with four made-up machines and the restricted pod security level. There was no container runtime.
A throwaway script stood in for the kubelet: it ran each scheduled pod's command as the user 65532, in its own mount and network namespaces with the pod's volumes, and ran its probes.
Pods kept their addresses, which real ones do not.

- Three replicas went to three machines. A relay's pod stayed pending until its claim was made.
- While one replica was down, evicting either of the others was refused.
- `roll` took nine nodes from the last release to this one, and the feature level rose. A client that tried both agents of its site had all 142 of its queries admitted.
  Of their reads, 15 failed, with 502 or no answer. Each site has one relay, and both were restarted.
- Applying these manifests over the earlier ones was refused until the StatefulSets had been deleted.
