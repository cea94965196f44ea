package dev.tollgate.kubernetes;

import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.client.utils.KubernetesSerialization;

final class Manifests {
    private static final KubernetesSerialization YAML = new KubernetesSerialization();

    private Manifests() {}

    /** Three pods at once, each of 2 cores, 4 GB and a GPU. */
    static Job job() {
        return YAML.unmarshal("""
                apiVersion: batch/v1
                kind: Job
                metadata:
                  name: report
                  namespace: etl
                  uid: u1
                  creationTimestamp: "2027-01-01T00:00:00Z"
                  annotations: {tollgate.dev/duration-s: "60"}
                spec:
                  suspend: true
                  parallelism: 3
                  template:
                    spec:
                      containers:
                        - resources: {requests: {cpu: "2", memory: 4G}, limits: {nvidia.com/gpu: "1"}}
                """, Job.class);
    }

    static PodSpec pod(String spec) {
        return YAML.unmarshal(spec, PodSpec.class);
    }
}
