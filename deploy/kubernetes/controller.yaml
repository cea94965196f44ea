# The controller that admits Jobs, and the rights that it needs. See docs/kubernetes.md.
apiVersion: v1
kind: ServiceAccount
metadata: {name: tollgate-controller, namespace: tollgate}
---
# policy.yaml narrows the writes of pods to those of admitted Jobs.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tollgate-controller}
rules:
  - {apiGroups: [batch], resources: [jobs], verbs: [get, list, watch, patch]}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch, delete]}
  - {apiGroups: [""], resources: [events], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tollgate-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tollgate-controller}
subjects:
  - {kind: ServiceAccount, name: tollgate-controller, namespace: tollgate}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: tollgate-controller, namespace: tollgate}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [tollgate-controller], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: tollgate-controller, namespace: tollgate}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tollgate-controller}
subjects:
  - {kind: ServiceAccount, name: tollgate-controller, namespace: tollgate}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: tollgate-controller-kubeconfig, namespace: tollgate}
data:
  kubeconfig: |
    apiVersion: v1
    kind: Config
    current-context: here
    contexts:
      - {name: here, context: {cluster: here, user: controller}}
    clusters:
      - name: here
        cluster:
          server: https://kubernetes.default.svc
          certificate-authority: /var/run/secrets/kubernetes.io/serviceaccount/ca.crt
    users:
      - name: controller
        user:
          tokenFile: /var/run/secrets/kubernetes.io/serviceaccount/token
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tollgate-controller, namespace: tollgate}
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: tollgate-controller}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tollgate-controller}
    spec:
      serviceAccountName: tollgate-controller
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tollgate-controller}
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: controller
          image: tollgate:0.7.0 # Set this.
          args:
            - kubernetes
            - --url=https://fra-1.tollgate.svc:7400,https://ams-1.tollgate.svc:7400 # Set this.
            - --sites=fra,ams # Set this.
            - --kubeconfig=/etc/kubeconfig/kubeconfig
            - --token-file=/etc/tollgate/token
            - --ca=/etc/tollgate/authority.pem
            - --metrics=0.0.0.0:9464
          ports:
            - {name: metrics, containerPort: 9464}
          readinessProbe:
            httpGet: {path: /health, port: metrics}
          livenessProbe:
            httpGet: {path: /metrics, port: metrics}
            initialDelaySeconds: 30
            timeoutSeconds: 10
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: kubeconfig, mountPath: /etc/kubeconfig, readOnly: true}
            - {name: tollgate, mountPath: /etc/tollgate, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: kubeconfig, configMap: {name: tollgate-controller-kubeconfig}}
        - name: tollgate
          projected:
            sources:
              - secret:
                  name: tollgate-controller
                  items: [{key: token, path: token}]
              # ./trust and ./render print it. Without revoked.json, the token would be sent to a revoked node.
              - configMap:
                  name: tollgate-trust
                  items: [{key: authority.pem, path: authority.pem}, {key: revoked.json, path: revoked.json}]
        - {name: tmp, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tollgate-controller, namespace: tollgate}
spec:
  minAvailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tollgate-controller}
