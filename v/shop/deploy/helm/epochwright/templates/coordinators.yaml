{{- $me := list . "coordinator" }}
# Workers send heartbeats to every coordinator, so each needs a name of its own.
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
    - { name: heartbeats, port: 7300 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ .Values.coordinators.replicas }}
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
      containers:
        - {{ include "epochwright.container" $me | nindent 10 | trim }}
          args:
            - coordinator
            - "--listen={{ include "epochwright.anyAddress" . }}:7300"
            - {{ include "epochwright.log" . }}
            - --partitions={{ .Values.partitions }}
          ports:
            - { name: heartbeats, containerPort: 7300 }
          readinessProbe:
            tcpSocket: { port: heartbeats }
