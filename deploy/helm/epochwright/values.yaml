# The application's image, made with deploy/Dockerfile or deploy/python.Dockerfile. Required.
# Use a tag that never moves, because a new image is an upgrade.
image: ""
imagePullSecrets: []

# Leave it empty, and the chart runs three replicas of the embedded log. Or name one that runs elsewhere,
# such as embedded://log-0:7600,log-1:7600,log-2:7600. Change it only with `move-log`.
log: ""
# Such as s3://sales or s3://sales?endpoint=https://s3.example.com. Required.
store: ""

# The number of partitions of a new cluster. It cannot be changed later.
partitions: 1024

secrets:
  # A Secret with the files that `APP credentials` made. Required, unless `insecure` is true.
  credentials: ""
  # A Secret whose keys become environment variables wherever the store is used, such as AWS_ACCESS_KEY_ID.
  environment: ""
  # A Secret that is mounted at /run/secrets/files, for the files that `log` and `store` name.
  files: ""
  # A Secret whose keys become environment variables of the runners alone, such as a card provider's key.
  actions: ""

# Run without TLS and tokens. Anyone who can reach a pod can then read and change everything.
insecure: false

# Set it if the pods' first or only addresses are IPv6.
ipv6: false

# More environment variables for every node, such as EPOCHWRIGHT_CALL_TIME.
environment: {}

serviceAccount:
  # For example, the role that gives access to the bucket.
  annotations: {}

workers:
  # Ignored while autoscaling is enabled.
  replicas: 4
  # A worker takes its memory limit from here. Do not limit its CPU: a throttled worker stalls all the others.
  resources:
    requests: { cpu: "1", memory: 4Gi }
    limits: { memory: 4Gi }
  # A worker that is told to stop waits while others load its partitions, and is killed after this long.
  terminationGracePeriodSeconds: 180
  nodeSelector: {}
  tolerations: []
  affinity: {}
  autoscaling:
    # Needs a metrics adapter that serves `epochwright_busy_workers` as an external metric.
    enabled: false
    minReplicas: 4
    maxReplicas: 16

gateways:
  replicas: 2
  resources:
    requests: { cpu: "1", memory: 1Gi }
    limits: { memory: 2Gi }
  serviceType: ClusterIP
  # Let the console browse entities. The gateways then get the store's address and credentials.
  browse: true
  nodeSelector: {}
  tolerations: []
  affinity: {}

# With an issuer, these further gateways serve end users, behind the Service RELEASE-public-gateway.
# See docs/guide/public.md. The others still serve runners, your services and the console.
public-gateways:
  # The options of the same names. Each of the first two needs the other.
  oidcIssuer: ""
  oidcAudience: ""
  oidcRolesClaim: roles
  allowOrigins: []
  # The networks of the ingress, and of any CDN before it.
  trustedProxies: []
  userRate: 200
  userWatches: 500
  replicas: 2
  resources:
    requests: { cpu: "1", memory: 1Gi }
    limits: { memory: 2Gi }
  serviceType: ClusterIP
  nodeSelector: {}
  tolerations: []
  affinity: {}

# They run the application's actions, and are idle if it has none. With 0, no action ever runs.
# The certificate must have the name RELEASE-gateway, by which they reach the gateways.
runners:
  replicas: 2
  resources:
    requests: { cpu: 100m, memory: 256Mi }
    limits: { memory: 1Gi }
  # A runner that is told to stop finishes its attempts. Allow the longest `timeout`, and 10 s more.
  terminationGracePeriodSeconds: 60
  nodeSelector: {}
  tolerations: []
  affinity: {}

# One pod that runs `backup --follow`, if `to` is set. See docs/operations/backup.md.
backups:
  # A bucket in another region, such as s3://sales-backups?credentials=/run/secrets/files/backups.
  to: ""
  # How far back `restore --until` can go. All older backups in `to` are removed. Empty removes none.
  keepFor: 24h
  resources:
    requests: { cpu: 500m, memory: 1Gi }
    limits: { memory: 4Gi }
  nodeSelector: {}
  tolerations: []
  affinity: {}

coordinators:
  replicas: 2
  resources:
    requests: { cpu: 100m, memory: 128Mi }
    limits: { memory: 512Mi }
  nodeSelector: {}
  tolerations: []
  affinity: {}

# The embedded log's three replicas, unless `log` is set.
logs:
  # Each replica's volume. docs/operations/replicated-log.md says how much it needs.
  storage: 50Gi
  # Choose one whose syncs are quick. Empty means the cluster's default.
  storageClassName: ""
  eventRetention: 1day
  # No two replicas run on nodes with the same value of this label. A volume stays in its first zone, so
  # with three zones set topology.kubernetes.io/zone before you install. Empty allows a single node.
  oneForEach: kubernetes.io/hostname
  resources:
    requests: { cpu: "1", memory: 1Gi }
    limits: { memory: 2Gi }
  nodeSelector: {}
  tolerations: []
  affinity: {}

# The Job that switches the cluster to a new image.
upgrades:
  timeoutSeconds: 3600
  resources:
    requests: { cpu: 100m, memory: 256Mi }
    limits: { memory: 1Gi }
  nodeSelector: {}
  tolerations: []
  affinity: {}

monitoring:
  # Create a PodMonitor and a PrometheusRule, which need the Prometheus Operator.
  prometheus: false
  # Create a ConfigMap that Grafana's sidecar loads as a dashboard.
  grafana: false
  # Labels by which your Prometheus selects those objects.
  labels: {}
