{{- $me := list . "gateway" }}
apiVersion: v1
kind: Service
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  type: {{ .Values.gateways.serviceType }}
  selector:
    {{- include "epochwright.selector" $me | nindent 4 }}
  ports:
    - { name: http, port: 7400 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "epochwright.metadata" $me | nindent 2 }}
spec:
  replicas: {{ .Values.gateways.replicas }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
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
          {{- if .Values.gateways.browse }}
          {{- include "epochwright.storeEnvironment" . | nindent 10 }}
          {{- end }}
          args:
            - gateway
            {{- if .Values.gateways.browse }}
            - {{ include "epochwright.store" . }}
            {{- end }}
            - "--listen={{ include "epochwright.anyAddress" . }}:7400"
            - {{ include "epochwright.log" . }}
          ports:
            - { name: http, containerPort: 7400 }
          {{- include "epochwright.probes" . | nindent 10 }}
          # Keep serving until the Service has stopped sending new connections here.
          lifecycle:
            preStop:
              sleep: { seconds: 5 }
