{{- $me := list . "worker" }}
{{- $scaling := .Values.workers.autoscaling }}
{{- $coordinators := list }}
{{- range until (int .Values.coordinators.replicas) }}
{{- $coordinators = append $coordinators (printf "%s-coordinator-%d.%[1]s-coordinator:7300" $.Release.Name .) }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  {{- if not $scaling.enabled }}
  replicas: {{ .Values.workers.replicas }}
  {{- end }}
  # All the new workers start beside the old ones, and are ready only once they hold their partitions.
  strategy:
    rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 }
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
      terminationGracePeriodSeconds: {{ .Values.workers.terminationGracePeriodSeconds }}
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: EPOCHWRIGHT_MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: EPOCHWRIGHT_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
          {{- include "epochwright.storeEnvironment" . | nindent 10 }}
          args:
            - worker
            - --name=$(POD_NAME)
            - "--listen={{ include "epochwright.anyAddress" . }}:7500"
            - "--advertise={{ ternary "[$(POD_IP)]" "$(POD_IP)" .Values.ipv6 }}:7500"
            - "--metrics-listen={{ include "epochwright.anyAddress" . }}:7600"
            - {{ include "epochwright.log" . }}
            - {{ include "epochwright.store" . }}
            - --coordinators={{ join "," $coordinators }}
            - --data-dir=/tmp/worker
          ports:
            - { name: peers, containerPort: 7500 }
            - { name: http, containerPort: 7600 }
          {{- include "epochwright.probes" . | nindent 10 }}
{{- if $scaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-worker }
  minReplicas: {{ $scaling.minReplicas }}
  maxReplicas: {{ $scaling.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: epochwright_busy_workers
          selector:
            matchLabels: { cluster: {{ .Release.Name }} }
        target: { type: AverageValue, averageValue: 250m }
  behavior:
    # The workers that remain must have the memory for the partitions of those that leave.
    scaleDown:
      policies:
        - { type: Percent, value: 25, periodSeconds: 180 }
{{- end }}
