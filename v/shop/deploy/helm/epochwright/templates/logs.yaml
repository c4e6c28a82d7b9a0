{{- if not .Values.log }}
{{- $me := list . "log" }}
{{- $replicas := include "epochwright.logReplicas" . }}
# The replicas must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "epochwright.selector" $me | nindent 4 }}
  ports:
    - { name: log, port: 7200 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  serviceName: {{ .Release.Name }}-log
  replicas: 3
  # A new log, and a replica in a new pod, wait for all three.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "epochwright.selector" $me | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "epochwright.selector" $me | nindent 8 }}
    spec:
      {{- include "epochwright.pod" $me | nindent 6 }}
      {{- include "epochwright.spread" $me | nindent 6 }}
        {{- with .Values.logs.oneForEach }}
        - maxSkew: 1
          minDomains: 3
          topologyKey: {{ . }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              {{- include "epochwright.selector" $me | nindent 14 }}
        {{- end }}
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
            - { name: POD_INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
          args:
            - log
            - "--listen={{ include "epochwright.anyAddress" . }}:7200"
            - --replicas={{ $replicas }}
            - --replica=$(POD_INDEX)
            - --dir=/data/log
            - --event-retention={{ .Values.logs.eventRetention }}
          ports:
            - { name: log, containerPort: 7200 }
          # A rolling update takes the next replica away only once all three are up to date again.
          startupProbe:
            exec:
              # Process 1 is tini, and the words between its `--` and `log` start the application.
              command:
                - sh
                - -c
                - exec $(tr '\0' ' ' </proc/1/cmdline | sed 's/^tini -- //; s/ log --listen.*//') check-log "$0"
                - {{ include "epochwright.log" . }}
            periodSeconds: 5
            timeoutSeconds: 20
            failureThreshold: 1000000
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.logs.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.logs.storage }} }
{{- end }}
