# One Tollgate node. ./render fills in each ${NAME}.
apiVersion: v1
kind: Service
metadata: {name: "${SERVICE}", namespace: "${NAMESPACE}"}
spec:
  clusterIP: None
  # A replica becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector: {tollgate.dev/host: "${SERVICE}"}
  ports:
    - {name: https, port: ${PORT}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: "${SERVICE}", namespace: "${NAMESPACE}"}
spec:
  serviceName: "${SERVICE}"
  replicas: 1
  # Restart one replica of a cell at a time, by hand.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {tollgate.dev/host: "${SERVICE}"}
  template:
    metadata:
      labels: {tollgate.dev/host: "${SERVICE}", tollgate.dev/role: "${ROLE}", tollgate.dev/cell: "${CELL}"}
    spec:
      nodeSelector: {tollgate.dev/site: "${SITE}"}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: "${IMAGE}"
          # A replica deletes its founding ticket, which lies beside its configuration. A Secret is read-only.
          command: [sh, -c, 'ln -sf /etc/tollgate/* /run/tollgate/ && exec /opt/tollgate/bin/tollgate node --config "/run/tollgate/${NODE}.json"']
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          readinessProbe:
            httpGet: {scheme: HTTPS, path: /health, port: ${PORT}}
            timeoutSeconds: 5
          livenessProbe:
            tcpSocket: {port: ${PORT}}
            initialDelaySeconds: 120
          volumeMounts:
            - {name: config, mountPath: /etc/tollgate, readOnly: true}
            - {name: run, mountPath: /run/tollgate}
            - {name: tmp, mountPath: /tmp}
            - {name: data, mountPath: "${DATA_DIR}"}
      volumes:
        - {name: config, secret: {secretName: "${SERVICE}", defaultMode: 288}}
        - {name: run, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: "${STORAGE}"}
