# peersample as a sidecar, for Kubernetes 1.29 or later. Set both images, then:
#   kubectl create configmap peersample-network --from-file=network.toml
#   kubectl apply -f kubernetes.yaml
# After changing the ConfigMap: kubectl rollout restart statefulset/validator
#
# An AS map is too large for a ConfigMap, so the sidecar's image must have it:
#   FROM peersample
#   COPY --chmod=644 ip_asn.map /maps/
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: validator
spec:
  serviceName: validator
  replicas: 1
  selector:
    matchLabels: {app: validator}
  template:
    metadata:
      labels: {app: validator}
    spec:
      # A Service may hide callers' addresses, and answer from another than was called.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # A Service named peersample would set PEERSAMPLE_SERVICE_PORT.
      enableServiceLinks: false
      securityContext:
        # Gives the state to the sidecar, and the socket to the application.
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
      initContainers:
        - name: peersample
          image: registry.example.org/peersample
          restartPolicy: Always # starts before the application, and stops after it
          env:
            # If network.toml has no asmap, leave this out. If it has next-asmap, add PEERSAMPLE_NEXT_ASMAP.
            - {name: PEERSAMPLE_ASMAP, value: /maps/ip_asn.map}
            - {name: PEERSAMPLE_SERVICE_PORT, value: "9651"}
            - {name: PEERSAMPLE_METRICS, value: "127.0.0.1:9946"}
          ports:
            - {name: gossip, containerPort: 7946, protocol: UDP}
          # No probe asks /readyz. A node refuses in a split, which no restart cures. And a pod
          # that is not ready leaves its Service, and blocks the rollout that brings a new floor.
          startupProbe:
            httpGet: {host: 127.0.0.1, port: 9946, path: /healthz}
            periodSeconds: 1
            failureThreshold: 60
          livenessProbe:
            httpGet: {host: 127.0.0.1, port: 9946, path: /healthz}
            failureThreshold: 6
          resources:
            requests: {cpu: 50m, memory: 64Mi}
            limits: {memory: 256Mi}
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: network, mountPath: /etc/peersample, readOnly: true}
            - {name: state, mountPath: /var/lib/peersample}
            - {name: api, mountPath: /run/peersample}
      containers:
        - name: application # asks unix:/run/peersample/api.sock
          image: registry.example.org/application
          ports:
            - {name: votes, containerPort: 9651}
          volumeMounts:
            - {name: api, mountPath: /run/peersample}
      volumes:
        - {name: network, configMap: {name: peersample-network}}
        - {name: api, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 64Mi}
